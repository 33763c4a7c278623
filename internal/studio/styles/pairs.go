package styles

import (
	"context"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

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
