package state

// This file stores and deletes deposits. deposit_round.go uses them.

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	// depositSilenceMs without contact end a studio's deposits.
	depositSilenceMs    = 30 * dayMs
	maxParentStyleCount = 64
)

// The parts of a deposit, each of which has its own key.
const (
	depositDeltaPart = 'd'
	depositHeadPart  = 'h'
	depositKeyPart   = 'k'
	// depositRetainedKeyPart has the keys of requesters whose own key has ended since. They serve only the mixes that have the deposit.
	depositRetainedKeyPart = 'r'
)

type depositRecord = statepb.DepositRecord

func (s *studio) getDepositKey(digest []byte, part byte) key {
	return append(append(newKey(depositPrefix).addName(s.Studio.Id), digest...), part)
}

// readDeposits returns the studio's deposits, oldest first.
func (s *studio) readDeposits(store kv.Reader) ([]*depositRecord, error) {
	if s.NextDepositSweepMs == 0 {
		return nil, nil
	}
	value, err := store.Get(newKey(depositListPrefix).addName(s.Studio.Id))
	list := new(statepb.DepositList)
	err = cmp.Or(err, list.UnmarshalVT(value))
	return list.Deposits, err
}

func (m *Machine) loadDepositListSizes(store kv.Reader) error {
	for studioID, owner := range m.studios {
		value, err := store.Get(newKey(depositListPrefix).addName(studioID))
		if err != nil {
			return err
		}
		owner.depositListBytes = len(value)
	}
	return nil
}

// MeasureDepositLists returns the encoded size of the studio's list of deposits. If mixNumber is not 0, it is that of all members of this mix.
func (m *Machine) MeasureDepositLists(store kv.Reader, studioID string, mixNumber uint64) (sizeBytes int) {
	if mixNumber == 0 {
		return cmp.Or(m.studios[studioID], &studio{}).depositListBytes
	}
	if mix, _, err := m.findMix(store, studioID, mixNumber); err == nil && mix.Spec.UsesDeposits() {
		for _, member := range mix.studios {
			sizeBytes += member.depositListBytes
		}
	}
	return sizeBytes
}

func findDeposit(deposits []*depositRecord, digest []byte) *depositRecord {
	for _, stored := range deposits {
		if bytes.Equal(stored.Deposit.Digest, digest) {
			return stored
		}
	}
	return nil
}

func (t *transaction) listDeposits(owner *studio) []*depositRecord {
	deposits, err := owner.readDeposits(t.batch)
	t.recordError(err)
	return deposits
}

func (t *transaction) writeDeposits(owner *studio, deposits []*depositRecord) {
	delete(t.depositCandidates, owner)
	if listKey := newKey(depositListPrefix).addName(owner.Studio.Id); len(deposits) == 0 {
		t.batch.Delete(listKey)
		owner.NextDepositSweepMs, owner.depositListBytes = 0, 0
	} else {
		list := &statepb.DepositList{Deposits: deposits}
		t.writeRecord(listKey, list)
		owner.depositListBytes = list.SizeVT()
		owner.NextDepositSweepMs = cmp.Or(owner.NextDepositSweepMs, t.globals.NowMs+hourMs)
	}
	t.markStudioDirty(owner)
}

// deleteDeposits also deletes the keys that no other deposit has. The next tick updates the mixes that wait.
func (t *transaction) deleteDeposits(owner *studio, isSelected func(*depositRecord) bool) {
	deposits := t.listDeposits(owner)
	var kept, deleted []*depositRecord
	for _, stored := range deposits {
		if isSelected(stored) {
			deleted = append(deleted, stored)
		} else {
			kept = append(kept, stored)
		}
	}
	if len(deleted) == 0 {
		return
	}
	isHandled := map[string]bool{}
	for _, stored := range kept {
		isHandled[string(stored.Deposit.GetKeySetID())] = true
	}
	for _, stored := range deleted {
		t.batch.Delete(owner.getDepositKey(stored.Deposit.Digest, depositDeltaPart))
		t.batch.Delete(owner.getDepositKey(stored.Deposit.Digest, depositHeadPart))
		if keySetID := string(stored.Deposit.GetKeySetID()); !isHandled[keySetID] {
			isHandled[keySetID] = true
			t.deleteKeySet(owner, stored.Deposit)
		}
	}
	t.writeDeposits(owner, kept)
	// No mix that waits could have selected a superseded deposit without a grant.
	if !t.HasLevel5() || slices.ContainsFunc(deleted, func(stored *depositRecord) bool { return !stored.IsSuperseded || stored.GrantedUntilMs != 0 }) {
		resetTimers(owner.liveMixes)
	}
}

func (t *transaction) deleteKeySet(owner *studio, deposit *apiv1.Deposit) {
	if t.deletePrefix(owner.getKeySetPrefix(deposit)); t.HasLevel5() {
		t.deletePrefix(owner.getRetainedKeyPrefix(deposit))
	}
}

func (t *transaction) deletePrefix(prefix key) {
	for _, deleted := range t.readKeys(prefix, prefix.getUpperBound(), math.MaxInt) {
		t.batch.Delete(deleted)
	}
}

func (t *transaction) deleteAllDeposits(owner *studio) {
	t.deleteDeposits(owner, func(*depositRecord) bool { return true })
}

// sweepDeposits keeps a superseded deposit for as long as the weights of the mixes that have used it, so that their requesters can
// train their generators again.
func (t *transaction) sweepDeposits(owner *studio) {
	nowMs, deposits := t.globals.NowMs, t.listDeposits(owner)
	isUsed := map[string]bool{}
	for _, mix := range owner.liveMixes {
		if !mix.Status.State.IsFinal() {
			isUsed[string(mix.getMemberRecord(slices.Index(mix.studios, owner)).GetDepositDigest())] = true
		}
	}
	isGranted := owner.listAwaitedGrants()
	for _, stored := range deposits {
		if isUsed[string(stored.Deposit.Digest)] {
			stored.UsedUntilMs = nowMs + hourMs
		}
		if isGranted[string(stored.Deposit.Digest)] {
			stored.GrantedUntilMs = nowMs + grantLifetimeMs
		}
	}
	owner.supersedeUnawaitedDeposits(deposits)
	owner.NextDepositSweepMs = min(nowMs+hourMs, owner.LastHeardMs+depositSilenceMs)
	t.writeDeposits(owner, deposits)
	findUsers := owner.indexDepositUsers()
	t.deleteDeposits(owner, func(stored *depositRecord) bool {
		return nowMs >= owner.LastHeardMs+depositSilenceMs || t.isDepositExpired(stored) || stored.IsNarrowed && len(findUsers(stored)) == 0
	})
}

func (m *Machine) isDepositExpired(stored *depositRecord) bool {
	return stored.IsSuperseded && m.globals.NowMs >= stored.GrantedUntilMs &&
		(stored.UsedUntilMs == 0 || m.globals.NowMs >= stored.UsedUntilMs+m.globals.Settings.WeightRetentionMs)
}

// GetDepositLayout returns the layout of a model that can have deposits.
func (m *Machine) GetDepositLayout(name string) (*model.Layout, error) {
	if !m.HasLevel4() {
		return nil, apiv1.NewLevelRefusal()
	}
	layout, err := m.GetLayout(name)
	if err != nil {
		return nil, err
	}
	if _, roundCount := layout.CountAveragedRounds(); roundCount != 1 {
		return nil, apiv1.NewInvalidRequest("model %q has %d averaged rounds, and deposits need a model with 1", name, roundCount)
	}
	return layout, nil
}

// checkDeposit applies every rule for a deposit except those on its contents, which the proposing node has checked.
func (t *transaction) checkDeposit(owner *studio, upload *apiv1.DeltaHeader, sizeBytes uint64, digest []byte) (isStored bool, err error) {
	deposits, header := t.listDeposits(owner), upload.Deposit
	if stored := findDeposit(deposits, digest); stored != nil {
		if !proto.Equal(stored.Deposit.Header, header) {
			return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, "deposit %x is stored with another header", digest)
		}
		return true, nil
	}
	if _, err := t.GetDepositLayout(header.Model); err != nil {
		return false, err
	}
	sharing, mix := owner.Studio.Sharing.FindStyle(header.Style), owner.liveMixes[header.Mix]
	isUnshared := func(style string) bool { return !owner.Studio.Sharing.FindStyle(style).IsShared() }
	hasRetiredKey := func(stored *depositRecord) bool {
		return stored.Deposit.IsGroupKeyRetired && stored.Deposit.Header.GroupKeyId == header.GroupKeyId
	}
	switch err, countErr := t.checkUploadToken(owner, upload.CommitPoint), t.checkDepositCount(owner, deposits, header); {
	case sizeBytes >= apiv1.MaxBudgetBytes:
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET,
			"the deposit has %d bytes, expected fewer than %d", sizeBytes, apiv1.MaxBudgetBytes)
	case header.DeltaBytes == 0 || uint64(header.DeltaBytes) >= sizeBytes:
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA,
			"delta_bytes is %d in a deposit of %d bytes, which needs a delta and a head", header.DeltaBytes, sizeBytes)
	case err != nil:
		return false, err
	case len(header.ParentStyles) > maxParentStyleCount || slices.ContainsFunc(header.ParentStyles, isUnshared):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED,
			"parent_styles must name at most %d styles, each of which is shared", maxParentStyleCount)
	case t.HasLevel5() && escapesParentTerms(header, owner.findTerms):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED, "one of parent_styles has stricter terms than style %.80q", header.Style)
	case header.Mix == 0 && owner.hasOpenInvitation(t.GetUnixMs()):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"studio %q has an invitation that replaces its key, so it can have no standing deposit until that is used or expires", owner.Studio.Id)
	case countErr != nil:
		return false, countErr
	case header.Mix == 0 && (sharing.GetRequiresApproval() || !sharing.GetIsSharedWithAll() && len(sharing.GetStudios()) == 0):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED,
			"style %.80q is private or requires approval, so it can have no standing deposit", header.Style)
	case header.GroupKeyId != 0 && (header.Mix != 0 || !sharing.GetIsSharedWithAll()):
		return false, apiv1.NewInvalidRequest("group_key_id must be 0 unless the deposit is standing and style %.80q is shared with all", header.Style)
	case slices.ContainsFunc(deposits, hasRetiredKey):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_DEPOSIT_ENDED, "group key %x is retired", header.GroupKeyId)
	case header.Mix != 0 && (mix == nil || !mix.acceptsDeposit(slices.Index(mix.studios, owner), header)):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"mix %d awaits no deposit of style %.80q and model %q of studio %q", header.Mix, header.Style, header.Model, owner.Studio.Id)
	}
	return false, nil
}

func (t *transaction) storeDeposit(owner *studio, upload *statepb.Upload, norm uint64) error {
	if isStored, err := t.checkDeposit(owner, upload.Header, uint64(len(upload.Payload)), upload.Digest); isStored || err != nil {
		return err
	}
	header, payload, deposits := upload.Header.Deposit, bytes.Clone(upload.Payload), t.listDeposits(owner)
	deposit := &apiv1.Deposit{
		Header: header, Digest: upload.Digest, SizeBytes: uint32(len(payload)), UnixMs: t.globals.LastTick.GetUnixMs(),
		StyleRevision: upload.Header.StyleRevision, AncestryDigest: upload.Header.AncestryDigest,
	}
	if t.readSweepCursor() != nil && !hasKeySet(deposits, deposit.GetKeySetID()) { // An ended deposit may have left keys under that ID.
		t.deleteKeySet(owner, deposit)
	}
	t.batch.Set(owner.getDepositKey(upload.Digest, depositDeltaPart), payload[:header.DeltaBytes])
	t.batch.Set(owner.getDepositKey(upload.Digest, depositHeadPart), payload[header.DeltaBytes:])
	// The oldest deposit stays usable until a newer one has all its keys. Those in between never got theirs.
	for index, earlier := range listUsableDeposits(deposits, header) {
		earlier.IsSuperseded = index > 0
	}
	isEvicted := t.selectEvictedDeposits(owner, deposits)
	t.writeDeposits(owner, append(deposits, &depositRecord{Norm: norm, Deposit: deposit}))
	t.deleteDeposits(owner, func(stored *depositRecord) bool {
		return t.isDepositExpired(stored) || isEvicted[string(stored.Deposit.Digest)]
	})
	owner.Studio.AcceptedDeltaBytes += uint64(len(payload))
	t.recordProgress(owner)
	t.advanceMixesOfDeposit(owner, header)
	return nil
}

// listUsableDeposits returns those of deposits that are not superseded, and have the model, the style and the mix of header.
func listUsableDeposits(deposits []*depositRecord, header *apiv1.DepositHeader) []*depositRecord {
	return slices.DeleteFunc(slices.Clone(deposits), func(stored *depositRecord) bool {
		other := stored.Deposit.Header
		return stored.IsSuperseded || other.Model != header.Model || other.Style != header.Style || other.Mix != header.Mix
	})
}

func newSuspendedDepositRefusal(owner *studio) error {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE, "studio %q has not connected since the cluster's recovery", owner.Studio.Id)
}

func newEndedDepositRefusal(owner *studio) error {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_DEPOSIT_ENDED, "the deposit of studio %q was withdrawn or has expired",
		owner.Studio.Id)
}
