package credit

import (
	"context"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// MixVisitor is store.Mixes.VisitMixes.
type MixVisitor func(visit func(*storepb.MixRecord) error) error

// countMixes returns the coordinator's mix counts of the last keptDayCount days, as far as the records of studio show them.
func countMixes(studio string, visitMixes MixVisitor) map[useKey]uint64 {
	counts, firstDay := map[useKey]uint64{}, getToday()-keptDayCount
	_ = visitMixes(func(record *storepb.MixRecord) error { // An unreadable record only lowers a count.
		spec, status := record.GetMix().GetSpec(), record.GetMix().GetStatus()
		day := apiv1.ComputeDay(status.GetEndedUnixMs())
		if spec.GetRequester() != studio || !mixes.HasSucceeded(status) || record.GetIsStatusUnconfirmed() || day < firstDay {
			return nil
		}
		for index, share := range spec.GetRequest().GetCohort() {
			if index > 0 && index < len(status.GetMembers()) && status.GetMembers()[index].IsActive() {
				counts[useKey{apiv1.FormatLabel(share), day}]++
			}
		}
		return nil
	})
	return counts
}

// ReportMixCounts sends the counts of the mixes of studio in each generation of the cluster, which may have lost some, until ctx ends.
// The coordinator keeps the larger count, which would omit a mix that ends during the report, so it repeats until no count has changed.
func ReportMixCounts(ctx context.Context, studio string, visitMixes MixVisitor, coordinator Coordinator, getGeneration func() uint64) error {
	var generation uint64
	var reported map[useKey]uint64 // It is nil once the generation has all counts.
	for delay := saveInterval; clock.Sleep(ctx, delay) == nil; {
		if current := getGeneration(); current != generation {
			generation, reported = current, map[useKey]uint64{}
		} else if reported == nil {
			continue
		}
		counts := countMixes(studio, visitMixes)
		var uses []*apiv1.DailyUse
		for key, count := range counts {
			if owner, style, _ := strings.Cut(key.label, "/"); count > reported[key] {
				uses = append(uses, &apiv1.DailyUse{Owner: owner, Style: style, Day: key.day, MixCount: count})
			}
		}
		if delay = saveInterval; len(uses) == 0 {
			reported = nil
		} else if coordinator.ReportUse(ctx, uses) == nil {
			reported = counts
		} else {
			delay = time.Minute
		}
	}
	return nil
}
