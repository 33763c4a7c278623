package styles

import (
	"context"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

// Page is a range of the pairs of one revision.
type Page struct {
	Revision uint64
	// TotalCount is the number of the revision's pairs.
	TotalCount int
	Pairs      *dataset.Pairs
}

func (l *Library) waitForRevision(ctx context.Context, styleName string) (current *revision, err error) {
	err = l.waitUntil(ctx, func() bool {
		current = l.findRevision(styleName)
		return current != nil
	})
	return current, err
}

// findRevision returns nil unless the style is usable. It requires the mutex.
func (l *Library) findRevision(styleName string) *revision {
	if target := l.styles[styleName]; target != nil && target.isUsable() {
		return target.revision
	}
	return nil
}

// WaitUntilUsable returns once the style's current files are imported and hold enough pairs.
func (l *Library) WaitUntilUsable(ctx context.Context, styleName string) error {
	_, err := l.waitForRevision(ctx, styleName)
	return err
}

// GetRevision returns the revision of the style's current pairs, or 0 if the style is not usable.
func (l *Library) GetRevision(styleName string) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current := l.findRevision(styleName); current != nil {
		return current.number
	}
	return 0
}

// ReadPage returns up to count pairs from firstIndex on, for an external trainer. It waits until the style is usable. The
// first call at an image size decodes the whole style, and fails unless every file can be read.
func (l *Library) ReadPage(ctx context.Context, styleName string, size, channelCount, firstIndex, count int) (*Page, error) {
	current, err := l.waitForRevision(ctx, styleName)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	index := current.indexesBySize[size]
	l.mutex.Unlock()
	page, options := &Page{Revision: current.number}, l.buildLoadOptions(size, channelCount, nil, "")
	err = l.config.RunInSlot(ctx, apiv1.TaskReadPairs, nil, func(ctx context.Context) (err error) {
		if index == nil {
			isKnown := map[uint64]bool{}
			for _, entry := range current.index.Entries {
				isKnown[entry.ID] = true
			}
			options.IsKnownPair = func(id uint64) bool { return isKnown[id] }
			if index, err = current.snapshot.Import(ctx, options); err != nil {
				return err
			}
			if index.ReadErrorCount != current.index.ReadErrorCount {
				return fmt.Errorf("%d files of the data set cannot be read now", index.ReadErrorCount)
			}
		}
		page.TotalCount = len(index.Entries)
		entries := index.Entries[min(firstIndex, page.TotalCount):min(firstIndex+count, page.TotalCount)]
		if page.Pairs, _, err = current.snapshot.ReadPairs(ctx, entries, options); err != nil {
			return err
		}
		return checkSketchCount(index.DistinctSketchCount)
	})
	if err != nil {
		l.RequestScan()
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current.indexesBySize[size] = index
	return page, nil
}

// ReadSample returns up to count pairs of a style, as a built-in model of the image size sees them, with their entries.
// A size of 0 selects the style's default model. It does not wait for an import or a slot.
func (l *Library) ReadSample(ctx context.Context, styleName string, size, count int) (*dataset.Pairs, []dataset.Entry, error) {
	l.mutex.Lock()
	current := l.findRevision(styleName)
	l.mutex.Unlock()
	if current == nil {
		return &dataset.Pairs{}, nil, nil
	}
	if size == 0 {
		size = l.findModel(current.defaultModel).ImageSize
	}
	options := l.buildLoadOptions(size, dataset.GetModelChannelCount(size), nil, "")
	return current.snapshot.ReadPairs(ctx, current.index.SelectEntries(count), options)
}
