package styles

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
)

// DataSource is a DirectorySource or a RenderedSource.
type DataSource interface {
	// ScanStyles returns the current state of the pairs without decoding them.
	ScanStyles(ctx context.Context) (*Snapshot, error)
}

// Snapshot is one state of a DataSource.
type Snapshot struct {
	Styles map[string]StyleSnapshot
	// Problems lists the files that belong to no style.
	Problems []pairfiles.Problem
	// The remaining fields are zero unless the pairs are in a directory.
	listing     *pairfiles.Listing
	assignments map[string]assignment
	reports     []styleReport
	// unreadablePaths is that of listing.
	unreadablePaths map[string]pairfiles.Problem
	// membership is that of the decision log after the scan.
	membership *membership.State
	// isPartial is that of directoryScan. No view has such a snapshot.
	isPartial bool
	// awaitsComparison marks the styles of the records, before the first comparison of the directory has ended (copies.go).
	awaitsComparison bool
}

// summarizeStyles returns each style's fingerprint and the number of all pairs. s may be nil.
func (s *Snapshot) summarizeStyles() (fingerprints map[string]string, pairCount int) {
	if s == nil {
		return nil, 0
	}
	fingerprints = map[string]string{}
	for name, scanned := range s.Styles {
		fingerprints[name], pairCount = scanned.GetFingerprint(), pairCount+scanned.GetPairCount()+s.assignments[name].pendingPairCount
	}
	return fingerprints, pairCount
}

// StyleSnapshot is one style of a Snapshot. Its methods are those of pairfiles.Style.
type StyleSnapshot interface {
	GetPairCount() int
	GetFingerprint() string
	ContainsIndex(index *pairfiles.Index) bool
	SelectImageSize(sizes []int) int
	Import(ctx context.Context, options pairfiles.LoadOptions) (*pairfiles.Index, error)
	ReadPairs(ctx context.Context, entries []pairfiles.Entry, options pairfiles.LoadOptions) (*dataset.Pairs, []pairfiles.Entry, error)
}

// DirectorySource is the DataSource of the data directory at this path.
type DirectorySource string

// ScanStyles implements DataSource. It returns the pairs that the paths propose, of which a Library uses only the assigned ones.
func (d DirectorySource) ScanStyles(ctx context.Context) (*Snapshot, error) {
	listing, err := pairfiles.Scan(ctx, string(d))
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{Styles: map[string]StyleSnapshot{}, Problems: listing.Problems}
	for _, style := range listing.Styles {
		snapshot.Styles[style.Name] = style
	}
	return snapshot, nil
}

// RenderedSource is a DataSource whose pairs are computed and never change. The key is the style's name.
type RenderedSource map[string]*RenderedStyle

// ScanStyles implements DataSource.
func (r RenderedSource) ScanStyles(context.Context) (*Snapshot, error) {
	snapshot := &Snapshot{Styles: map[string]StyleSnapshot{}}
	for name, style := range r {
		snapshot.Styles[name] = style
	}
	return snapshot, nil
}

// RenderedStyle implements StyleSnapshot for a RenderedSource.
type RenderedStyle struct {
	// NativeSize selects the default model, as the size of a directory's files does. 0 selects the smallest model.
	NativeSize, PairCount int
	// RenderPairs returns the same PairCount pairs at any size. Its photos are converted to the required channel count.
	RenderPairs func(size int) *dataset.Pairs

	mutex sync.Mutex
	// latest is the latest result of RenderPairs. The mutex guards it.
	latest *dataset.Pairs
}

// GetPairCount implements StyleSnapshot.
func (r *RenderedStyle) GetPairCount() int { return r.PairCount }

// GetFingerprint implements StyleSnapshot.
func (r *RenderedStyle) GetFingerprint() string { return "rendered" }

// ContainsIndex implements StyleSnapshot.
func (r *RenderedStyle) ContainsIndex(*pairfiles.Index) bool { return true }

// SelectImageSize implements StyleSnapshot.
func (r *RenderedStyle) SelectImageSize(sizes []int) int {
	if slices.Contains(sizes, r.NativeSize) {
		return r.NativeSize
	}
	return slices.Min(sizes)
}

func (r *RenderedStyle) getPairs(size int) *dataset.Pairs {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.latest == nil || r.latest.Size != size {
		r.latest = r.RenderPairs(size)
	}
	return r.latest
}

// renderedPathFormat gives an entry's path from its index.
const renderedPathFormat = "photos/%d"

// Import implements StyleSnapshot.
func (r *RenderedStyle) Import(_ context.Context, options pairfiles.LoadOptions) (*pairfiles.Index, error) {
	pairs := r.getPairs(options.Size)
	index := &pairfiles.Index{DistinctSketchCount: pairs.CountDistinctSketches()}
	for position := range pairs.GetCount() {
		entry := pairfiles.Entry{ID: pairs.ComputeID(position), Path: fmt.Sprintf(renderedPathFormat, position)}
		index.Entries = append(index.Entries, entry)
	}
	return index, nil
}

// ReadPairs implements StyleSnapshot.
func (r *RenderedStyle) ReadPairs(
	_ context.Context, entries []pairfiles.Entry, options pairfiles.LoadOptions,
) (*dataset.Pairs, []pairfiles.Entry, error) {
	positions := make([]int, len(entries))
	for index, entry := range entries {
		if _, err := fmt.Sscanf(entry.Path, renderedPathFormat, &positions[index]); err != nil {
			return nil, nil, err
		}
	}
	return r.getPairs(options.Size).SelectPairs(positions).ConvertChannels(options.ChannelCount), entries, nil
}
