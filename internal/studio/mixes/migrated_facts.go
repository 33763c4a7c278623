package mixes

import (
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// ReasonUnknownDrops is the reason of a partial mix whose rebuilt record may show dropped members as active.
const ReasonUnknownDrops = "a restore of the coordinator has lost which members were dropped"

// MigratedFactTable has the keys of store.FormatSummaryKey. A deletion may have one without a genesis hash. Only a migration writes it.
var MigratedFactTable = records.NewTable[MigratedFacts]("migrated_mix_facts")

// MigratedFacts is what an earlier release kept of a mix instead of a summary. It matters if that release's store lacks the mix.
type MigratedFacts struct {
	IsDeleted  bool             `json:"is_deleted,omitempty"`
	State      apiv1.MixState   `json:"state,omitempty"`
	Disclosure apiv1.Disclosure `json:"disclosure,omitempty"`
	// DroppedMembers has one bit for each member index.
	DroppedMembers     uint32         `json:"dropped_members,omitempty"`
	Version            uint32         `json:"version,omitempty"`
	RefusedRoundCount  uint32         `json:"refused_round_count,omitempty"`
	ContributionCounts map[int]uint32 `json:"contribution_counts,omitempty"`
}

func (k *recordKeeper) getMigratedFacts(spec *apiv1.MixSpec) MigratedFacts {
	// The migration has encoded these values, so they decode.
	facts, _, _ := MigratedFactTable.Get(k.config.Records, store.FormatSummaryKey(spec.GetNumber(), spec.GetGenesisHash()))
	byNumber, _, _ := MigratedFactTable.Get(k.config.Records, store.FormatSummaryKey(spec.GetNumber(), nil))
	facts.IsDeleted = facts.IsDeleted || byNumber.IsDeleted
	return facts
}

// applyMigratedFacts repeats the deletions, versions and drops that the stored records lack.
func (k *recordKeeper) applyMigratedFacts() error {
	return k.config.Store.VisitMixes(func(previous *storepb.MixRecord) error {
		record, facts := proto.CloneOf(previous), k.getMigratedFacts(previous.GetMix().GetSpec())
		if status := record.GetMix().GetStatus(); status.GetState().IsFinal() {
			record.IsDeleted = record.GetIsDeleted() || (facts.IsDeleted && record.GetMix().GetSpec().GetRequester() == k.config.Studio)
		} else if status != nil {
			status.Version = max(status.GetVersion(), facts.Version)
			record.IsStatusUnconfirmed = record.GetIsStatusUnconfirmed() && facts.State != apiv1.MixState_MIX_STATE_COMPLETE
			facts.addDrops(status)
		}
		if proto.Equal(previous, record) {
			return nil
		}
		return k.putRecord(record, record)
	})
}

func (f MigratedFacts) hasDrop(memberIndex int) bool {
	return f.DroppedMembers>>uint(memberIndex)&1 != 0
}

func (f MigratedFacts) addDrops(status *apiv1.MixStatus) {
	for index, member := range status.GetMembers() {
		if member.IsActive() && f.hasDrop(index) {
			member.DropReason = "dropped for a reason that a restore of the coordinator has lost"
		}
	}
}

// completeRecord adds f to a record that is about to become final without a success. A coordinator that was restored from before
// the end of a mix fails it, and lacks its later uploads and drops.
func (f MigratedFacts) completeRecord(record *storepb.MixRecord) {
	record.Mix = proto.CloneOf(record.GetMix())
	status := record.GetMix().GetStatus()
	if f.Disclosure > record.GetDisclosure() {
		record.Disclosure, record.DisclosureUnixMs, record.HasUnrecordedUploads = f.Disclosure, 0, true
	}
	f.addDrops(status)
	switch f.State {
	case apiv1.MixState_MIX_STATE_COMPLETE, apiv1.MixState_MIX_STATE_PARTIAL:
		status.State, status.Reason, record.IsSuccessRebuilt = f.State, "", true
	case apiv1.MixState_MIX_STATE_CANCELLED:
		status.State, status.Reason = f.State, reasonCancelled
	default:
		return
	}
	status.Version, status.RefusedRoundCount = max(status.GetVersion(), f.Version), max(status.GetRefusedRoundCount(), f.RefusedRoundCount)
	for index, member := range status.GetMembers() {
		member.NeedsApproval = member.GetNeedsApproval() && !HasSucceeded(status)
		member.ContributionCount = max(member.GetContributionCount(), f.ContributionCounts[index])
	}
	if f.State == apiv1.MixState_MIX_STATE_PARTIAL && f.DroppedMembers == 0 && (GetCurrentGenerator(record) == nil || canSurviveDrop(status)) {
		status.Reason = ReasonUnknownDrops
	}
}

// canSurviveDrop reports whether a mix with status can lose another member and succeed, which needs the requester and a partner.
func canSurviveDrop(status *apiv1.MixStatus) bool {
	return status.CountActiveMembers() > apiv1.MinCohortSize
}
