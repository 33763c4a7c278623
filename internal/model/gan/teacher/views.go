package teacher

import (
	"context"
	"image"
	"math"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const (
	// minFigureInk is the faintest ink that belongs to a figure, relative to the darkest.
	minFigureInk = 0.1
	// minFigureRatio is the smallest area of a further view relative to the largest. Smaller figures are notes and swatches.
	minFigureRatio = 0.4
)

// SelectFirstViews returns color pairs in which a sketch with several views of its garment, such as front and back side by side,
// is replaced by the leftmost view at the garment's size. It also removes a page's printed border, and does not
// change pairs. hasLayout is that of Options.
func SelectFirstViews(ctx context.Context, pairs *dataset.Pairs, hasLayout bool) (*dataset.Pairs, error) {
	public, err := finder.LoadPublic()
	if err != nil {
		return nil, err
	}
	public = configureFinder(public, hasLayout)
	selected := *pairs
	selected.Sketches = slices.Clone(pairs.Sketches)
	return &selected, training.RunParallel(ctx, pairs.GetCount(), func(ctx context.Context, index int) error {
		sketch := plane.DecodeBytes(pairs.GetSketch(index), pairs.Size)[0]
		findMask := sync.OnceValue(func() plane.Plane { return public.FindMask(plane.DecodeBytes(pairs.GetPhoto(index), pairs.Size)) })
		for hasBorder := true; hasBorder; { // A border may have several lines.
			sketch, hasBorder = removePageBorder(sketch, findMask)
		}
		if figures := listFigures(sketch); len(figures) > 1 {
			sketch = selectFirstView(sketch, findMask(), figures)
		}
		copy(selected.GetSketch(index), plane.EncodeBytes(sketch))
		return training.Yield(ctx)
	})
}

// listFigures returns the bounding boxes of the large parts of picture that blank columns separate, from left to right.
func listFigures(picture plane.Plane) (figures []image.Rectangle) {
	threshold, maxArea := minFigureInk*slices.Max(picture.Values), 0
	for x := range picture.Width {
		var column image.Rectangle
		for y := range picture.Height {
			if picture.Values[y*picture.Width+x] > threshold {
				column = column.Union(image.Rect(x, y, x+1, y+1))
			}
		}
		if column.Empty() {
			continue
		}
		if len(figures) == 0 || figures[len(figures)-1].Max.X < x {
			figures = append(figures, column)
		}
		last := &figures[len(figures)-1]
		*last = last.Union(column)
		maxArea = max(maxArea, last.Dx()*last.Dy())
	}
	return slices.DeleteFunc(figures, func(figure image.Rectangle) bool {
		return float64(figure.Dx()*figure.Dy()) < minFigureRatio*float64(maxArea)
	})
}

func computeLogAspectRatio(figures ...image.Rectangle) float64 {
	var bounds image.Rectangle
	for _, figure := range figures {
		bounds = bounds.Union(figure)
	}
	return math.Log(float64(bounds.Dx()+1) / float64(bounds.Dy()+1))
}

// selectFirstView returns sketch itself if its figures together have the proportions of mask, as a pair of shoes has.
func selectFirstView(sketch, mask plane.Plane, figures []image.Rectangle) plane.Plane {
	expected := computeLogAspectRatio(listFigures(mask)...)
	if math.Abs(computeLogAspectRatio(figures...)-expected) <= math.Abs(computeLogAspectRatio(figures[0])-expected) {
		return sketch
	}
	view := plane.Generate(sketch.Width, sketch.Height, func(x, y int) float32 {
		return sketch.GetPixel(x, y) * plane.ConvertBool(image.Pt(x, y).In(figures[0].Inset(-1)))
	})
	region := registration.FindRegion(view)
	warp := registration.MatchMoments(region, mask.Resize(region.Width, region.Height))
	return warp.Apply(view)[0]
}
