package styles

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/decisions/decisionstest"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	smallModel, largeModel = "small", "large"
	smallSize              = 4
	pairCount              = dataset.MinPairCount + 6
	scanInterval           = time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a library on a real directory, in a synctest bubble. Its bases are the texts "base 1", "base 2" and so on.
type fixture struct {
	*Library
	t               *testing.T
	home, directory string
	group           *lifecycle.Group
	records         *records.Store
	coordinator     *decisionstest.Coordinator
	decisions       *decisions.Log
	isOffline       bool
	identity        HomeIdentity
	// modelSize, if set, replaces smallSize as the image size of the first model.
	modelSize int
	// ignoresParent is training.Model.IgnoresParent.
	ignoresParent bool
	// samplePairCount is Config.SamplePairCount.
	samplePairCount int
	// decodedFileCount counts the files that the libraries have decoded.
	decodedFileCount atomic.Int64
	// beforeDecoding, if set, runs before each file is decoded.
	beforeDecoding func()
	// isPausedKind, if set, selects work that waits for the end of its context.
	isPausedKind func(kind string) bool
	// readDevice and newHashTimer are as in Config.
	readDevice   pairfiles.DeviceReader
	newHashTimer func() func() bool
	logOutput    bytes.Buffer
	// beforeWork, if set, runs once, before the next work in a slot.
	beforeWork atomic.Pointer[func()]

	stateMutex sync.Mutex // guards the fields below
	events     []string
	// onEvent, if set, runs for each event.
	onEvent func(kind string)
	tasks   []*apiv1.PretrainTask
	// resumed, if not nil, is closed when the slots are no longer paused.
	resumed chan struct{}
	// pretrainHook, if set, runs before a one-time training returns.
	pretrainHook func(ctx context.Context, reportProgress func(*apiv1.PretrainProgress)) error
}

// runWithFixture provides a default style that is shared with all. The library is not started.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			t: t, home: t.TempDir(), directory: filepath.Join(t.TempDir(), "pairs"),
			coordinator: decisionstest.NewCoordinator(), records: records.NewInMemory(),
		}
		f.openHome(f.records)
		f.writePairs(".", pairCount)
		defer f.stopLibrary()
		test(t, f)
	})
}

// writePairs writes the first count pairs of a sequence that depends on subdirectory.
func (f *fixture) writePairs(subdirectory string, count int) {
	var seed [32]byte
	copy(seed[:], subdirectory)
	pairs, random := dataset.NewPairs(count, smallSize), rand.NewChaCha8(seed)
	for index := range count {
		_, _ = random.Read(pairs.GetPhoto(index))
		_, _ = random.Read(pairs.GetSketch(index)[5:11])
	}
	for side, getPixels := range map[string]func(index int) []uint8{
		dataset.PhotosDirectory:   pairs.GetPhoto,
		dataset.SketchesDirectory: func(index int) []uint8 { return dataset.InvertPixels(pairs.GetSketch(index)) },
	} {
		directory := filepath.Join(f.directory, subdirectory, side)
		require.NoError(f.t, os.MkdirAll(directory, 0o750))
		for index := range count {
			require.NoError(f.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%06d.png", index)), f.encodeImage(getPixels(index)), 0o600))
		}
	}
}

// encodedImages holds a PNG file by its pixels. The race detector empties the pool of compressors, and each new one costs milliseconds.
var encodedImages sync.Map

func (f *fixture) encodeImage(pixels []uint8) []byte {
	if encoded, isFound := encodedImages.Load(string(pixels)); isFound {
		return encoded.([]byte)
	}
	var encoded bytes.Buffer
	require.NoError(f.t, dataset.WritePhoto(&encoded, pixels, smallSize))
	encodedImages.Store(string(pixels), encoded.Bytes())
	return encoded.Bytes()
}

func (f *fixture) pretrainBase(
	ctx context.Context, _ *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
) (_ *apiv1.PretrainResult, err error) {
	f.stateMutex.Lock()
	f.tasks = append(f.tasks, task)
	result, hook := &apiv1.PretrainResult{Base: fmt.Append(nil, "base ", len(f.tasks))}, f.pretrainHook
	f.stateMutex.Unlock()
	if hook != nil {
		err = hook(ctx, reportProgress)
	}
	return result, err
}

func (f *fixture) setPretrainHook(hook func(context.Context, func(*apiv1.PretrainProgress)) error) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	f.pretrainHook = hook
}

// blockPretraining makes each one-time training store a checkpoint and wait for the returned function.
func (f *fixture) blockPretraining() (unblock func()) {
	unblocked := make(chan struct{})
	f.setPretrainHook(func(ctx context.Context, reportProgress func(*apiv1.PretrainProgress)) error {
		reportProgress(&apiv1.PretrainProgress{CompletedFraction: 0.5, Checkpoint: []byte("checkpoint")})
		return lifecycle.WaitForTrigger(ctx, unblocked)
	})
	return func() {
		close(unblocked)
		synctest.Wait()
	}
}

func (f *fixture) listTasks() []*apiv1.PretrainTask {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	return slices.Clone(f.tasks)
}

// openHome stops the library, and continues with the records in store.
func (f *fixture) openHome(store *records.Store) {
	f.stopLibrary()
	f.records, f.decisions = store, f.coordinator.OpenLog(f.t, store)
	f.setOffline(f.isOffline)
}

func (f *fixture) setOffline(isOffline bool) {
	if f.isOffline = isOffline; isOffline {
		f.decisions.EndSession()
	} else {
		f.decisions.BeginSession()
		require.NoError(f.t, f.decisions.Synchronize(f.t.Context()))
	}
}

func (f *fixture) getSharing() *apiv1.Sharing { return f.decisions.GetPolicy().Sharing }

func (f *fixture) setSharing(sharing *apiv1.Sharing) {
	names := slices.Concat(policy.ListStyleNames(sharing), policy.ListStyleNames(f.getSharing()))
	require.NoError(f.t, f.decisions.Widen(f.t.Context(), func(*policy.Policy) (*policypb.Record, error) {
		return &policypb.Record{Sharing: policy.ListStyleSharing(sharing, names...)}, nil
	}))
	synctest.Wait()
}

// takeEvents returns the events since its previous call.
func (f *fixture) takeEvents() (events []string) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	events, f.events = f.events, nil
	return events
}

func (f *fixture) setPaused(isPaused bool) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	if isPaused && f.resumed == nil {
		f.resumed = make(chan struct{})
	} else if !isPaused && f.resumed != nil {
		close(f.resumed)
		f.resumed = nil
	}
}

// restartLibrary returns once the library is idle.
func (f *fixture) restartLibrary() {
	f.stopLibrary()
	f.group = lifecycle.NewGroup()
	config := Config{
		Home: f.home, Records: f.records, Data: DirectorySource(f.directory), MaxScanInterval: scanInterval, Decisions: f.decisions,
		SamplePairCount: f.samplePairCount, Identity: f.identity, readDevice: f.readDevice, newHashTimer: f.newHashTimer,
		RunInSlot: func(ctx context.Context, kind string, _ func() bool, work func(context.Context) error) error {
			if f.isPausedKind != nil && f.isPausedKind(kind) {
				return lifecycle.WaitForTrigger(ctx, nil)
			}
			f.stateMutex.Lock()
			resumed := f.resumed
			f.stateMutex.Unlock()
			if resumed != nil && lifecycle.WaitForTrigger(ctx, resumed) != nil {
				return ctx.Err()
			}
			if hook := f.beforeWork.Swap(nil); hook != nil {
				(*hook)()
			}
			return work(importing.WithImporter(ctx, func(ctx context.Context, request []byte, content *io.SectionReader) ([]byte, error) {
				if f.decodedFileCount.Add(1); f.beforeDecoding != nil {
					f.beforeDecoding()
				}
				return importing.ImportImage(ctx, request, content)
			}))
		},
		ReportEvent: func(kind, message string) {
			f.stateMutex.Lock()
			defer f.stateMutex.Unlock()
			f.events = append(f.events, kind+" "+message)
			if f.onEvent != nil {
				f.onEvent(kind)
			}
		},
		OnStyleEnded: func(string) error { return nil },
		OnChange:     func() {}, Group: f.group, Logger: slog.New(slog.NewTextHandler(io.MultiWriter(f.t.Output(), &f.logOutput), nil)),
	}
	for index, name := range []string{smallModel, largeModel} {
		config.Models = append(config.Models, training.Model{
			Definition: &apiv1.Model{Manifest: &apiv1.Manifest{Name: name}}, ImageSize: cmp.Or(f.modelSize, smallSize) << index,
			Pretrain: f.pretrainBase, IgnoresParent: f.ignoresParent,
			NewTrainer: func([]byte) (training.StyleTrainer, error) { return nil, nil },
		})
	}
	var err error
	f.Library, err = Open(config)
	require.NoError(f.t, err)
	f.group.StartLoop(f.Run)
	f.group.StartLoop(f.decisions.RunSynchronizationLoop)
	synctest.Wait()
}

func (f *fixture) stopLibrary() {
	if f.Library != nil {
		f.group.Stop()
		f.group.Wait()
		f.Close()
		f.Library = nil
	}
}

func (f *fixture) advanceToNextScan() {
	time.Sleep(scanInterval)
	synctest.Wait()
}

// getBaseText returns "" if no base is valid.
func (f *fixture) getBaseText(modelName, styleName string) string {
	if base := f.FindBase(modelName, styleName); base != nil {
		loaded, err := base.LoadContent()
		require.NoError(f.t, err)
		return string(loaded.Result.GetBase())
	}
	return ""
}

func (f *fixture) renameFile(oldPath, newPath string) {
	require.NoError(f.t, os.Rename(filepath.Join(f.directory, oldPath), filepath.Join(f.directory, newPath)))
}

// overwriteSketch gives the file at the absolute path the content of another sketch.
func (f *fixture) overwriteSketch(path string) error {
	content, err := os.ReadFile(filepath.Join(f.directory, "sketches/000000.png"))
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}

// checkSources returns context.DeadlineExceeded if the library does not know.
func (f *fixture) checkSources(styleName string, sources []*apiv1.PairSource) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 0)
	defer cancel()
	return f.CheckSources(ctx, styleName, sources)
}
