// Package credit counts what the studio draws and exports with its partners' styles, and reports those counts to the coordinator.
package credit

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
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

// Reporter is safe for concurrent use.
type Reporter struct {
	studio      string
	store       *records.Store
	reportUse   func(context.Context, []*apiv1.DailyUse) error
	saveTrigger chan struct{}

	mutex sync.Mutex
	// unsaved holds the increments that the table lacks.
	unsaved map[useKey]*apiv1.DailyUse
	// unreported holds the stored totals that this process has not reported.
	unreported map[useKey]*apiv1.DailyUse
}

type useKey struct {
	label string
	day   uint32
}

// NewReporter returns the reporter of studio. reportUse is client.Client.ReportUse.
func NewReporter(studio string, store *records.Store, reportUse func(context.Context, []*apiv1.DailyUse) error) *Reporter {
	return &Reporter{
		studio: studio, store: store, reportUse: reportUse, saveTrigger: make(chan struct{}, 1),
		unsaved: map[useKey]*apiv1.DailyUse{}, unreported: map[useKey]*apiv1.DailyUse{},
	}
}

// loadUnreported marks every stored total as unreported. It excludes saveCounts, whose totals may be newer.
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

// AddSketches counts sketches of one blend, whose shares are by label and sum to 1.
func (r *Reporter) AddSketches(shares map[string]float64, sketchCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for label, share := range shares {
		if parts := uint64(sketchCount) * uint64(math.Round(share*apiv1.PartsPerSketch)); parts > 0 {
			r.getIncrementLocked(label).SketchSharePpm += parts
		}
	}
}

// AddExport durably counts an export for each style of a generator, whatever its share, because the file can draw each unmixed.
func (r *Reporter) AddExport(styles []*apiv1.GeneratorStyle) error {
	r.mutex.Lock()
	for _, style := range styles {
		r.getIncrementLocked(apiv1.FormatLabel(style)).ExportCount++
	}
	r.mutex.Unlock()
	return r.saveCounts()
}

// getIncrementLocked returns a value that is discarded for one of the studio's own styles.
func (r *Reporter) getIncrementLocked(label string) *apiv1.DailyUse {
	key := useKey{label, apiv1.ComputeDay(time.Now().UnixMilli())}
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
		}
		return stored.GetDay() == total.GetDay()
	})
	return append(days[max(0, len(days)-keptDayCount+1):], total), total
}

func (r *Reporter) saveCounts() error {
	r.mutex.Lock()
	increments := r.unsaved
	r.unsaved = map[useKey]*apiv1.DailyUse{}
	r.mutex.Unlock()
	if len(increments) == 0 {
		return nil
	}
	return r.store.Update(func(batch *records.Batch) error {
		for key, increment := range increments {
			stored, _, _ := useTable.Get(batch, key.label) // An unreadable record is replaced.
			days, total := addIncrement(stored.GetUses(), increment)
			useTable.Put(batch, key.label, &apiv1.ReportUseRequest{Uses: days})
			batch.OnCommit(func() {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.unreported[key] = total
			})
		}
		return nil
	})
}

// RunSaveLoop stores the counts until ctx ends, and then once more.
func (r *Reporter) RunSaveLoop(ctx context.Context) error {
	for isRunning := true; isRunning; {
		isRunning = lifecycle.WaitForTrigger(ctx, r.saveTrigger) == nil && clock.Sleep(ctx, saveInterval) == nil
		if err := r.saveCounts(); err != nil {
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
		r.mutex.Lock()
		sent := maps.Clone(r.unreported)
		r.mutex.Unlock()
		if delay = time.Minute; r.reportUse(ctx, slices.Collect(maps.Values(sent))) == nil {
			r.mutex.Lock()
			maps.DeleteFunc(r.unreported, func(key useKey, total *apiv1.DailyUse) bool { return sent[key] == total })
			r.mutex.Unlock()
			delay = saveInterval
		}
	}
	return nil
}
