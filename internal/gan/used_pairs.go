package gan

import (
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/teacher"
)

// countUsedPairs implements training.Model.CountUsedPairs.
func (c *Config) countUsedPairs(hasPrevious, hasParent bool) int {
	if c.isColor() {
		return teacher.CountUsedPairs(hasPrevious, hasParent)
	}
	return max(c.MaxPairCount, dataset.MinPairCount)
}
