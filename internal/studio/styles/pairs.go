package styles

import (
	"context"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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

// CheckImported scans the data set, and fails unless the style's current revision has all of its files.
func (l *Library) CheckImported(ctx context.Context, styleName string) error {
	l.requireNewScan()
	if err := l.waitForRequiredScan(ctx); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if target := l.styles[styleName]; target != nil && target.hasChanged() {
		return apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_DATA_UNUSABLE,
			"some of the style's files have not been imported yet; repeat this once they are, which waits while training is paused")
	}
	return nil
}

// FindPhotoPath returns the present path of a pair of the style's current revision, or "".
func (l *Library) FindPhotoPath(styleName string, id uint64) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if current := l.findRevision(styleName); current != nil {
		return current.entriesByID[id].Path
	}
	return ""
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

// GetLatestRevision returns the revision of the style's last import, or 0 if that had no pair or the style is absent. Unlike
// GetRevision, it stays while the next import is pending, as throughout a pause, and while there are too few pairs.
func (l *Library) GetLatestRevision(styleName string) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if target := l.styles[styleName]; target != nil && target.snapshot != nil && target.historyPairCount > 0 {
		return target.history.Changes[len(target.history.Changes)-1].Revision
	}
	return 0
}

// GetLastKnownRevision is GetLatestRevision for the comparison with a mix's revision. A style whose pairs are all gone has the
// revision of the empty set, and one in a data set that cannot be scanned keeps its last. It is 0 if no pair has been imported.
func (l *Library) GetLastKnownRevision(styleName string) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch target := l.styles[styleName]; {
	case target == nil || len(target.history.Changes) == 0:
		return 0
	case target.snapshot == nil && l.snapshot != nil:
		return computeRevision(nil)
	default:
		return target.history.Changes[len(target.history.Changes)-1].Revision
	}
}

// ReadSamplePairs is ReadSample without the entries, and also serves a style whose import is pending.
func (l *Library) ReadSamplePairs(ctx context.Context, styleName string, size, count int) (*dataset.Pairs, error) {
	var listed *dataset.Style
	if listing := l.getListing(); listing != nil && l.GetRevision(styleName) == 0 && l.GetLatestRevision(styleName) != 0 {
		listed = listing.FindStyle(styleName)
	}
	if listed == nil {
		pairs, _, err := l.ReadSample(ctx, styleName, size, count)
		return pairs, err
	}
	// The pairs with the lowest IDs are those that ReadSample selects.
	var preferredPaths []string
	pathsByID := l.listHistories()[styleName].listLatestPairs()
	for _, id := range slices.Sorted(maps.Keys(pathsByID)) {
		preferredPaths = append(preferredPaths, pathsByID[id][0])
	}
	if size == 0 {
		size = l.selectDefaultModel(l.measureImageSize(listed)).ImageSize
	}
	sample, options := listed.SelectSample(preferredPaths, count), l.buildLoadOptions(size, dataset.GetModelChannelCount(size), nil, "")
	index, err := sample.Import(ctx, options)
	if err != nil {
		return nil, err
	}
	// Only a whole import shows whether any other pair is skipped as swapped.
	imported := slices.DeleteFunc(index.Entries, func(entry dataset.Entry) bool { return pathsByID[entry.ID] == nil })
	pairs, _, err := sample.ReadPairs(ctx, imported, options)
	return pairs, err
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
