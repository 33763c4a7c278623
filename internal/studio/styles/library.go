// Package styles keeps a studio's styles ready to train. It follows the data set, gives each state of a style's pairs a
// revision, and runs and stores the one-time training of each style and model, whose result is called a base.
//
// Whatever was learned carries its sources: the revisions that shaped it. A source is valid while none of its pairs has been
// deleted and, if it is another style's, while that style is shared at least as widely. The library hands out only bases
// with valid sources, and CheckSources answers the same question before every upload.
package styles

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/training"
)

// Config holds the settings and dependencies of a Library.
type Config struct {
	Home    string
	Records *records.Store
	Data    DataSource
	// MaxScanInterval is the longest time between two scans of Data.
	MaxScanInterval time.Duration
	// Models are the built-in models. It must not be empty.
	Models []training.Model
	// PreparedModels are trained for every style before a mix needs them, and the first is each style's default. If it is
	// empty, that is the model that suits the style's image size.
	PreparedModels []string
	// GetSharing returns the owner's current consent. It must not call the library.
	GetSharing func() *apiv1.Sharing
	// WithdrawStyle durably makes a style private, and deletes its description.
	WithdrawStyle func(name string) error
	// IsConnected reports whether the agent has a session with the coordinator. It is called without a lock.
	IsConnected func() bool
	// RunInSlot runs an import or a one-time training within the studio's compute limits. isAwaited, if not nil, reports
	// without blocking whether a mix waits for the work.
	RunInSlot func(ctx context.Context, kind string, isAwaited func() bool, work func(context.Context) error) error
	// OnChange is called without a lock after any change of state other than progress.
	OnChange func()
	Group    *lifecycle.Group
	Logger   *slog.Logger
}

// Library is safe for concurrent use.
type Library struct {
	config                                  Config
	cache                                   *dataset.Cache
	watcher                                 *dataset.Watcher
	scanTrigger, changeTrigger              chan struct{}
	startedScanCount, startedFullCheckCount atomic.Uint64

	// definitionMutex orders the scans and the changes of definitions, and guards the next three fields.
	definitionMutex sync.Mutex
	// membership is the stored one. It is nil until it has been read, and while there is none.
	membership *membership
	digests    dataset.DigestCache
	// scanned is from the latest scan that had a membership.
	scanned map[string]scannedStyle
	// expectedRevisionMutex orders the changes of the file of expectedRevisions.
	expectedRevisionMutex sync.Mutex
	// fullCheckMutex is held during checkUnwatchedFiles.
	fullCheckMutex   sync.Mutex
	fullCheckEndTime atomic.Pointer[time.Time]
	// changeCheckMutex makes concurrent uploads share one check for changes, and guards nextDirectoryCheckTime.
	changeCheckMutex       sync.Mutex
	nextDirectoryCheckTime time.Time

	mutex sync.Mutex // guards the fields below, and those of every style and preparation
	// changed is closed and replaced by every update.
	changed chan struct{}
	styles  map[string]*style
	// snapshot is nil before the first scan and while scanProblem is set.
	snapshot    *Snapshot
	scanProblem string
	// defaultPairCount is that of the latest successful scan, also of an earlier process.
	defaultPairCount int
	// Uploads wait while finishedScanCount is below requiredScanCount.
	finishedScanCount, requiredScanCount uint64
	// waiterCounts holds the number of calls of WaitForBase that have found no base.
	waiterCounts map[baseKey]int
}

// style is the state of one style. It stays in the library when its files are gone, because its history does.
type style struct {
	name    string
	history *history
	// historyPairCount is the number of pairs of the history's latest revision.
	historyPairCount int
	// isListed is whether the latest successful scan found the style. Before the first one, it is that of the earlier process, as
	// far as the history and the membership show.
	isListed bool
	// snapshot and its fingerprint are from the latest scan. snapshot is nil if that scan did not find the style.
	snapshot    StyleSnapshot
	fingerprint string
	// imageSize and defaultModel are as in Status.
	imageSize    int
	defaultModel string
	// revision is the result of the latest import, or nil.
	revision *revision
	// isVerified is set while the latest scan shows every file of revision unchanged.
	isVerified bool
	importing  activity
	// preparations is by model name.
	preparations map[string]*preparation
	// pageOrders holds the orders that ReadPage has used, the most recent last.
	pageOrders []*pageOrder
}

// Open reads the styles' histories. The caller then calls Run.
func Open(config Config) (*Library, error) {
	if err := adoptLaterRecordCopies(config.Home); err != nil {
		return nil, err
	}
	library := &Library{
		config: config, cache: dataset.NewCache(filepath.Join(pki.GetStateDirectory(config.Home), "images")),
		scanTrigger: make(chan struct{}, 1), changeTrigger: make(chan struct{}, 1),
		changed: make(chan struct{}), styles: map[string]*style{}, waiterCounts: map[baseKey]int{},
	}
	histories, err := readHistories(config.Home, config.Logger)
	recorded, _ := readMembership(config.Home) // The first scan reports the error.
	hasPairs := cmp.Or(recorded, newMembership()).listStyleNames()
	library.defaultPairCount = cmp.Or(recorded, newMembership()).countDefaultPairs()
	for name, stored := range histories {
		target := library.getStyle(name)
		target.setHistory(stored)
		// The history of a removed style keeps its last pairs.
		target.isListed = target.historyPairCount > 0 && (recorded == nil || (hasPairs[name] && !recorded.AbsentStyles[name]))
	}
	if _, isDirectory := config.Data.(DirectorySource); isDirectory && err == nil {
		library.watcher = dataset.NewWatcher()
	}
	return library, err
}

// Close closes the image cache and the watcher. The group must have stopped.
func (l *Library) Close() {
	l.cache.Close()
	l.watcher.Close()
}

// Run follows the data set until ctx ends.
func (l *Library) Run(ctx context.Context) error {
	l.config.Group.StartGoroutine(func() {
		for lifecycle.WaitForTrigger(ctx, l.changeTrigger) == nil {
			l.config.OnChange()
		}
	})
	l.runScanLoop(ctx)
	return nil
}

// HandleSharingChange replaces the bases whose parent is no longer shared as widely.
func (l *Library) HandleSharingChange() { l.applyUpdate(func() {}) }

// getStyle requires the mutex.
func (l *Library) getStyle(name string) *style {
	if l.styles[name] == nil {
		l.styles[name] = &style{name: name, history: &history{}, preparations: map[string]*preparation{}}
	}
	return l.styles[name]
}

// listStyles returns the styles by name. It requires the mutex.
func (l *Library) listStyles() (styles []*style) {
	for _, name := range slices.Sorted(maps.Keys(l.styles)) {
		styles = append(styles, l.styles[name])
	}
	return styles
}

// listHistories returns the histories by style.
func (l *Library) listHistories() map[string]*history {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	histories := map[string]*history{}
	for name, target := range l.styles {
		histories[name] = target.history
	}
	return histories
}

// applyUpdate calls update with the mutex held, and then reconcileWork.
func (l *Library) applyUpdate(update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
	l.reconcileWork()
}

// reconcileWork starts and cancels work to match the state, and wakes all that wait for a change. It requires the mutex.
func (l *Library) reconcileWork() {
	styles := l.listStyles()
	for _, target := range styles {
		l.reconcileImport(target)
	}
	for _, target := range styles {
		for _, name := range l.listPreparedModels(target) {
			l.getPreparation(target, name)
		}
		for _, prepared := range target.preparations {
			l.reconcilePreparation(prepared)
		}
	}
	l.markAwaitedPreparations()
	close(l.changed)
	l.changed = make(chan struct{})
	lifecycle.SendTrigger(l.changeTrigger)
}

// waitUntil returns once condition, which is called with the mutex held, is true.
func (l *Library) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		l.mutex.Lock()
		isTrue := condition()
		changed := l.changed
		l.mutex.Unlock()
		if isTrue {
			return nil
		}
		if err := lifecycle.WaitForTrigger(ctx, changed); err != nil {
			return err
		}
	}
}

func (s *style) setHistory(content *history) {
	s.history, s.historyPairCount = content, 0
	for _, paths := range content.listLatestPairs() {
		s.historyPairCount += len(paths)
	}
}

// isUsable reports whether the style has a current revision with enough pairs.
func (s *style) isUsable() bool {
	return s.isVerified && s.revision.index.DistinctSketchCount >= dataset.MinPairCount
}
