package styles

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

const (
	// maxPageOrderCount is above the number of a style's concurrent readers.
	maxPageOrderCount = 32
	// orderBatchPairCount bounds the pixels that buildPageOrder holds: 64 MiB at the largest size.
	orderBatchPairCount = 64
)

// PageRequest selects up to Count pairs from FirstIndex on.
type PageRequest struct {
	Style string
	// Revision is that of the reader's previous page. It is continued if none of its pairs has been deleted.
	Revision           uint64
	Size, ChannelCount int
	FirstIndex, Count  int
}

// Page is a range of the pairs of one revision.
type Page struct {
	Revision uint64
	// TotalCount is the number of the revision's distinct pairs that are usable at the image size.
	TotalCount int
	Pairs      *dataset.Pairs
}

// pageOrder lists the pairs of a revision that are usable at one image size. It is immutable.
type pageOrder struct {
	revision uint64
	size     int
	// ids is sorted, so a rename or a copy of a file changes no page.
	ids []uint64
}

// ReadPage returns pairs for an external trainer. It waits for a pending import, but fails while the style's files have a problem,
// because the trainer also serves other styles. The first call for a revision and an
// image size reads the whole style, and fails unless every file can be read.
func (r *pairReader) ReadPage(ctx context.Context, request PageRequest) (*Page, error) {
	var current *revision
	var problem string
	_, err := r.waitForAllPairs(ctx, request.Style, func(latest *view) bool {
		current, problem = latest.findRevision(request.Style), latest.findDataProblem(latest.findStyle(request.Style))
		return (current != nil && latest.styles[request.Style].hasAllPairs()) || problem != ""
	})
	if err != nil {
		return nil, err
	} else if current == nil {
		return nil, fmt.Errorf("the data set cannot be read now: %s", problem)
	}
	order, page := r.findPageOrder(request, current), &Page{}
	options := r.buildLoadOptions(request.Size, nil, "")
	options.ChannelCount = request.ChannelCount
	err = r.config.RunInSlot(ctx, apiv1.TaskReadPairs, nil, func(ctx context.Context) (err error) {
		if order == nil {
			if order, err = current.buildPageOrder(ctx, options); err != nil {
				return err
			}
		}
		page.Revision, page.TotalCount = order.revision, len(order.ids)
		ids := order.ids[min(request.FirstIndex, page.TotalCount):min(request.FirstIndex+request.Count, page.TotalCount)]
		if page.Pairs, _, err = current.readPairsByID(ctx, ids, options); err == nil && page.Pairs.GetCount() < len(ids) {
			return fmt.Errorf("%d pairs of the data set cannot be read now", len(ids)-page.Pairs.GetCount())
		}
		return err
	})
	if err != nil {
		r.requestScan()
		return nil, err
	}
	r.pageMutex.Lock()
	defer r.pageMutex.Unlock()
	orders := slices.DeleteFunc(r.pageOrders[request.Style], func(other *pageOrder) bool { return other == order })
	r.pageOrders[request.Style] = append(orders[max(0, len(orders)+1-maxPageOrderCount):], order)
	return page, nil
}

// findPageOrder returns the order of request.Revision if current has all its pairs, and otherwise that of current, or nil.
func (r *pairReader) findPageOrder(request PageRequest, current *revision) *pageOrder {
	r.pageMutex.Lock()
	defer r.pageMutex.Unlock()
	for _, number := range []uint64{request.Revision, current.number} {
		for _, order := range r.pageOrders[request.Style] {
			if order.revision == number && order.size == request.Size && current.isIntact[number] {
				return order
			}
		}
	}
	return nil
}

func (r *revision) buildPageOrder(ctx context.Context, options pairfiles.LoadOptions) (*pageOrder, error) {
	order, distinctSketches := &pageOrder{revision: r.number, size: options.Size}, map[[sha256.Size]byte]bool{}
	isListed := map[[2]decoding.PixelDigest]bool{}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(r.entriesByID)), orderBatchPairCount) {
		pairs, entries, err := r.readPairsByID(ctx, ids, options)
		if err != nil {
			return nil, err
		}
		for index, entry := range entries {
			// A copy in another lossless format has its own ID. A retained or rendered pair has no digests.
			if digests := entry.PixelDigests; isListed[digests] && digests != ([2]decoding.PixelDigest{}) {
				continue
			}
			isListed[entry.PixelDigests] = true
			order.ids, distinctSketches[sha256.Sum256(pairs.GetSketch(index))] = append(order.ids, entry.ID), true
		}
	}
	return order, checkSketchCount(len(distinctSketches))
}

// readPairsByID omits the pairs that are unusable at options.Size.
func (r *revision) readPairsByID(
	ctx context.Context, ids []uint64, options pairfiles.LoadOptions,
) (*dataset.Pairs, []pairfiles.Entry, error) {
	entries := make([]pairfiles.Entry, len(ids))
	for index, id := range ids {
		entries[index] = r.entriesByID[id]
	}
	pairs, entries, err := r.snapshot.ReadPairs(ctx, entries, options)
	if err != nil {
		return nil, nil, fmt.Errorf("the data set cannot be read now: %w", err)
	}
	return pairs, entries, nil
}
