package localapi

import (
	"context"
	"encoding/hex"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// shownReuses is the reuse of one mix's generators that the agent has last read.
type shownReuses struct {
	// RestoreUnixMs identifies the cluster that has reported Count and Mixes, which are as in apiv1.MixUsage.
	RestoreUnixMs int64    `json:"restore_unix_ms,omitempty"`
	Count         uint64   `json:"count,omitempty"`
	Mixes         []uint64 `json:"mixes,omitempty"`
	// LostCount and LostMixes are the further reuses that only earlier clusters had.
	LostCount uint64   `json:"lost_count,omitempty"`
	LostMixes []uint64 `json:"lost_mixes,omitempty"`
}

// shownReuseTable is by the origin's genesis hash, in hexadecimal.
var shownReuseTable = records.NewTable[shownReuses]("shown-reuses")

// applyUsage returns the result of a later report. Within one cluster, that may end a reuse whose generator was rejected.
func (r shownReuses) applyUsage(usage *apiv1.MixUsage, restoreUnixMs int64) shownReuses {
	count, listed := usage.GetReuseCount(), usage.GetReusingMixes()
	if restoreUnixMs != r.RestoreUnixMs {
		lost := slices.DeleteFunc(slices.Clone(r.Mixes), func(number uint64) bool {
			isOmitted := count > uint64(len(listed)) && len(listed) > 0 && number < listed[0]
			return isOmitted || slices.Contains(listed, number)
		})
		r.LostCount, r.LostMixes = r.LostCount+max(uint64(len(lost)), r.Count-min(r.Count, count)), slices.Concat(r.LostMixes, lost)
	}
	r.RestoreUnixMs, r.Count, r.Mixes = restoreUnixMs, count, listed
	return r
}

// addShownReuses stores the reuses of each of mixes that has its present usage, and adds the stored ones to all of them.
func (s *Server) addShownReuses(mixes map[uint64]*apiv1.Mix) {
	err := s.config.Records.Update(func(batch *records.Batch) error {
		for _, mix := range mixes {
			key := hex.EncodeToString(mix.GetSpec().GetGenesisHash())
			shown, isStored, _ := shownReuseTable.Get(batch, key) // An invalid record is replaced.
			if !isStored && mix.GetUsage().GetReuseCount() == 0 {
				continue
			} else if mix.GetUsage() == nil {
				mix.Usage = &apiv1.MixUsage{}
			} else {
				shown = shown.applyUsage(mix.GetUsage(), s.client.GetRestoreUnixMs())
				shownReuseTable.PutIfChanged(batch, key, shown)
			}
			mix.Usage.ReuseCount, mix.Usage.ReusingMixes = shown.LostCount+shown.Count, slices.Concat(shown.LostMixes, shown.Mixes)
		}
		return nil
	})
	if err != nil {
		s.config.Logger.Warn("cannot store the reuses of the studio's deposits", "error", err)
	}
}

// addCurrentUsage gives each of views in which a partner has used the studio's deposit its present usage. That counts the downloads and
// the reuse, which continue after the mix has ended. Without the coordinator, it has only the reuses that the agent has read before.
func (s *Server) addCurrentUsage(ctx context.Context, views []*apiv1.LocalMix) {
	delivered := map[uint64]*apiv1.Mix{}
	for _, view := range views {
		if spec := view.GetMix().GetSpec(); spec.UsesDeposits() && view.GetDisclosure() == apiv1.Disclosure_DISCLOSURE_STYLE {
			view.Mix = &apiv1.Mix{Spec: spec, Status: view.GetMix().GetStatus()}
			delivered[spec.GetNumber()] = view.GetMix()
		}
	}
	defer s.addShownReuses(delivered)
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	numbers := slices.Sorted(maps.Keys(delivered))
	for len(numbers) > 0 && s.mixes.GetSessionStatus().IsConnected {
		page, _ := s.client.ListMixes(ctx, numbers[0]-1)
		if len(page) == 0 {
			return
		}
		for _, latest := range page {
			number := latest.GetSpec().GetNumber()
			if mix := delivered[number]; mix != nil && slices.Equal(mix.GetSpec().GetGenesisHash(), latest.GetSpec().GetGenesisHash()) {
				mix.Usage = latest.GetUsage()
			}
			for len(numbers) > 0 && numbers[0] <= number {
				numbers = numbers[1:]
			}
		}
	}
}

// removeShownReuses returns reports without those that the usage in views confirms.
func removeShownReuses(reports []*apiv1.ReportedDelivery, views []*apiv1.LocalMix) []*apiv1.ReportedDelivery {
	origins := map[uint64]*apiv1.Mix{}
	for _, view := range views {
		origins[view.GetMix().GetSpec().GetNumber()] = view.GetMix()
	}
	return slices.DeleteFunc(reports, func(report *apiv1.ReportedDelivery) bool {
		return slices.Contains(origins[report.GetMix()].GetUsage().GetReusingMixes(), report.GetReusingMix())
	})
}
