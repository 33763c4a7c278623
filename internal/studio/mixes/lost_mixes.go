package mixes

// After a restore of the cluster, only the requester may know of a mix that has used a deposit while its owner was off. This file reports
// the studio's own such mixes, and records those that other studios have reported.

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// lostMixPollInterval bounds how late an owner learns of the report of a requester that connects after it.
const lostMixPollInterval = 30 * time.Second

// exchangeLostMixes follows a complete copy of the coordinator's list. It does nothing in a cluster that has lost no mix.
func (r *Runner) exchangeLostMixes(ctx context.Context) error {
	restoreUnixMs := r.client.GetRestoreUnixMs()
	if restoreUnixMs == 0 || r.client.GetFeatureLevel() < 5 {
		return nil
	}
	stored, err := r.store.GetLostMixState(restoreUnixMs)
	next := stored
	if err == nil && !stored.IsReported {
		next.IsReported, err = r.reportLostMixes(ctx)
	}
	if err == nil {
		next.CopiedCount, err = r.copyLostMixes(ctx, stored.CopiedCount)
	}
	if err != nil || next == stored {
		return err
	}
	return r.store.PutLostMixState(next)
}

// reportLostMixes returns false if it must be repeated, because a lost mix has not ended here yet. It sends the newest mixes first,
// because the coordinator stores a limited number, and an old one may only have expired.
func (r *Runner) reportLostMixes(ctx context.Context) (isComplete bool, err error) {
	var own []*apiv1.Mix
	err = r.store.VisitMixes(func(record *storepb.MixRecord) error {
		if mix := record.GetMix(); r.isRequester(mix.GetSpec()) && !IsLocal(mix.GetSpec()) && len(mix.ListDeliveredMembers()) > 0 {
			own = append(own, &apiv1.Mix{Spec: proto.CloneOf(mix.GetSpec()), Status: mix.GetStatus()})
		}
		return nil
	})
	if err != nil || len(own) == 0 {
		return err == nil, err
	}
	deliveryCounts := map[string]int{}
	err = r.visitListedMixes(ctx, func(mix *apiv1.Mix) {
		deliveryCounts[string(mix.GetSpec().GetGenesisHash())] = len(mix.ListDeliveredMembers())
	})
	if err != nil {
		return false, err
	}
	var lost []*apiv1.Mix
	isComplete = true
	for _, mix := range slices.Backward(own) {
		switch request := mix.GetSpec().GetRequest(); {
		case deliveryCounts[string(mix.GetSpec().GetGenesisHash())] >= len(mix.ListDeliveredMembers()):
		case !mix.GetStatus().GetState().IsFinal():
			isComplete = false
		default:
			request.SealedOwnStyles, request.SealedRequestedWeights = nil, nil // No partner can read them.
			lost = append(lost, mix)
		}
	}
	return isComplete, r.client.ReportLostMixes(ctx, lost)
}

// copyLostMixes returns the total count of the first page, so that the next call covers a mix that arrives between two pages.
func (r *Runner) copyLostMixes(ctx context.Context, knownCount uint64) (totalCount uint64, err error) {
	request := &apiv1.ListLostMixesRequest{KnownTotalCount: knownCount}
	for {
		page, err := r.client.ListLostMixes(ctx, request)
		if request.GetAfterMix() == 0 {
			totalCount = page.GetTotalCount()
		}
		if err != nil || len(page.GetMixes()) == 0 {
			return totalCount, err
		}
		for _, mix := range page.GetMixes() {
			if err := r.recordLostMix(mix); err != nil && !isRejectedMix(err) {
				return 0, err
			}
			request.AfterRequester, request.AfterMix = mix.GetSpec().GetRequester(), mix.GetSpec().GetNumber()
		}
	}
}

// recordLostMix keeps the state of an existing record, which the restore has failed, and adds the delivery to it.
func (r *Runner) recordLostMix(mix *apiv1.Mix) error {
	if err := r.RecordResponse(mix); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record, err := r.store.GetMix(mix.GetSpec().GetNumber())
	index, members := mix.GetSpec().FindMember(r.studio), record.GetMix().GetStatus().GetMembers()
	if err != nil || index != record.GetMix().GetSpec().FindMember(r.studio) || members[index].GetContributionCount() > 0 {
		return err
	}
	reported, member := mix.GetStatus().GetMembers()[index], members[index]
	member.ContributionCount, member.StyleRevision, member.AncestryDigest = reported.ContributionCount, reported.StyleRevision, reported.AncestryDigest
	member.ReplacedDeposits, member.OmittedReplacementCount = reported.ReplacedDeposits, reported.OmittedReplacementCount
	return r.saveRecordLocked(record)
}
