// Package simdata gives an agent something to train on without a data directory: rendered pairs, or load models whose deltas
// are random.
package simdata

import (
	"errors"
	"fmt"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const (
	// DrawnDataSyntax is the argument of ParseDrawnData.
	DrawnDataSyntax = "SEED:STUDIO_INDEX:PAIR_COUNT[:SIZE[:STYLE,...]]"
	// StyleIndexStride separates the indexes of synthetic.NewStudio from which one studio's styles are rendered.
	StyleIndexStride = 10_000

	maxPairCount = 10_000_000
)

// NewDrawnSource returns a studio's default style.
func NewDrawnSource(seed uint64, studioIndex, pairCount int) styles.RenderedSource {
	return styles.RenderedSource{pairfiles.DefaultStyle: newDrawnStyle(seed, studioIndex, pairCount, 0)}
}

func newDrawnStyle(seed uint64, styleIndex, pairCount, nativeSize int) *styles.RenderedStyle {
	return &styles.RenderedStyle{NativeSize: nativeSize, PairCount: pairCount, RenderPairs: func(size int) *dataset.Pairs {
		return synthetic.NewStudio(seed, styleIndex).RenderPairs(pairCount, size)
	}}
}

// ParseDrawnData divides the pairs evenly among the default style and the named ones, but gives each enough to be shared.
func ParseDrawnData(text string) (styles.RenderedSource, error) {
	fields := strings.SplitN(text, ":", 5)
	names := []string{pairfiles.DefaultStyle}
	if len(fields) == 5 {
		fields, names = fields[:4], append(names, strings.Split(fields[4], ",")...)
	} else if len(fields) == 3 {
		fields = append(fields, "0")
	}
	var seed uint64
	var studioIndex, pairCount, nativeSize int
	_, err := fmt.Sscanf(strings.Join(fields, ":")+"\n", "%d:%d:%d:%d\n", &seed, &studioIndex, &pairCount, &nativeSize)
	for _, name := range names[1:] {
		err = errors.Join(err, apiv1.CheckStyleName(name))
	}
	if err != nil || min(studioIndex, pairCount, nativeSize) < 0 || pairCount > maxPairCount {
		return nil, fmt.Errorf(
			"--drawn-data is %q, expected %s such as 7:0:2000, with at most %d pairs",
			text,
			DrawnDataSyntax,
			maxPairCount,
		)
	}
	if len(names) > 1 {
		pairCount = max(pairCount/len(names), dataset.MinPairCount)
	}
	source := styles.RenderedSource{}
	for i, name := range names {
		source[name] = newDrawnStyle(seed, studioIndex+StyleIndexStride*i, pairCount, nativeSize)
	}
	return source, nil
}
