package mixes

// After a restore of the cluster, only the requester may know of a mix that has used a deposit while its owner was off. This file reports
// the studio's own such mixes and their reuses, and stores other studios' reports. Those are unverified, so they change no record of a mix.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// lostMixPollInterval bounds how late an owner learns of the report of a requester that connects after it.
const lostMixPollInterval = 30 * time.Second

// reportedDeliveryTable is keyed by requester and number, so no report replaces that of another studio.
var reportedDeliveryTable = records.NewMessageTable[*apiv1.ReportedDelivery]("reported-deliveries")

// reportedReuseTable is the same for the reports with a reusing mix, whose number ends the key.
var reportedReuseTable = records.NewMessageTable[*apiv1.ReportedDelivery]("reported-reuses")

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
	reusingMixes := map[uint64][]*apiv1.MixSpec{}
	err = r.store.VisitMixes(func(record *storepb.MixRecord) error {
		if mix := record.GetMix(); r.isRequester(mix.GetSpec()) && !IsLocal(mix.GetSpec()) && len(mix.ListDeliveredMembers()) > 0 {
			spec := proto.CloneOf(mix.GetSpec())
			spec.Request.SealedOwnStyles, spec.Request.SealedRequestedWeights = nil, nil // No partner can read them.
			if own = append(own, &apiv1.Mix{Spec: spec, Status: mix.GetStatus()}); HasSucceeded(mix.GetStatus()) {
				for _, origin := range store.ListOriginMixes(record) {
					reusingMixes[origin] = append(reusingMixes[origin], spec)
				}
			}
		}
		return nil
	})
	if err != nil || len(own) == 0 {
		return err == nil, err
	}
	deliveryCounts, hasSucceeded := map[string]int{}, map[string]bool{}
	err = r.visitListedMixes(ctx, func(mix *apiv1.Mix) {
		deliveryCounts[string(mix.GetSpec().GetGenesisHash())] = len(mix.ListDeliveredMembers())
		hasSucceeded[string(mix.GetSpec().GetGenesisHash())] = HasSucceeded(mix.GetStatus())
	})
	if err != nil {
		return false, err
	}
	var lost, origins []*apiv1.Mix
	isComplete = true
	for _, mix := range slices.Backward(own) {
		origins = append(origins, buildReuseReports(mix, reusingMixes[mix.GetSpec().GetNumber()], hasSucceeded)...)
		switch {
		case deliveryCounts[string(mix.GetSpec().GetGenesisHash())] >= len(mix.ListDeliveredMembers()):
		case !mix.GetStatus().GetState().IsFinal():
			isComplete = false
		default:
			lost = append(lost, mix)
		}
	}
	return isComplete, r.client.ReportLostMixes(ctx, append(lost, origins...)) // No reuse displaces a delivery.
}

// buildReuseReports reports those of reusingMixes whose success the coordinator lacks. hasSucceeded is its state, by genesis hash.
func buildReuseReports(origin *apiv1.Mix, reusingMixes []*apiv1.MixSpec, hasSucceeded map[string]bool) (reports []*apiv1.Mix) {
	var lostNumbers []uint64
	for _, spec := range reusingMixes {
		if !hasSucceeded[string(spec.GetGenesisHash())] {
			lostNumbers = append(lostNumbers, spec.GetNumber())
		}
	}
	for numbers := range slices.Chunk(lostNumbers, apiv1.MaxLostReuseCount) {
		reports = append(reports, &apiv1.Mix{Spec: origin.GetSpec(), Status: origin.GetStatus(), Usage: &apiv1.MixUsage{ReusingMixes: numbers}})
	}
	return reports
}

// copyLostMixes returns the total count of the first page, so that the next call covers a mix that arrives between two pages.
func (r *Runner) copyLostMixes(ctx context.Context, knownCount uint64) (totalCount uint64, err error) {
	request := &apiv1.ListLostMixesRequest{KnownTotalCount: knownCount}
	for {
		page, err := r.client.ListLostMixes(ctx, request)
		if request.GetAfterMix() == 0 {
			totalCount = page.GetTotalCount()
		}
		if err != nil || len(page.GetDeliveries()) == 0 {
			return totalCount, err
		}
		// The commit point shows whether the log is complete.
		if err := r.config.Decisions.Synchronize(ctx); err != nil {
			return 0, err
		} else if err := r.storeReportedDeliveries(page.GetDeliveries()); err != nil {
			return 0, err
		}
		last := page.GetDeliveries()[len(page.GetDeliveries())-1]
		request.AfterRequester, request.AfterMix, request.AfterReusingMix = last.GetRequester(), last.GetMix(), last.GetReusingMix()
	}
}

// storeReportedDeliveries omits those that the decision log rules out. A restored or stale home may lack the consent, and omits none.
func (r *Runner) storeReportedDeliveries(deliveries []*apiv1.ReportedDelivery) error {
	current := r.config.Decisions.GetPolicy()
	hasCompleteLog := !r.config.KeepsGenerators && current.IsCurrent() && !current.LacksRecords()
	var accepted []*apiv1.ReportedDelivery
	for _, delivery := range deliveries {
		if isRecorded, err := r.hasRecordedDelivery(delivery); err != nil {
			return err
		} else if (!isRecorded || delivery.GetReusingMix() != 0) &&
			(!hasCompleteLog || current.WasEverShared(delivery.GetStyle(), delivery.GetRequester())) {
			accepted = append(accepted, delivery)
		}
	}
	return r.config.Records.Update(func(batch *records.Batch) error {
		for _, delivery := range accepted {
			if key := fmt.Sprintf("%s/%020d", delivery.GetRequester(), delivery.GetMix()); delivery.GetReusingMix() == 0 {
				reportedDeliveryTable.PutIfChanged(batch, key, delivery)
			} else {
				reportedReuseTable.PutIfChanged(batch, fmt.Sprintf("%s/%020d", key, delivery.GetReusingMix()), delivery)
			}
		}
		return nil
	})
}

func (r *Runner) hasRecordedDelivery(delivery *apiv1.ReportedDelivery) (bool, error) {
	record, err := r.store.GetMix(delivery.GetMix())
	return record.GetDisclosure() == apiv1.Disclosure_DISCLOSURE_STYLE && record.GetMix().GetSpec().GetRequester() == delivery.GetRequester(), err
}

// ListReportedDeliveries returns the stored reports, by requester and number, for which isSelected holds for a revision of the deposit.
func (r *Runner) ListReportedDeliveries(isSelected func(*storepb.StyleRevision) bool) ([]*apiv1.ReportedDelivery, error) {
	return r.listReports(reportedDeliveryTable, isSelected)
}

// ListReportedReuses is ListReportedDeliveries for the reuses.
func (r *Runner) ListReportedReuses(isSelected func(*storepb.StyleRevision) bool) ([]*apiv1.ReportedDelivery, error) {
	return r.listReports(reportedReuseTable, isSelected)
}

func (r *Runner) listReports(
	table records.Table[*apiv1.ReportedDelivery], isSelected func(*storepb.StyleRevision) bool,
) (selected []*apiv1.ReportedDelivery, _ error) {
	stored, err := table.List(r.config.Records)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		delivery := stored[key]
		sources, exists, err := depositSourceTable.Get(r.config.Records,
			formatDepositSourceKey(delivery.GetStyle(), delivery.GetStyleRevision(), delivery.GetAncestryDigest()))
		if err != nil {
			return nil, err
		}
		revisions := mergeRevisions(nil, r.studio, sources)
		if !exists {
			revisions = []*storepb.StyleRevision{{Studio: r.studio, Style: delivery.GetStyle()}}
		}
		if slices.ContainsFunc(revisions, isSelected) {
			selected = append(selected, delivery)
		}
	}
	return selected, nil
}
