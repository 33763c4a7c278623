package mixes

// This file holds the decisions of a mix's life. They are pure: no I/O, no clock and no lock. testdata/ scripts them.

import (
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// The reasons that the coordinator and the cohort read. None is built from an error, which can hold file names and a
// trainer's output.
const (
	reasonVetoed          = "its owner vetoed the mix"
	reasonModelDisabled   = "its owner disabled the model"
	reasonModelOutdated   = "its owner enabled a new registration of the model"
	reasonUnsealed        = "it sends the head of a built-in model only sealed to the requester"
	reasonInvalidHead     = "its head is untrained, or the requester cannot decrypt or decode it"
	reasonDepositEnded    = "its deposit was withdrawn before the requester received it"
	reasonWrongMethod     = "the request's uses_deposits does not match its model"
	reasonModelNotEnabled = "the model is not enabled there; see `sketchmix studio model enable`"
	reasonModelDiffers    = "its model differs from the coordinator's; it needs the consortium's release of sketchmix"
	reasonModelReplaced   = "the model was registered again; its owner must run `sketchmix studio model enable` again"
	reasonKeyMissing      = "it lacks the key with which it requested the mix; restore a backup or request the mix again"
	reasonInvalidVersion  = "it received a version that does not verify"
	reasonUnconfirmed     = "its home lacks earlier decisions, so its owner must confirm the style; see `sketchmix studio status`"
	reasonWorkFailed      = "its training fails and is being retried; its agent's log has the error"
)

// ReasonKeyChanged is the pause_reason of a mix that waits for ApproveMix although the coordinator requires no approval.
const ReasonKeyChanged = "the requester's key has changed, so its owner must approve the mix"

// ReasonNotApproved is the pause_reason of a mix that the coordinator has started without the approval that the owner requires.
const ReasonNotApproved = "its owner has not approved this mix yet"

// minPreviewRemainingTime is the remaining time of the averaged rounds from which a preview is worth its cost: one more head
// per member, and a short training at the requester.
const minPreviewRemainingTime = 15 * time.Second

type workKind int

const (
	workNone workKind = iota
	workDelta
	workHead
	workGenerator
	workWithdrawal
	workApproval
	workZeroDelta
)

// workKey identifies a piece of work. Work continues across events for as long as its key stays the same.
type workKey struct {
	kind workKind
	// phase and base identify an upload, as in storepb.Delta. For a finished generator, base is the final version, and for
	// a preview it is the number of partners' heads.
	phase, base uint32
	// activeCount identifies the styles of a generator, because members are only ever dropped.
	activeCount int
	// replacementCount and awaitsReplacement identify the partners' deposits of a generator.
	replacementCount  int
	awaitsReplacement bool
}

// mixInputs is everything on which the studio's part in a live mix depends.
type mixInputs struct {
	spec        *apiv1.MixSpec
	status      *apiv1.MixStatus
	memberIndex int
	// isCurrent is set once this process has received a status that is no older than the stored one.
	isCurrent bool
	// plan is nil if the studio lacks the model. blockingReason is then set.
	plan      *model.Layout
	isBuiltIn bool
	// hasDepositModel is set if the model uses deposits.
	hasDepositModel bool
	// ownerRefusal is the reason of a veto, a withdrawn consent or a disabled model.
	ownerRefusal string
	// isApprovalPending is set if the owner requires approval and the agent has no record of it.
	isApprovalPending bool
	// isPrivate is set if the studio is the requester, and does not share its style with the whole cohort.
	isPrivate bool
	// isConsentUncompared is set until this process has compared its consent with the coordinator's, which may be narrower.
	isConsentUncompared bool
	// isSynchronized is set if it has done so in the present session.
	isSynchronized bool
	// blockingReason forbids all work, and delayReason only explains why work does not advance.
	blockingReason, delayReason string
	// roundDuration is the mean duration of the recent rounds, or 0 if it is unknown.
	roundDuration time.Duration
	// hasTrained is set if the studio has a local state, and hasSentHead once a head, preview or final, is acknowledged.
	hasTrained, hasSentHead bool
	// partnerHeadCount is the number of active partners whose head the requester holds.
	partnerHeadCount int
}

// hasFinishedUploads reports whether the studio is a partner of which the mix needs nothing more.
func (i mixInputs) hasFinishedUploads() bool {
	member := i.status.GetMembers()[i.memberIndex]
	if i.spec.UsesDeposits() {
		return i.memberIndex != 0 && i.status.GetRound() > 0 && !member.GetNeedsApproval() && !needsDeposit(member)
	}
	return i.memberIndex != 0 && (i.status.GetHasFinishedRounds() || (i.spec.IsSealed() && member.GetRowCount() > 0))
}

func needsDeposit(member *apiv1.MemberStatus) bool {
	return member.GetDepositNeed() != apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED
}

// decision is what the studio does for a mix. The zero value is nothing.
type decision struct {
	// work is what the mix needs, and preview is optional work that runs beside it.
	work, preview workKey
	// reason is why the studio leaves the mix if work is a withdrawal, and otherwise why it has paused the mix.
	reason string
}

// decideWork leaves a mix only on a person's decision, or to protect a head. Any local problem pauses the mix instead.
func decideWork(inputs mixInputs) decision {
	status, isRequester := inputs.status, inputs.memberIndex == 0
	member := status.GetMembers()[inputs.memberIndex]
	switch {
	case !inputs.isCurrent || !member.IsActive():
		return decision{}
	case inputs.ownerRefusal != "":
		return decision{work: workKey{kind: workWithdrawal}, reason: inputs.ownerRefusal}
	case inputs.hasFinishedUploads():
		return decision{}
	case inputs.isBuiltIn && !inputs.spec.IsSealed() && !IsLocal(inputs.spec):
		return decision{work: workKey{kind: workWithdrawal}, reason: reasonUnsealed}
	case inputs.plan != nil && inputs.hasDepositModel != inputs.spec.UsesDeposits() && !IsLocal(inputs.spec):
		return decision{work: workKey{kind: workWithdrawal}, reason: reasonWrongMethod}
	case inputs.blockingReason != "":
		return decision{reason: inputs.blockingReason}
	case !isRequester && member.GetNeedsApproval() && inputs.isSynchronized && !inputs.isApprovalPending:
		return decision{work: workKey{kind: workApproval}} // The owner has approved the mix, or no longer requires that.
	case !isRequester && member.GetNeedsApproval():
		return decision{}
	case inputs.isApprovalPending:
		return decision{reason: ReasonNotApproved}
	case inputs.isConsentUncompared:
		return decision{reason: inputs.delayReason}
	case inputs.isPrivate && member.IsContributing() && !status.GetHasFinishedRounds():
		return decidePrivateWork(inputs)
	}
	return decision{work: selectWork(inputs), preview: selectPreview(inputs), reason: inputs.delayReason}
}

func selectWork(inputs mixInputs) workKey {
	status := inputs.status
	member := status.GetMembers()[inputs.memberIndex]
	role := member.GetRole()
	key := workKey{kind: workDelta, phase: status.GetPhase(), base: status.GetVersion()}
	switch {
	case status.GetHasFinishedRounds() && inputs.memberIndex == 0:
		key = workKey{kind: workGenerator, base: status.GetVersion(), activeCount: status.CountActiveMembers()}
		for _, partner := range status.GetMembers() {
			key.replacementCount += int(partner.CountReplacedDeposits())
			key.awaitsReplacement = key.awaitsReplacement || needsDeposit(partner)
		}
	case inputs.spec.UsesDeposits(): // Package deposits uploads what the mix lacks.
		return workKey{}
	case role != apiv1.MemberRole_MEMBER_ROLE_EXPECTED && role != apiv1.MemberRole_MEMBER_ROLE_OPTIONAL:
		return workKey{}
	case int(key.phase) >= len(inputs.plan.GetManifest().GetPhases()): // The status is malformed.
		return workKey{}
	case !inputs.plan.IsPerMember(key.phase):
	case inputs.spec.IsSealed():
		key.kind, key.base = workHead, 0
	default:
		key.base = member.GetRowCount()
	}
	return key
}

func selectPreview(inputs mixInputs) workKey {
	status := inputs.status
	if !inputs.isBuiltIn || inputs.spec.UsesDeposits() || status.GetHasFinishedRounds() {
		return workKey{}
	}
	if inputs.memberIndex == 0 {
		// While the final heads are being trained, the finished generator is about as near as a preview.
		if inputs.partnerHeadCount == 0 || (status.GetIsCatchUp() && status.GetState() != apiv1.MixState_MIX_STATE_WAITING) {
			return workKey{}
		}
		return workKey{kind: workGenerator, base: uint32(inputs.partnerHeadCount), activeCount: status.CountActiveMembers()}
	}
	// A head shows its style after about a quarter of the rounds.
	_, roundCount := inputs.plan.CountAveragedRounds()
	remainingTime := inputs.roundDuration * time.Duration(int(roundCount)-int(status.GetVersion()))
	if !inputs.hasTrained || inputs.hasSentHead || 4*status.GetVersion() < roundCount || remainingTime < minPreviewRemainingTime {
		return workKey{}
	}
	return workKey{kind: workHead}
}
