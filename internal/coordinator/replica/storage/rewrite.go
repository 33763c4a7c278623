package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// A blob file stays while any of its values is live. Pebble's own rewriting of blob files panics when a read or a write
// fails, so it is off, and the live values are written again as ordinary writes.

const (
	// maxGarbagePercent of dead bytes lets the blob files take 1.5 times their live size.
	maxGarbagePercent = 35
	// minGarbageSegments is the garbage, in log segments, below which a scan of all keys costs more than it frees.
	minGarbageSegments = 8
	// rewriteBatchBytes and rewriteKeyCount bound the time for which a rewrite holds up a flush.
	rewriteBatchBytes = 4 << 20
	rewriteKeyCount   = 100_000
	// readerPollInterval is the period at which a rewrite checks whether older readers have finished.
	readerPollInterval = 10 * time.Millisecond
)

// CollectGarbage rewrites the blob files that are largely dead, if all of them together are. It returns at once while
// another call is running.
func (d *Disk) CollectGarbage(ctx context.Context) error {
	return d.useStore(func(current *store) error {
		if !current.rewriteMutex.TryLock() {
			return nil
		}
		defer current.rewriteMutex.Unlock()
		blobs := current.db.Metrics().BlobFiles
		garbageBytes := blobs.ValueSize - min(blobs.ReferencedValueSize, blobs.ValueSize)
		if garbageBytes*100 <= blobs.ValueSize*maxGarbagePercent || garbageBytes < uint64(minGarbageSegments*d.options.SegmentBytes) {
			return nil
		}
		isSparse, err := current.findSparseBlobFiles()
		if err != nil {
			return err
		}
		return current.rewriteValuesLocked(ctx, func(blobID uint64) bool { return isSparse[blobID] })
	})
}

// locateValue returns the ID of the blob file that holds the iterator's value, or 0, without reading the value.
func locateValue(iterator *pebble.Iterator) (blobID, sizeBytes uint64) {
	value := iterator.LazyValue()
	if value.Fetcher != nil {
		blobID = uint64(value.Fetcher.BlobFileID)
	}
	return blobID, uint64(value.Len())
}

func (s *store) findSparseBlobFiles() (isSparse map[uint64]bool, err error) {
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	liveBytes, isSparse := map[uint64]uint64{}, map[uint64]bool{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		blobID, sizeBytes := locateValue(iterator)
		liveBytes[blobID] += sizeBytes
	}
	for blobID, sizeBytes := range liveBytes {
		// A file that Pebble once rewrote has another name, and counts as sparse.
		info, err := s.fs.Stat(getBlobPath(s.fs, s.path, blobID))
		isSparse[blobID] = blobID != 0 && (err != nil || sizeBytes*100 < uint64(info.Size())*(100-maxGarbagePercent))
	}
	return isSparse, markPebbleCorruption(iterator.Close())
}

// rewriteValuesLocked writes the values of the selected blob files again, and compacts the store so that it drops the old
// copies. The ID 0 stands for the values that are in no blob file. The caller holds rewriteMutex.
func (s *store) rewriteValuesLocked(ctx context.Context, isSelected func(blobID uint64) bool) (err error) {
	// No key is empty, and the checks that Pebble enables with the race detector panic on an empty bound.
	for lower := []byte{0}; lower != nil && err == nil; {
		lower, err = s.rewriteBatch(lower, isSelected)
		err = errors.Join(err, ctx.Err())
	}
	for err == nil && s.db.Metrics().Snapshots.Count > 0 {
		err = clock.Sleep(ctx, readerPollInterval)
	}
	if err != nil {
		return err
	}
	return markPebbleCorruption(s.db.Compact(ctx, nil, []byte{0xff}, false))
}

// rewriteBatch begins at the key lower, and returns the next key, or nil after the last.
func (s *store) rewriteBatch(lower []byte, isSelected func(blobID uint64) bool) (next []byte, err error) {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lower})
	if err != nil {
		return nil, err
	}
	batch, keyCount := s.db.NewBatch(), 0
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		if keyCount++; batch.Len() >= rewriteBatchBytes || keyCount > rewriteKeyCount {
			next = slices.Clone(iterator.Key())
			break
		}
		if blobID, _ := locateValue(iterator); isSelected(blobID) {
			value, readErr := iterator.ValueAndErr()
			err = errors.Join(readErr, batch.Set(iterator.Key(), value, nil))
		}
	}
	if err = markPebbleCorruption(errors.Join(err, iterator.Close())); err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return next, errors.Join(err, batch.Close())
}
