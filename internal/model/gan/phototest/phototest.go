// Package phototest draws simple color photos and sketches for the tests of the one-time training.
package phototest

import (
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// Shirt is a T shape. Its lengths are shares of the image's side.
type Shirt struct{ CenterX, CenterY, Width, Height float64 }

// SampleShirt returns a shirt of random position and proportions.
func SampleShirt(random *rand.Rand) Shirt {
	return Shirt{
		CenterX: 0.43 + 0.14*random.Float64(), CenterY: 0.43 + 0.14*random.Float64(),
		Width: 0.45 + 0.3*random.Float64(), Height: 0.45 + 0.3*random.Float64(),
	}
}

// DrawMask returns the shirt's mask.
func (s Shirt) DrawMask(size int) plane.Plane {
	return plane.Generate(size, size, func(column, row int) float32 {
		x, y := math.Abs(float64(column)/float64(size)-s.CenterX)/s.Width, (float64(row)/float64(size)-s.CenterY)/s.Height
		return plane.ConvertBool(math.Abs(y) < 0.5 && (x < 0.3 || x < 0.5 && y < -0.15))
	})
}

// DrawOutline returns a sketch whose line reaches penRadius pixels to each side of the outline.
func (s Shirt) DrawOutline(size int, penRadius float32) plane.Plane {
	mask := s.DrawMask(size)
	return mask.Dilate(penRadius).MultiplyValues(mask.Erode(penRadius).Invert())
}

// DrawPhoto returns the RGB planes of a blue shirt on brown floorboards.
func (s Shirt) DrawPhoto(size int) (photo []plane.Plane) {
	mask := s.DrawMask(size)
	for _, colors := range [][2]float32{{0.7, 0.1}, {0.5, 0.3}, {0.3, 0.7}} {
		photo = append(photo, plane.Generate(size, size, func(x, y int) float32 {
			if mask.GetPixel(x, y) > 0 {
				return colors[1]
			}
			return colors[0] * (1 - 0.3*plane.ConvertBool(x%12 == 5) + 0.05*float32(math.Sin(float64(x+y*y))))
		}))
	}
	return photo
}

// DrawPairs returns color pairs with outline sketches. If isFreehand, each sketch has other proportions than its photo.
func DrawPairs(seed uint64, pairCount, size int, penRadius float32, isFreehand bool) *dataset.Pairs {
	pairs, random := dataset.NewPairsWithChannels(pairCount, size, dataset.ColorChannelCount), rand.New(rand.NewPCG(seed, 0))
	for index := range pairCount {
		shirt := SampleShirt(random)
		copy(pairs.GetPhoto(index), plane.EncodeBytes(shirt.DrawPhoto(size)...))
		if isFreehand {
			shirt = SampleShirt(random)
		}
		copy(pairs.GetSketch(index), plane.EncodeBytes(shirt.DrawOutline(size, penRadius)))
	}
	return pairs
}
