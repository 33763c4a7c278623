// Package credit counts what the studio draws and exports with its partners' styles, and reports those counts to the coordinator.
package credit

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// saveInterval separates the writes of the counts, and the reports. A crash loses the sketches of that time.
	saveInterval = 2 * time.Second
	// keptDayCount is how many days with a use of a style stay for a later report, as after an outage or a restore of the cluster.
	keptDayCount = 40
)

// useTable is keyed by a style's label. Its counts are totals, so no repetition, restore or takeover counts a use twice.
var useTable = records.NewMessageTable[*apiv1.ReportUseRequest]("partner-style-uses")

// Coordinator is the reporter's part of client.Client.
type Coordinator interface {
	ReportUse(ctx context.Context, uses []*apiv1.DailyUse) error
	GetReportedUse(ctx context.Context, uses []*apiv1.DailyUse) ([]*apiv1.DailyUse, error)
}

// Reporter is safe for concurrent use.
type Reporter struct {
	studio      string
	store       *records.Store
	coordinator Coordinator
	saveTrigger chan struct{}

	mutex sync.Mutex
	// unsaved holds the increments that the table lacks.
	unsaved map[useKey]*apiv1.DailyUse
	// pageSketches have not been compared with countedTable yet.
	pageSketches []pageSketch
	// unreported holds the stored totals that this process has not reported.
	unreported map[useKey]*apiv1.DailyUse
	// initialTotals holds each stored total before this process first raised it, and nil once recoverLostCounts has compared that.
	initialTotals map[useKey]*apiv1.DailyUse
}

type useKey struct {
	label string
	day   uint32
}

// NewReporter returns the reporter of studio.
func NewReporter(studio string, store *records.Store, coordinator Coordinator) *Reporter {
	return &Reporter{
		studio: studio, store: store, coordinator: coordinator, saveTrigger: make(chan struct{}, 1),
		unsaved: map[useKey]*apiv1.DailyUse{}, unreported: map[useKey]*apiv1.DailyUse{}, initialTotals: map[useKey]*apiv1.DailyUse{},
	}
}

// loadUnreported marks every stored total as unreported. It excludes SaveCounts, whose totals may be newer.
func (r *Reporter) loadUnreported() error {
	return r.store.Update(func(batch *records.Batch) error {
		stored, _ := useTable.List(batch) // An unreadable record is replaced at its next use.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for label, days := range stored {
			for _, use := range days.GetUses() {
				r.unreported[useKey{label, use.GetDay()}] = use
			}
		}
		return nil
	})
}

// AddSketches counts sketches of one blend of mix, whose shares are by label and sum to 1.
func (r *Reporter) AddSketches(mix uint64, shares map[string]float64, sketchCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for label, share := range shares {
		if parts := uint64(sketchCount) * convertShare(share); parts > 0 {
			increment := r.getIncrementLocked(label, getToday())
			increment.SketchSharePpm, increment.Mix = increment.GetSketchSharePpm()+parts, mix
		}
	}
}

func convertShare(share float64) (parts uint64) {
	return uint64(math.Round(share * apiv1.PartsPerSketch))
}

// AddExport durably counts an export for each style of the generator of mix, whatever its share, because the file can draw each unmixed.
func (r *Reporter) AddExport(mix uint64, styles []*apiv1.GeneratorStyle) error {
	r.mutex.Lock()
	for _, style := range styles {
		increment := r.getIncrementLocked(apiv1.FormatLabel(style), getToday())
		increment.ExportCount, increment.Mix = increment.GetExportCount()+1, mix
	}
	r.mutex.Unlock()
	return r.SaveCounts()
}

func getToday() uint32 { return apiv1.ComputeDay(time.Now().UnixMilli()) }

// getIncrementLocked returns a value that is discarded for one of the studio's own styles.
func (r *Reporter) getIncrementLocked(label string, day uint32) *apiv1.DailyUse {
	key := useKey{label, day}
	owner, style, _ := strings.Cut(label, "/")
	if owner == r.studio {
		return &apiv1.DailyUse{}
	} else if r.unsaved[key] == nil {
		r.unsaved[key] = &apiv1.DailyUse{Owner: owner, Style: style, Day: key.day}
	}
	lifecycle.SendTrigger(r.saveTrigger)
	return r.unsaved[key]
}

// addIncrement returns the days of a style after increment, and the total of its day. It does not modify days.
func addIncrement(days []*apiv1.DailyUse, increment *apiv1.DailyUse) ([]*apiv1.DailyUse, *apiv1.DailyUse) {
	total := increment.CloneVT()
	days = slices.DeleteFunc(slices.Clone(days), func(stored *apiv1.DailyUse) bool {
		if stored.GetDay() == total.GetDay() {
			total.SketchSharePpm, total.ExportCount = total.SketchSharePpm+stored.GetSketchSharePpm(), total.ExportCount+stored.GetExportCount()
			total.Mix = cmp.Or(total.GetMix(), stored.GetMix())
		}
		return stored.GetDay() == total.GetDay()
	})
	return append(days[max(0, len(days)-keptDayCount+1):], total), total
}

// subtractCounts returns total with each count lowered by that of other, to at least 0.
func subtractCounts(total, other *apiv1.DailyUse) *apiv1.DailyUse {
	difference := total.CloneVT()
	difference.SketchSharePpm -= min(total.GetSketchSharePpm(), other.GetSketchSharePpm())
	difference.ExportCount -= min(total.GetExportCount(), other.GetExportCount())
	return difference
}

// SaveCounts stores the counts before their interval has ended.
func (r *Reporter) SaveCounts() error {
	r.mutex.Lock()
	sketches, hasIncrements := r.pageSketches, len(r.unsaved) > 0
	r.pageSketches = nil
	r.mutex.Unlock()
	if len(sketches) == 0 && !hasIncrements {
		return nil
	}
	return r.store.Update(func(batch *records.Batch) error {
		r.countPageSketches(batch, sketches)
		r.mutex.Lock()
		increments := r.unsaved
		r.unsaved = map[useKey]*apiv1.DailyUse{}
		r.mutex.Unlock()
		for key, increment := range increments {
			stored, _, _ := useTable.Get(batch, key.label) // An unreadable record is replaced.
			days, total := addIncrement(stored.GetUses(), increment)
			useTable.Put(batch, key.label, &apiv1.ReportUseRequest{Uses: days})
			batch.OnCommit(func() {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.unreported[key] = total
				if _, isKnown := r.initialTotals[key]; !isKnown {
					r.initialTotals[key] = subtractCounts(total, increment)
				}
			})
		}
		return nil
	})
}

// RunSaveLoop stores the counts until ctx ends, and then once more.
func (r *Reporter) RunSaveLoop(ctx context.Context) error {
	for isRunning := true; isRunning; {
		isRunning = lifecycle.WaitForTrigger(ctx, r.saveTrigger) == nil && clock.Sleep(ctx, saveInterval) == nil
		if err := r.SaveCounts(); err != nil {
			return err
		}
	}
	return nil
}

// RunReportLoop sends the stored counts until ctx ends. It repeats all of them in each generation of the cluster, which may have lost
// them. After a refusal, as below feature level 4, it waits for a minute.
func (r *Reporter) RunReportLoop(ctx context.Context, getGeneration func() uint64) error {
	var loadedGeneration *uint64
	for delay := saveInterval; clock.Sleep(ctx, delay) == nil; {
		if generation := getGeneration(); loadedGeneration == nil || *loadedGeneration != generation {
			if err := r.loadUnreported(); err != nil {
				return err
			}
			loadedGeneration = &generation
		}
		if delay = time.Minute; r.recoverLostCounts(ctx) == nil && r.reportTotals(ctx) == nil {
			delay = saveInterval
		}
	}
	return nil
}

// recoverLostCounts adds what the coordinator has beyond the initial totals, as after a rollback of the home. Otherwise the new uses of
// that day would not count until they exceed the lost ones.
func (r *Reporter) recoverLostCounts(ctx context.Context) error {
	r.mutex.Lock()
	initial := maps.Clone(r.initialTotals)
	r.mutex.Unlock()
	maps.DeleteFunc(initial, func(_ useKey, total *apiv1.DailyUse) bool { return total == nil })
	reported, err := r.coordinator.GetReportedUse(ctx, slices.Collect(maps.Values(initial)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, use := range reported {
		key := useKey{apiv1.FormatLabel(&apiv1.Share{Studio: use.GetOwner(), Style: use.GetStyle()}), use.GetDay()}
		if lost := subtractCounts(use, initial[key]); lost.GetSketchSharePpm()+lost.GetExportCount() > 0 {
			increment := r.getIncrementLocked(key.label, key.day)
			increment.SketchSharePpm, increment.ExportCount = increment.SketchSharePpm+lost.SketchSharePpm, increment.ExportCount+lost.ExportCount
		}
		r.initialTotals[key] = nil
	}
	return err
}

// reportTotals omits a total that recoverLostCounts has yet to compare, because that would take this report for lost counts.
func (r *Reporter) reportTotals(ctx context.Context) error {
	r.mutex.Lock()
	sent := maps.Clone(r.unreported)
	maps.DeleteFunc(sent, func(key useKey, _ *apiv1.DailyUse) bool { return r.initialTotals[key] != nil })
	r.mutex.Unlock()
	if err := r.coordinator.ReportUse(ctx, slices.Collect(maps.Values(sent))); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.unreported, func(key useKey, total *apiv1.DailyUse) bool { return sent[key] == total })
	return nil
}
