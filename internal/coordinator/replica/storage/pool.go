package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxSpareCount covers the segments that two flushes release.
const maxSpareCount = 12

// segmentPool owns the segments that the log no longer needs. A pinned one holds values of a store. Any other is a
// spare, because a synced overwrite allocates no blocks and is up to twice as fast as an append.
type segmentPool struct {
	fs        vfs.FS
	directory string

	mutex sync.Mutex // guards the fields below
	// firstSequence is the oldest segment of the log. Each older one is in spares, is pinned, or no longer exists.
	firstSequence uint64
	// spares is in ascending order.
	spares    []uint64
	pinCounts map[uint64]int
	// Segments up to purgedSequence are deleted instead of reused.
	purgedSequence uint64
}

func newSegmentPool(fs vfs.FS, directory string, firstSequence uint64) (*segmentPool, error) {
	sequences, err := listNumberedFiles(fs, directory, segmentNameFormat)
	spares := slices.DeleteFunc(sequences, func(sequence uint64) bool { return sequence >= firstSequence })
	slices.Sort(spares)
	return &segmentPool{
		fs:            fs,
		directory:     directory,
		firstSequence: firstSequence,
		spares:        spares,
		pinCounts:     map[uint64]int{},
	}, err
}

func (p *segmentPool) getFirstSequence() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.firstSequence
}

// retireSegments takes over the segments before firstSequence.
func (p *segmentPool) retireSegments(firstSequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; p.firstSequence < firstSequence; p.firstSequence++ {
		if p.pinCounts[p.firstSequence] == 0 {
			p.spares = append(p.spares, p.firstSequence)
		}
	}
}

// takeSpare removes and returns a spare below sequenceLimit, or 0.
func (p *segmentPool) takeSpare(sequenceLimit uint64) (spare uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.spares) > 0 && p.spares[0] < sequenceLimit && p.spares[0] > p.purgedSequence {
		spare, p.spares = p.spares[0], p.spares[1:]
	}
	return spare
}

func (p *segmentPool) hasExcessSegments() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.countExcessLocked() > 0
}

func (p *segmentPool) countExcessLocked() int {
	purgedCount, _ := slices.BinarySearch(p.spares, p.purgedSequence+1)
	return max(purgedCount, len(p.spares)-maxSpareCount)
}

func (p *segmentPool) purgeSegments(lastSequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.purgedSequence = lastSequence
}

func (p *segmentPool) isPurged(sequence uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return sequence <= p.purgedSequence
}

// removeExcessSegments deletes the purged spares, and the oldest ones beyond maxSpareCount.
func (p *segmentPool) removeExcessSegments() (err error) {
	p.mutex.Lock()
	excessCount := p.countExcessLocked()
	excess := p.spares[:excessCount]
	p.spares = p.spares[excessCount:]
	p.mutex.Unlock()
	for _, sequence := range excess {
		err = errors.Join(err, p.fs.Remove(getSegmentPath(p.fs, p.directory, sequence)))
	}
	return err
}

var errSegmentRemoved = errors.New("the log segment no longer exists")

// pinnedSegment is an open segment that is neither deleted nor overwritten until releasePin.
type pinnedSegment struct {
	vfs.File
	pool     *segmentPool
	sequence uint64
}

func (p *segmentPool) pinSegment(sequence uint64) (*pinnedSegment, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	path := getSegmentPath(p.fs, p.directory, sequence)
	spareIndex, isSpare := slices.BinarySearch(p.spares, sequence)
	if sequence < p.firstSequence && !isSpare && p.pinCounts[sequence] == 0 {
		return nil, fmt.Errorf("%s: %w", path, errSegmentRemoved)
	}
	file, err := p.fs.Open(path)
	if err != nil {
		return nil, err
	}
	if isSpare {
		p.spares = slices.Delete(p.spares, spareIndex, spareIndex+1)
	}
	p.pinCounts[sequence]++
	return &pinnedSegment{File: file, pool: p, sequence: sequence}, nil
}

func (s *pinnedSegment) releasePin() {
	_ = s.Close() // The file was only read.
	p := s.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pinCounts[s.sequence]--; p.pinCounts[s.sequence] > 0 {
		return
	}
	delete(p.pinCounts, s.sequence)
	if s.sequence < p.firstSequence {
		index, _ := slices.BinarySearch(p.spares, s.sequence)
		p.spares = slices.Insert(p.spares, index, s.sequence)
	}
}
