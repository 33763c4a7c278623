package styles

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ClassifySources is CheckSourcesOnDisk for the latest scan, without any wait. Neither result is set while a scan or an import has yet to
// show which pairs exist.
func (g *uploadGuard) ClassifySources(styleName string, sources []*apiv1.PairSource) (isValid, isInvalid bool) {
	result := g.getView().validateUpload(styleName, sources)
	return result == sourcesValid, result == sourcesInvalid
}

// RequireBase starts the one-time training of a model if the style has no valid base, and gives it and its updates precedence until
// ctx ends.
func (p *preparer) RequireBase(ctx context.Context, modelName, styleName string) {
	_, _ = p.waitForWork(ctx, baseKey{modelName, styleName}, func(*view) bool { return false })
}
