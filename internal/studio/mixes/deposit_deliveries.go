package mixes

// A mix can use the studio's deposit while the agent is off. This file completes the mix's record from its status.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// depositSourceTable keeps the sources of every deposit, because a status names only its revision and its ancestry digest.
var depositSourceTable = records.NewTable[[]*apiv1.PairSource]("deposit-sources")

func formatDepositSourceKey(style string, revision uint64, ancestryDigest uint32) string {
	return fmt.Sprintf("%s/%d/%08x", style, revision, ancestryDigest)
}

// PutDepositSources must be durable before the upload with header begins.
func PutDepositSources(batch *records.Batch, header *apiv1.DeltaHeader, sources []*apiv1.PairSource) {
	key := formatDepositSourceKey(header.GetDeposit().GetStyle(), header.GetStyleRevision(), header.GetAncestryDigest())
	depositSourceTable.PutIfChanged(batch, key, sources)
}

// recordDepositUse sets the disclosure and the used revisions of record once its version has a deposit of the studio. The revisions stay
// unknown if another home has made the deposit.
func (k *recordKeeper) recordDepositUse(record *storepb.MixRecord) error {
	mix := record.GetMix()
	if !mix.GetSpec().UsesDeposits() {
		return nil
	}
	memberIndex := mix.GetSpec().FindMember(k.config.Studio)
	member, style := mix.GetStatus().GetMembers()[memberIndex], mix.GetSpec().GetRequest().GetCohort()[memberIndex].GetStyle()
	disclosure := apiv1.Disclosure_DISCLOSURE_STYLE
	if memberIndex == 0 {
		disclosure = apiv1.Disclosure_DISCLOSURE_DELTAS
	}
	// The record may so far show only the upload of a deposit for this mix, which the version need not have.
	hasRevision := slices.ContainsFunc(record.GetUsedRevisions(), func(used *storepb.StyleRevision) bool {
		return used.GetStyle() == style && used.GetRevision() == member.GetStyleRevision()
	})
	isRecorded := record.GetDisclosureUnixMs() != 0 && record.GetDisclosure() >= disclosure && (hasRevision || record.GetHasUnrecordedUploads())
	if member.GetContributionCount() == 0 || isRecorded && len(member.GetReplacedDeposits()) == 0 {
		return nil
	}
	if record.GetDisclosure() < disclosure {
		record.DisclosureUnixMs = 0
	}
	latest := &apiv1.ReplacedDeposit{StyleRevision: member.GetStyleRevision(), AncestryDigest: member.GetAncestryDigest()}
	record.HasUnrecordedUploads = member.GetOmittedReplacementCount() > 0 // The agent may not have seen a status that named those.
	for _, used := range append(slices.Clip(member.GetReplacedDeposits()), latest) {
		sources, exists, err := depositSourceTable.Get(k.config.Records, formatDepositSourceKey(style, used.GetStyleRevision(), used.GetAncestryDigest()))
		if err != nil {
			return err
		}
		record.UsedRevisions = mergeRevisions(record.GetUsedRevisions(), k.config.Studio, sources)
		record.HasUnrecordedUploads = record.GetHasUnrecordedUploads() || !exists
	}
	record.UploadedRevisionCount = uint32(len(record.GetUsedRevisions()))
	record.DisclosureUnixMs = cmp.Or(record.GetDisclosureUnixMs(), mix.GetUsage().GetRoundsFinishedUnixMs(), mix.GetStatus().GetEndedUnixMs(),
		time.Now().UnixMilli())
	record.Disclosure = disclosure
	return nil
}
