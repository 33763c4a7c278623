package state

// A mix of deposits has one round, which holds nothing until one command commits a deposit of every contributing member.

import (
	"bytes"
	"cmp"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

func (mix *mixEntry) awaitsDeposits() bool {
	return mix.Spec.UsesDeposits() && (mix.Status.Version == 0 || mix.awaitsReplacement()) && !mix.Status.State.IsFinal()
}

func (mix *mixEntry) acceptsDeposit(index int, header *apiv1.DepositHeader) bool {
	return mix.awaitsStyle(index, header) && (header.Mix == 0 || header.Mix == mix.Spec.Number)
}

// awaitsStyle is acceptsDeposit for any header.Mix.
func (mix *mixEntry) awaitsStyle(index int, header *apiv1.DepositHeader) bool {
	request := mix.Spec.Request
	return mix.awaitsDeposits() && mix.isEligible(index) && header.Model == request.Model && header.Style == request.Cohort[index].Style &&
		(mix.Status.Version == 0 || hasDepositNeed(mix.Status.Members[index]))
}

// hasOlderAgent reports whether the studio's agent makes no deposits. Until one has connected, the join decides: only a release
// with deposits confirms it.
func (s *studio) hasOlderAgent() bool {
	return !s.HasCommitted && s.Studio.ProtocolVersion < 3 && (s.Studio.ProtocolVersion > 0 || !s.IsJoinConfirmed)
}

func (t *transaction) checkDepositRequest(request *apiv1.MixRequest) error {
	if !request.UsesDeposits {
		return nil
	}
	if !request.AllowsPrivateRequester {
		return apiv1.NewInvalidRequest("a request with uses_deposits needs a head_key and allows_private_requester")
	}
	for _, share := range request.Cohort[1:] {
		if partner := t.studios[share.Studio]; partner != nil && partner.hasOlderAgent() {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED,
				"the agent of studio %q makes no deposits; ask its owner to upgrade it, or choose another model", share.Studio)
		}
		if err := t.readStyleProfile(share).CheckUsable(share.Studio); err != nil {
			return err
		}
	}
	layout, err := t.GetDepositLayout(request.Model)
	if err != nil || !t.HasLevel5() {
		return err
	}
	if minBytes := layout.GetMinDepositBytes(); int(request.BudgetBytes) < minBytes {
		return apiv1.NewInvalidRequest("budget_bytes is %d, and a deposit of model %q needs at least %d for its delta and its head",
			request.BudgetBytes, request.Model, minBytes)
	}
	return nil
}

func (t *transaction) advanceDepositMixes(member *studio) {
	for _, mix := range sortMixes(member.liveMixes) {
		if mix.awaitsDeposits() {
			t.advanceMix(mix)
		}
	}
}

// advanceMixesOfDeposit follows the arrival of a deposit with header, or of its keys.
func (t *transaction) advanceMixesOfDeposit(owner *studio, header *apiv1.DepositHeader) {
	if header.Mix == 0 || !t.HasLevel5() {
		t.advanceDepositMixes(owner)
	} else if owner.hasWaitingMix(header.Mix) {
		t.advanceMix(owner.liveMixes[header.Mix])
	}
}

// depositSlot identifies the deposits that supersede each other.
type depositSlot struct {
	model, style string
	mix          uint64
}

// candidateIndex has a studio's deposits, and the indexes of those that are not superseded.
type candidateIndex struct {
	deposits []*depositRecord
	indexes  map[depositSlot][]int
}

// listCandidates returns the member's deposits that are for the mix and not superseded, oldest first, and then a granted one. The caller must not
// modify them. All mixes of a batch share one decoded list.
func (t *transaction) listCandidates(mix *mixEntry, index int) (candidates []*depositRecord) {
	owner, request := mix.studios[index], mix.Spec.Request
	cached, isCached := t.depositCandidates[owner]
	if !isCached {
		cached = candidateIndex{t.listDeposits(owner), map[depositSlot][]int{}}
		for depositIndex, stored := range cached.deposits {
			if header := stored.Deposit.Header; !stored.IsSuperseded {
				slot := depositSlot{header.Model, header.Style, header.Mix}
				cached.indexes[slot] = append(cached.indexes[slot], depositIndex)
			}
		}
		if t.depositCandidates == nil {
			t.depositCandidates = map[*studio]candidateIndex{}
		}
		t.depositCandidates[owner] = cached
	}
	style := request.Cohort[index].Style
	indexes := slices.Concat(cached.indexes[depositSlot{request.Model, style, 0}], cached.indexes[depositSlot{request.Model, style, mix.Spec.Number}])
	slices.Sort(indexes)
	for _, depositIndex := range indexes {
		candidates = append(candidates, cached.deposits[depositIndex])
	}
	if digest := mix.getAwaitedGrant(index); len(digest) > 0 {
		if granted := findDeposit(cached.deposits, digest); granted != nil && !granted.IsNarrowed {
			candidates = append(candidates, granted)
		}
	}
	return candidates
}

// selectDeposit returns the member's newest deposit that the mix can use, or what the nearest one lacks.
func (t *transaction) selectDeposit(mix *mixEntry, index int) (*depositRecord, apiv1.DepositNeed) {
	candidates, need := t.listCandidates(mix, index), apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT
	if mix.studios[index].AreDepositsSuspended {
		return nil, need
	}
	isRecentEnough := t.buildRevisionFilter(mix, index, candidates)
	for _, stored := range slices.Backward(candidates) {
		switch deposit := stored.Deposit; {
		case !mix.awaitsStyle(index, deposit.Header) || deposit.SizeBytes >= mix.Spec.Request.BudgetBytes:
		case deposit.Header.Mix == 0 && !isRecentEnough(stored):
			need = max(need, apiv1.DepositNeed_DEPOSIT_NEED_REVISION)
		default:
			wrapped, err := mix.readDepositKey(t.batch, index, deposit)
			if t.recordError(err); index == 0 || wrapped != nil {
				return stored, apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED
			}
			need = apiv1.DepositNeed_DEPOSIT_NEED_KEY
		}
	}
	return nil, need
}

// readDepositKey returns nil unless the member has wrapped the key of its deposit for a key that the mix's requester has.
func (mix *mixEntry) readDepositKey(store kv.Reader, index int, deposit *apiv1.Deposit) (*apiv1.DepositKey, error) {
	wrapped, err := mix.studios[index].readWrappedKey(store, deposit, mix.Spec.GetRequester())
	if err != nil {
		return nil, err
	}
	return mix.filterWrappedKey(store, wrapped)
}

// readDeliveredKey is readDepositKey for a deposit that the mix already has, whose key outlasts a new join of the requester.
func (mix *mixEntry) readDeliveredKey(store kv.Reader, index int, deposit *apiv1.Deposit) (*apiv1.DepositKey, error) {
	if wrapped, err := mix.readDepositKey(store, index, deposit); wrapped != nil || err != nil {
		return wrapped, err
	}
	retained, err := readRecord[apiv1.DepositKey](store, mix.studios[index].getRetainedKeyPrefix(deposit).addName(mix.Spec.GetRequester()))
	if err != nil {
		return nil, err
	}
	return mix.filterWrappedKey(store, retained)
}

// advanceDepositRound is makeTransition for the open round. It commits only while the requester is online, so that a withdrawal
// rarely falls between the commit and the downloads.
func (t *transaction) advanceDepositRound(mix *mixEntry) bool {
	setField(t, mix, &mix.Status.Quorum, mix.computeQuorum())
	selected := make([]*depositRecord, len(mix.studios))
	for index, member := range mix.Status.Members {
		var need apiv1.DepositNeed
		if mix.isEligible(index) {
			selected[index], need = t.selectDeposit(mix, index)
		}
		setField(t, mix, &member.DepositNeed, need)
	}
	isMissing := func(index int) bool { return mix.isParticipant(index) && selected[index] == nil }
	isComplete, isRequesterOnline := mix.countMembers(isMissing) == 0, mix.studios[0].Studio.IsOnline
	for index := range mix.studios {
		role := roleNone
		if isMissing(index) && mix.isEligible(index) {
			role = roleExpected
		}
		t.setMemberStatus(mix, index, role, isMissing(index) || index == 0 && isComplete && !isRequesterOnline)
	}
	if t.setWaiting(mix, !isComplete || !isRequesterOnline); mix.Status.State != apiv1.MixState_MIX_STATE_RUNNING {
		return t.dropAbsentMembers(mix)
	}
	if !t.admitCommit(mix) {
		return false
	}
	for index, stored := range selected {
		if stored != nil {
			mix.Slots[index].Digest, mix.Slots[index].Norm = stored.Deposit.Digest, stored.Norm
			mix.Status.Members[index].RowCount = 1
			t.assignDeposit(mix, index, stored)
		}
	}
	t.commitRound(mix)
	t.finishRounds(mix)
	return true
}

// assignDeposit counts the requester as a holder at once, because it may have downloaded the deposit for an earlier mix.
func (t *transaction) assignDeposit(mix *mixEntry, index int, selected *depositRecord) {
	member, deposit := mix.Status.Members[index], selected.Deposit
	mix.MemberRecords[index].DepositDigest, mix.MemberRecords[index].GrantedDigest = deposit.Digest, nil
	member.StyleRevision, member.AncestryDigest, member.DepositUnixMs = deposit.StyleRevision, deposit.AncestryDigest, deposit.UnixMs
	t.resetAbsence(mix, index)
	t.recordStyleHolder(mix.Spec, index)
	deposits := t.listDeposits(mix.studios[index])
	used := findDeposit(deposits, deposit.Digest)
	if used.GetUsedUntilMs() == 0 || !t.HasLevel5() { // The upload counts in the first mix that has it.
		mix.Usage.AcceptedBytes[index] += uint64(deposit.SizeBytes)
	}
	if used != nil {
		used.UsedUntilMs, used.IsSuperseded = t.globals.NowMs+hourMs, deposit.Header.Mix != 0
	}
	t.writeDeposits(mix.studios[index], deposits)
}

// findDeliverableDeposit returns a member's deposit with its key, if the viewer may download it. If the mix can wait for a replacement,
// it returns the mix together with the refusal.
func (m *Machine) findDeliverableDeposit(
	store kv.Reader, viewer string, request *apiv1.GetDepositRequest,
) (*mixEntry, *apiv1.GetDepositResponse, error) {
	mix, viewerIndex, err := m.findWeights(store, viewer, request.Mix)
	if err != nil {
		return nil, nil, err
	}
	index, state := int(request.MemberIndex), mix.Status.State
	switch {
	case viewerIndex != 0 || request.MemberIndex >= uint32(len(mix.MemberRecords)) || len(mix.MemberRecords[index].DepositDigest) == 0:
		return nil, nil, apiv1.NewInvalidRequest("mix %d has no deposit of member %d for studio %q", request.Mix, index, viewer)
	case state == apiv1.MixState_MIX_STATE_FAILED || state == apiv1.MixState_MIX_STATE_CANCELLED || mix.Status.IsDeleted:
		return nil, nil, mix.newEndedRefusal()
	}
	owner := mix.studios[index]
	stored, err := mix.readAssignedDeposit(store, index)
	wrapped, keyErr := mix.readDeliveredKey(store, index, stored.GetDeposit())
	if err = cmp.Or(err, keyErr); err != nil {
		return nil, nil, err
	}
	switch lacksKey := index > 0 && wrapped == nil; {
	case m.canReplaceDeposit(mix, index) && (stored == nil || lacksKey || owner.AreDepositsSuspended):
		return mix, nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"the deposit of studio %q or its key has ended, and mix %d waits for the next", owner.Studio.Id, request.Mix)
	case stored == nil || !mix.Status.Members[index].IsActive() || lacksKey && stored.IsSuperseded,
		index > 0 && m.HasLevel5() && !mix.isSharedWithCohort(index): // A shorter list has ended it for this cohort.
		return nil, nil, newEndedDepositRefusal(owner)
	case owner.AreDepositsSuspended:
		return nil, nil, newSuspendedDepositRefusal(owner)
	case lacksKey: // A new invitation has deleted it, and the owner's agent wraps it again.
		return nil, nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"studio %q has yet to send the key of its deposit again", owner.Studio.Id)
	}
	stored.Deposit.Header.ParentStyles = nil
	return mix, &apiv1.GetDepositResponse{Deposit: stored.Deposit, WrappedKey: wrapped.GetWrappedKey()}, nil
}

// recordDelivery precedes each GetDeposit. It succeeds without a delivery if the mix starts to wait for a replacement.
func (t *transaction) recordDelivery(caller *studio, request *apiv1.GetDepositRequest) error {
	mix, _, err := t.findDeliverableDeposit(t.batch, caller.Studio.Id, request)
	if err != nil && mix != nil {
		t.requestReplacement(mix, int(request.MemberIndex))
		if _, _, err = t.findDeliverableDeposit(t.batch, caller.Studio.Id, request); apiv1.FindRefusal(err) != nil {
			return nil
		}
	}
	if err != nil {
		return err
	}
	if mix.Usage.DeliveryCounts == nil {
		mix.Usage.DeliveryCounts = make([]uint64, len(mix.studios))
	}
	mix.Usage.DeliveryCounts[request.MemberIndex]++
	t.writeUsage(mix)
	t.recordReuse(mix, request)
	return nil
}

func (t *transaction) writeUsage(mix *mixEntry) {
	if mix.Status.State.IsFinal() {
		t.writeRecord(newKey(endedPrefix, mix.Spec.Number), mix.MixRecord)
	} else {
		t.markDirty(mix)
	}
}

// GetDeposit returns a deposit of a mix's version to its requester.
func (m *Machine) GetDeposit(store kv.Reader, viewer string, request *apiv1.GetDepositRequest) (*apiv1.GetDepositResponse, error) {
	mix, response, err := m.findDeliverableDeposit(store, viewer, request)
	if err != nil {
		return nil, err
	}
	owner, digest := mix.studios[request.MemberIndex], response.Deposit.Digest
	origin, err := m.findAllowedOrigin(store, mix, request)
	isUnexpected := len(request.RequiredDigest) > 0 && !bytes.Equal(digest, request.RequiredDigest)
	if response.AllowsReuse = origin != nil; err != nil || isUnexpected || bytes.Equal(digest, request.HeldDigest) {
		response.WrappedKey = nil
		return response, err
	}
	if response.Delta, err = store.Get(owner.getDepositKey(digest, depositDeltaPart)); err == nil {
		response.SealedHead, err = store.Get(owner.getDepositKey(digest, depositHeadPart))
	}
	return response, err
}
