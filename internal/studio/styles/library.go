// Package styles keeps a studio's styles ready to train. It follows the data set, gives each state of a style's pairs a
// revision, and runs and stores the one-time training of each style and model, whose result is called a base.
//
// Whatever was learned carries its sources: the revisions that shaped it. A source is valid while none of its pairs has been
// deleted and, if it is another style's, while that style is shared at least as widely. The library hands out only bases
// with valid sources, and CheckSources answers the same question before every upload.
//
// The scanner, the importer, the fingerprinter and the preparer each replace the immutable view, and every query reads one view without a lock.
// Package membership decides which pairs a style has.
package styles

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/lru"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// Config holds the settings and dependencies of a Library.
type Config struct {
	Home      string
	Records   *records.Store
	Decisions *decisions.Log
	Data      DataSource
	Identity  HomeIdentity
	// MaxScanInterval is the longest time between two scans of Data.
	MaxScanInterval time.Duration
	// Models are the built-in models. It must not be empty.
	Models []training.Model
	// PreparedModels are trained for every style before a mix needs them, and the first is each style's default. If it is
	// empty, that is the model that suits the style's image size.
	PreparedModels []string
	// SamplePairCount, unless it is 0, replaces the number of a style's pairs that a one-time training reads.
	SamplePairCount int
	// GetFeatureLevel, if set, returns the cluster's level, or 0 if that is unknown. Below level 4, the default models have live rounds.
	GetFeatureLevel func() uint32
	// RunInSlot runs an import or a one-time training within the studio's compute limits. isAwaited, if not nil, reports
	// without blocking whether a mix waits for the work.
	RunInSlot func(ctx context.Context, kind string, isAwaited func() bool, work func(context.Context) error) error
	// OnChange is called without a lock after any change of state other than progress.
	OnChange func()
	// OnStyleEnded deletes what a later style of that name must not inherit, apart from the sharing.
	OnStyleEnded func(name string) error
	// ReportEvent tells the owner of a change of the styles' pairs.
	ReportEvent func(kind, message string)
	Group       *lifecycle.Group
	Logger      *slog.Logger

	// Tests set readDevice and newHashTimer.
	readDevice   pairfiles.DeviceReader
	newHashTimer func() (isExpired func() bool)
}

// Library joins the package's components. It is safe for concurrent use.
type Library struct {
	*scanner
	*preparer
	*uploadGuard
	*pairReader
	catalog
	lineage
	state *state
}

func getImageDirectory(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), "images")
}

// Open reads the styles' histories. The caller then calls Run.
func Open(config Config) (*Library, error) {
	histories, historyErr := readHistories(config.Records)
	imageSizes, sizeErr := imageSizeTable.List(config.Records)
	isEvidence, directoryErr := config.openDirectory()
	if err := errors.Join(historyErr, sizeErr, directoryErr); err != nil {
		return nil, err
	}
	directory, isDirectory := config.Data.(DirectorySource)
	first := (&view{config: &config}).cloneView()
	for name, stored := range histories {
		target := first.getStyle(name)
		target.setHistory(stored)
		// The history of a removed style keeps its last pairs.
		target.isListed = target.historyPairCount > 0 && !config.Decisions.GetPolicy().Membership.IsEmptied(name)
	}
	for name, imageSize := range imageSizes {
		first.getStyle(name).imageSize = imageSize
	}
	shared := &state{
		config: &config, cache: importing.NewCache(getImageDirectory(config.Home)), loadedBases: lru.NewCache[string, *LoadedBase](maxLoadedBaseBytes),
		scanTrigger: make(chan struct{}, 1), changeTrigger: make(chan struct{}, 1),
	}
	if isDirectory {
		shared.watcher, shared.fingerprints = pairfiles.NewWatcher(), readFingerprints(config.Home)
	}
	shared.latest.Store(first)
	library := &Library{
		newScanner(shared, string(directory)), &preparer{shared}, &uploadGuard{state: shared},
		&pairReader{state: shared, pageOrders: map[string][]*pageOrder{}}, catalog{shared}, lineage{shared}, shared,
	}
	library.isEvidence.Store(isEvidence || !isDirectory)
	shared.reconcileWork = func(next *view) {
		next.updateDefaultModels()
		importer{shared}.reconcileImports(next)
		fingerprinter{shared}.reconcileFingerprints(next)
		library.reconcilePreparations(next)
		next.updateBatch()
	}
	return library, nil
}

// Close closes the watcher. The group must have stopped.
func (l *Library) Close() {
	l.state.watcher.Close()
}

// Run follows the data set until ctx ends.
func (l *Library) Run(ctx context.Context) error {
	l.state.config.Group.StartGoroutine(func() {
		for lifecycle.WaitForTrigger(ctx, l.state.changeTrigger) == nil {
			l.state.config.OnChange()
		}
	})
	l.state.config.Group.StartGoroutine(func() { l.followPolicy(ctx) })
	l.state.config.Group.StartGoroutine(func() { l.runComparisonLoop(ctx) })
	l.runScanLoop(ctx)
	return nil
}
