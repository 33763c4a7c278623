package state

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	maxDesignerBytes = 128
	// maxHeadKeyBytes admits the post-quantum keys of HPKE.
	maxHeadKeyBytes = 2048
	// maxSealedOwnStylesBytes holds 32 styles with the longest names.
	maxSealedOwnStylesBytes = 4096
	// maxSealedRequestedWeightsBytes also holds the names of their studio, and the partners' styles.
	maxSealedRequestedWeightsBytes = 8192
	maxWeightPpm                   = 1_000_000
	// queueRetryMs is the retry hint for a requester whose queue is full.
	queueRetryMs = 60_000
)

func (t *transaction) createMix(caller *studio, received *apiv1.MixRequest, result *Result) error {
	request, err := t.normalizeRequest(caller.Studio.Id, received)
	if err != nil {
		return err
	}
	idKey := newKey(mixIDPrefix).addName(caller.Studio.Id).addName(request.Id)
	encodedNumber, err := t.batch.Get(idKey)
	if err != nil {
		return err
	}
	if encodedNumber != nil {
		result.Mix, err = t.findRepeatedMix(request, parseLastNumber(encodedNumber))
		return err
	}
	layout, err := t.GetLayout(request.Model)
	if err != nil {
		return err
	}
	if err := t.checkAdmission(caller, request, layout); err != nil {
		return err
	}
	if err := t.checkTerms(request, received.EnforcesTerms); err != nil {
		return err
	}
	mix := t.addMix(request, layout)
	t.batch.Set(idKey, key{}.addNumber(mix.Spec.Number))
	// Earlier queued mixes start first, on a tick.
	if caller.queuedCount == 1 && t.hasLevel2() {
		t.startQueuedMixes(caller, []*mixEntry{mix})
	} else if caller.queuedCount == 1 {
		t.advanceMix(mix)
	}
	result.Mix = mix.takeSnapshot()
	return nil
}

// normalizeRequest validates the parts of a request that do not depend on the state. It returns a copy with the effective
// budget and without unknown fields, which a client could otherwise use to store arbitrary data.
func (m *Machine) normalizeRequest(callerID string, received *apiv1.MixRequest) (*apiv1.MixRequest, error) {
	if err := apiv1.CheckMixID(received.Id); err != nil {
		return nil, err
	}
	switch cohortSize := len(received.Cohort); {
	case cohortSize < apiv1.MinCohortSize || cohortSize > apiv1.MaxCohortSize:
		return nil, apiv1.NewInvalidRequest("the mix has %d studios and must have %d to %d, the requester included",
			cohortSize, apiv1.MinCohortSize, apiv1.MaxCohortSize)
	case received.Cohort[0].Studio != callerID:
		return nil, apiv1.NewInvalidRequest("the cohort must begin with the requester %q, not %.80q",
			callerID, received.Cohort[0].Studio)
	case received.BudgetBytes > apiv1.MaxBudgetBytes:
		return nil, apiv1.NewInvalidRequest("budget_bytes is %d and must be at most %d", received.BudgetBytes, apiv1.MaxBudgetBytes)
	case len(received.Designer) > maxDesignerBytes:
		return nil, apiv1.NewInvalidRequest("designer has %d bytes and must have at most %d", len(received.Designer), maxDesignerBytes)
	}
	request := &apiv1.MixRequest{
		Id: received.Id, Model: received.Model, Designer: received.Designer,
		BudgetBytes: cmp.Or(received.BudgetBytes, apiv1.MaxBudgetBytes),
	}
	isListed := map[string]bool{}
	for _, share := range received.Cohort {
		if isListed[share.Studio] {
			return nil, apiv1.NewInvalidRequest("studio %.80q is in the mix twice", share.Studio)
		}
		if share.WeightPpm == 0 || share.WeightPpm > maxWeightPpm {
			return nil, apiv1.NewInvalidRequest("weight_ppm of studio %.80q is %d and must be from 1 to %d",
				share.Studio, share.WeightPpm, maxWeightPpm)
		}
		isListed[share.Studio] = true
		request.Cohort = append(request.Cohort, &apiv1.Share{Studio: share.Studio, WeightPpm: share.WeightPpm})
	}
	if m.HasLevel3() {
		request.SealedOwnStyles, request.DesignerId, request.IsRefresh = received.SealedOwnStyles, received.DesignerId, received.IsRefresh
		if err := cmp.Or(checkLength("sealed_own_styles", len(request.SealedOwnStyles), maxSealedOwnStylesBytes),
			checkLength("designer_id", len(request.DesignerId), maxDesignerBytes)); err != nil {
			return nil, err
		}
	}
	if m.HasLevel4() {
		request.RefreshedMix, request.AllowsPrivateRequester = received.RefreshedMix, received.AllowsPrivateRequester && len(received.HeadKey) > 0
		request.UsesDeposits = received.UsesDeposits
	}
	if m.HasLevel5() {
		request.SealedRequestedWeights = received.SealedRequestedWeights
		if err := checkLength("sealed_requested_weights", len(request.SealedRequestedWeights), maxSealedRequestedWeightsBytes); err != nil {
			return nil, err
		}
	}
	if m.hasLevel2() {
		return request, copyLevel2Fields(request, received)
	}
	return request, nil
}

func copyLevel2Fields(request, received *apiv1.MixRequest) error {
	request.HeadKey, request.RoundCount, request.Designer = received.HeadKey, received.RoundCount, sanitizeText(received.Designer)
	needsHeadKey := request.RoundCount > 0
	for index, share := range received.Cohort {
		if share.Style != "" {
			if err := apiv1.CheckStyleName(share.Style); err != nil {
				return err
			}
			request.Cohort[index].Style, needsHeadKey = share.Style, true
		}
	}
	if needsHeadKey && len(request.HeadKey) == 0 {
		return apiv1.NewInvalidRequest("a request with a named style or a round_count needs a head_key")
	}
	return checkLength("head_key", len(request.HeadKey), maxHeadKeyBytes)
}

func (t *transaction) findRepeatedMix(request *apiv1.MixRequest, number uint64) (*apiv1.Mix, error) {
	existing, _, err := t.findMix(t.batch, request.Cohort[0].Studio, number)
	if err != nil && apiv1.FindRefusal(err) == nil {
		return nil, err
	}
	if existing != nil && len(existing.Spec.Request.SealedOwnStyles) == 0 {
		request.SealedOwnStyles = nil // The first attempt may have preceded an upgrade, so the agent compares the styles.
	}
	if existing != nil {
		request.AlignWithRecorded(existing.Spec.Request)
	}
	if existing == nil || !proto.Equal(existing.Spec.Request, request) {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED,
			"mix ID %q was used for another request; choose a new ID", request.Id)
	}
	return existing.takeSnapshot(), nil
}

func (t *transaction) checkAdmission(caller *studio, request *apiv1.MixRequest, layout *model.Layout) error {
	if t.HasLevel3() && len(request.HeadKey) > 0 {
		if err := layout.CheckHeadBudget(int(request.BudgetBytes)); err != nil {
			return apiv1.NewInvalidRequest("%v", err)
		}
	}
	if err := layout.CheckBudget(int(request.BudgetBytes)); err != nil {
		return apiv1.NewInvalidRequest("%v", err)
	}
	excessCount := uint64(0)
	if t.hasLevel2() {
		err := cmp.Or(t.checkPlan(request, layout), t.checkPartners(request), t.checkDepositRequest(request))
		if err != nil {
			return err
		}
		// Waiting mixes may exceed the limit of concurrent ones, and then count against the queue.
		excessCount = caller.startedCount - min(caller.startedCount, t.globals.Settings.MaxConcurrentMixCount)
	} else if err := t.checkPartners(request); err != nil {
		return err
	}
	if limit := t.globals.Settings.MaxQueuedMixCount; caller.queuedCount+excessCount >= limit {
		refusal := apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED,
			"studio %q has %d queued mixes, which is the limit; wait for some to finish, or cancel some", caller.Studio.Id, limit)
		refusal.RetryAfterMs = queueRetryMs
		return refusal
	}
	return nil
}

func (m *Machine) checkPlan(request *apiv1.MixRequest, layout *model.Layout) error {
	phaseCount, roundCount := layout.CountAveragedRounds()
	switch {
	case m.IsRetired(request.Model):
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_RETIRED,
			"model %q is retired; upgrade this studio's agent, and request the mix with a current model", request.Model)
	case layout.GetManifest().MomentumPermille > 0 && len(request.HeadKey) == 0:
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED,
			"model %q has momentum, so a request needs a head_key; upgrade this studio's agent", request.Model)
	case request.RoundCount > roundCount || request.RoundCount > 0 && request.RoundCount < phaseCount:
		return apiv1.NewInvalidRequest("round_count is %d, and model %q allows %d to %d",
			request.RoundCount, request.Model, phaseCount, roundCount)
	}
	return nil
}

// checkPartners names a partner only for what the requester can see in the catalogue. Whom else a studio shares with is
// confidential, so that refusal names neither studio.
func (m *Machine) checkPartners(request *apiv1.MixRequest) error {
	requester, isSharedWithCohort := request.Cohort[0].Studio, true
	for _, share := range request.Cohort[1:] {
		partner, err := m.findEnrolledStudio(share.Studio)
		if err != nil {
			return err
		}
		sharing := partner.Studio.Sharing.FindStyle(share.Style)
		if !sharing.IsSharedWith(requester) {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED,
				"studio %q does not share %s with studio %q; ask its owner, or choose other partners",
				share.Studio, strings.TrimSpace("its style "+share.Style), requester)
		}
		if len(request.HeadKey) > 0 && partner.Studio.ProtocolVersion == 1 {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED,
				"the agent of studio %q uses protocol version 1 and cannot seal its head; ask its owner to upgrade it", share.Studio)
		}
		isSharedWithCohort = isSharedWithCohort && sharing.FindForbiddenStudio(share.Studio, request.Cohort) == ""
	}
	if !isSharedWithCohort {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED,
			"a partner does not share its style with every studio of this mix; ask the owners, or choose other partners")
	}
	return nil
}

// addMix adds a queued mix.
func (t *transaction) addMix(request *apiv1.MixRequest, layout *model.Layout) *mixEntry {
	number := t.assignMixNumber()
	hash := model.HashGenesis(number, request, layout.GetDigest())
	record := &statepb.MixRecord{
		Spec:   &apiv1.MixSpec{Number: number, Request: request, GenesisHash: hash, CreatedUnixMs: t.globals.LastTick.GetUnixMs()},
		Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_QUEUED},
		Hash:   hash,
	}
	record.Spec.MemberTerms = t.listMemberTerms(request)
	record.Status.Members = allocateMessages[apiv1.MemberStatus](len(request.Cohort))
	record.Slots = allocateMessages[statepb.Slot](len(request.Cohort))
	for index, share := range request.Cohort {
		style := t.studios[share.Studio].Studio.Sharing.FindStyle(share.Style)
		record.Status.Members[index].NeedsApproval = index > 0 && style.GetRequiresApproval()
		t.batch.Set(getMembershipPrefix(share.Studio).addNumber(number), marker)
	}
	if t.hasLevel2() {
		record.Spec.FeatureLevel = t.globals.FeatureLevel
		addLevel2Fields(record)
	}
	mix := t.resolveMix(record)
	record.Status.Members[0].IsPrivate = request.AllowsPrivateRequester && !mix.isSharedWithCohort(0)
	t.recordRequestedRevisions(mix)
	t.addLiveMix(mix)
	t.batch.Set(newKey(livePrefix, number), t.encodeRecord(mix)) // ListMixes needs the key before writeDirtyRecords runs.
	t.markChanged(mix)
	return mix
}

func getMembershipPrefix(studioID string) key { return newKey(membershipPrefix).addName(studioID) }
