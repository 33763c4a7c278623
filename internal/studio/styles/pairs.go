package styles

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

// pairReader hands out the pixels of the styles' pairs.
type pairReader struct {
	*state
	// pageMutex guards pageOrders, which holds by style the orders that ReadPage has used, the most recent last.
	pageMutex  sync.Mutex
	pageOrders map[string][]*pageOrder
}

// WaitUntilUsable returns once all of the style's pairs are imported, as an external trainer needs them, and are enough.
func (r *pairReader) WaitUntilUsable(ctx context.Context, styleName string) error {
	_, err := r.waitForAllPairs(ctx, styleName, func(current *view) bool {
		return current.findRevision(styleName) != nil && current.styles[styleName].hasAllPairs()
	})
	return err
}

// CheckImported scans the data set, and fails unless the style's current revision has all of its files. It waits for the
// import of the pairs that training does not read, for at most maxCompletionDelay.
func (r *pairReader) CheckImported(ctx context.Context, styleName string) error {
	const maxCompletionDelay = time.Minute
	if err := r.waitForScan(ctx, r.requireScan()); err != nil {
		return err
	}
	isComplete := func(current *view) bool {
		return current.findStyle(styleName).unsampledPairCount == 0 && !current.findStyle(styleName).hasChanged()
	}
	if r.getView().findStyle(styleName).unsampledPairCount > 0 {
		ctx, cancel := context.WithTimeout(ctx, maxCompletionDelay)
		defer cancel()
		_, _ = r.waitForAllPairs(ctx, styleName, isComplete) // The import continues after the timeout.
	}
	if isComplete(r.getView()) {
		return nil
	}
	return apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_DATA_UNUSABLE,
		"some of the style's files have not been imported yet; repeat this once they are, which waits while training is paused")
}

// FindPhotoPath returns the present path of a pair of the style's current revision, or "".
func (r *pairReader) FindPhotoPath(styleName string, id uint64) string {
	return cmp.Or(r.getView().findRevision(styleName), &revision{}).entriesByID[id].Path
}

// ReadSamplePairs is ReadSample without the entries, and also serves a style whose import is pending.
func (r *pairReader) ReadSamplePairs(ctx context.Context, styleName string, size, count int) (*dataset.Pairs, error) {
	target := r.getView().findStyle(styleName)
	if target.listed == nil || (target.isUsable() && target.isImported()) || target.historyPairCount == 0 {
		pairs, _, err := r.ReadSample(ctx, styleName, size, count)
		return pairs, err
	}
	// The pairs with the lowest content IDs are those that ReadSample selects.
	var preferredPaths []string
	pathsByID := target.history.listLatestPairs()
	for _, id := range slices.SortedFunc(maps.Keys(pathsByID), func(first, second uint64) int {
		return cmp.Or(cmp.Compare(target.pairIndex.contentIDsByID[first], target.pairIndex.contentIDsByID[second]), cmp.Compare(first, second))
	}) {
		preferredPaths = append(preferredPaths, pathsByID[id][0])
	}
	sample := target.listed.SelectSample(preferredPaths, count)
	options := r.buildLoadOptions(cmp.Or(size, r.config.selectDefaultModel(target.imageSize).ImageSize), nil, "")
	index, err := sample.Import(ctx, options)
	if err != nil {
		return nil, err
	}
	// Only a whole import shows whether any other pair is skipped as swapped.
	imported := slices.DeleteFunc(index.Entries, func(entry pairfiles.Entry) bool { return pathsByID[entry.ID] == nil })
	pairs, _, err := sample.ReadPairs(ctx, imported, options)
	return pairs, err
}

// ReadSample returns up to count pairs of a style, as a built-in model of the image size sees them, with their entries.
// A size of 0 selects the style's default model. It does not wait for an import or a slot.
func (r *pairReader) ReadSample(ctx context.Context, styleName string, size, count int) (*dataset.Pairs, []pairfiles.Entry, error) {
	sample, entries := &dataset.Pairs{}, []pairfiles.Entry(nil)
	err := r.VisitSample(ctx, styleName, size, count, max(count, 1), func(pairs *dataset.Pairs, read []pairfiles.Entry) { sample, entries = pairs, read })
	return sample, entries, err
}

// VisitSample is ReadSample in consecutive parts of at most partCount pairs, all of one revision.
func (r *pairReader) VisitSample(
	ctx context.Context, styleName string, size, count, partCount int, visit func(*dataset.Pairs, []pairfiles.Entry),
) error {
	current := r.getView().findRevision(styleName)
	if current == nil || current.getRecordedStyle() != nil {
		return nil
	}
	options := r.buildLoadOptions(cmp.Or(size, r.config.findModel(current.defaultModel).ImageSize), nil, "")
	for part := range slices.Chunk(current.index.SelectEntries(count), partCount) {
		pairs, entries, err := current.snapshot.ReadPairs(ctx, part, options)
		if err != nil {
			return err
		}
		visit(pairs, entries)
	}
	return nil
}
