package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/common/descriptors"
	"github.com/sketchmix/sketchmix/internal/common/pebblelog"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	// userKeyPrefix precedes the state machine's keys, which separates them from the two below.
	userKeyPrefix = 'u'
	checkpointKey = "checkpoint"
	logValuesKey  = "log-values"

	memTableBytes = 16 << 20
	// firstLevelFileBytes includes the values in blob files. At the default of 2 MiB, creating files takes 5% of the CPU.
	firstLevelFileBytes = 16 << 20
	// Pebble subtracts its memtables and the batch that it is flushing from the block cache.
	blockCacheBytes = 80 << 20
	// separatedValueBytes is the size from which a value goes to a blob file, where compactions do not rewrite it. It is
	// above a mix's record, so that a scan of mixes reads no blob file.
	separatedValueBytes = 900
	// maxBlobReferenceDepth is high because every flush spans all mixes. Beyond it, a compaction rewrites live values.
	maxBlobReferenceDepth = 4096
)

func openPebble(options Options, path string, shouldCreate bool) (*pebble.DB, error) {
	pebbleOptions := &pebble.Options{
		FS:                          options.FS,
		ReadOnly:                    options.isReadOnly,
		ErrorIfExists:               shouldCreate,
		ErrorIfNotExists:            !shouldCreate,
		MaxOpenFiles:                descriptors.GetBudget().StoreCount,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   blockCacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       64,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		Logger:                      pebblelog.New(options.Logger),
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { options.OnBackgroundError(markPebbleCorruption(err)) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				options.OnBackgroundError(newCorruptionError("%s: %w", info.Path, info.Details))
			},
		},
	}
	pebbleOptions.TargetFileSizes[0] = firstLevelFileBytes
	pebbleOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The bulk of the data is entropy-coded already.
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	pebbleOptions.Experimental.FileCacheShards = 2
	pebbleOptions.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: separatedValueBytes, MaxBlobReferenceDepth: maxBlobReferenceDepth,
			TargetGarbageRatio: 1, // CollectGarbage replaces Pebble's rewriting of blob files.
		}
	}
	scheduler := &gatedScheduler{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
	pebbleOptions.Experimental.CompactionScheduler = scheduler
	// Pebble writes this file anew and would only check it. It has no checksum, so damage would look like a wrong option.
	if err := removeNumberedFiles(options.FS, path, "OPTIONS-%06d"); err != nil {
		return nil, err
	}
	db, err := pebble.Open(path, pebbleOptions)
	if err != nil {
		return nil, fmt.Errorf("open the state store %s: %w", path, markPebbleCorruption(err))
	}
	if err := checkBlobFiles(options.FS, path, db); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	scheduler.enableCompactions()
	return db, nil
}

// manifestSyncingFS makes the name of a new manifest durable. Pebble syncs the directory only after it has created the
// marker that refers to that name, so a power loss could keep the marker alone.
type manifestSyncingFS struct {
	vfs.FS
	// directory stays open, because Pebble ends the process if Create fails.
	directory vfs.File
}

func (fs manifestSyncingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err == nil && strings.HasPrefix(fs.PathBase(path), "MANIFEST-") {
		if err = fs.directory.Sync(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, err
}

// gatedScheduler holds compactions back until Open has succeeded, because one that outlives a failed Open panics.
// It wraps Pebble's default scheduler, whose only exported constructor omits a timer that is not needed here: a
// compaction waits only while another runs, and the end of that one starts it.
type gatedScheduler struct {
	*pebble.ConcurrencyLimitScheduler
	isEnabled atomic.Bool
}

func (s *gatedScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isEnabled.Load() {
		return false, nil
	}
	return s.ConcurrencyLimitScheduler.TrySchedule()
}

func (s *gatedScheduler) enableCompactions() {
	s.isEnabled.Store(true)
	// Returning a grant starts the compaction that was held back.
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}

func buildUserKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), userKeyPrefix), key...)
}

func getValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, markPebbleCorruption(err)
	}
	value = slices.Clone(value)
	return value, closer.Close()
}

func scanUserKeys(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) bool) error {
	bounds := &pebble.IterOptions{LowerBound: buildUserKey(lower), UpperBound: []byte{userKeyPrefix + 1}}
	if upper != nil {
		bounds.UpperBound = buildUserKey(upper)
	}
	return scanKeys(reader, bounds, func(key, value []byte) bool { return visit(key[1:], value) })
}

func scanKeys(reader pebble.Reader, bounds *pebble.IterOptions, visit func(key, value []byte) bool) error {
	iterator, err := reader.NewIter(bounds)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return markPebbleCorruption(errors.Join(err, iterator.Close()))
}

func readCheckpoint(reader pebble.Reader) (checkpoint protocol.Checkpoint, err error) {
	data, err := getValue(reader, []byte(checkpointKey))
	if err != nil {
		return checkpoint, fmt.Errorf("read the checkpoint of the state store: %w", err)
	}
	if err := json.Unmarshal(data, &checkpoint); err != nil {
		return checkpoint, newCorruptionError("decode the checkpoint of the state store: %w", err)
	}
	return checkpoint, nil
}

func writeCheckpoint(writer pebble.Writer, checkpoint protocol.Checkpoint) error {
	data, err := json.Marshal(checkpoint)
	if err != nil {
		return err
	}
	return writer.Set([]byte(checkpointKey), data, pebble.NoSync)
}
