package fidelity

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const testSize = 128

// style changes the sketch of a shirt's outline.
type style func(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane

// profileShirts draws the same shirts for each seed, which selects the random marks.
func profileShirts(seed uint64, drawSketch style) (profiles []Profile) {
	shirts, random := rand.New(rand.NewPCG(0, 0)), rand.New(rand.NewPCG(seed, 0))
	for range 24 {
		shirt := phototest.SampleShirt(shirts)
		profiles = append(profiles, ComputeProfile(drawSketch(shirt, shirt.DrawOutline(testSize, 1), random), shirt.DrawMask(testSize)))
	}
	return profiles
}

// newLogoStyle draws a small mark at a fraction of the shirt's height from its center, plus a random one of up to jitter.
func newLogoStyle(ink float32, offset, jitter float64) style {
	return func(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane {
		shirt.CenterY += shirt.Height * (offset + jitter*random.Float64())
		shirt.Width, shirt.Height = 0.07, 0.07
		return outline.CombineValues(shirt.DrawMask(testSize), func(line, logo float32) float32 { return max(line, ink*logo) })
	}
}

func drawDashes(_ phototest.Shirt, outline plane.Plane, _ *rand.Rand) plane.Plane {
	return plane.Generate(testSize, testSize, func(x, y int) float32 { return outline.GetPixel(x, y) * plane.ConvertBool((x+y)%10 < 7) })
}

// newCheckStyle fills every second square, or random ones.
func newCheckStyle(isRegular bool) style {
	return func(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane {
		const side = 9
		mask, squares := shirt.DrawMask(testSize), plane.Generate(testSize, testSize, func(x, y int) float32 {
			return plane.ConvertBool((x+y)%2 == 0 != (!isRegular && random.IntN(4) == 0))
		})
		return plane.Generate(testSize, testSize, func(x, y int) float32 {
			return max(outline.GetPixel(x, y), 0.5*mask.GetPixel(x, y)*squares.GetPixel(x/side, y/side))
		})
	}
}

// newPrintStyle covers the shirt with gray specks, and draws a short zipper at a random position among them.
func newPrintStyle(zipperInk float32) style {
	return func(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane {
		mask, density := shirt.DrawMask(testSize), random.Float64()/2
		zipper := phototest.Shirt{
			CenterX: shirt.CenterX + 0.16*(random.Float64()-0.5), CenterY: shirt.CenterY + 0.3*(random.Float64()-0.5), Width: 0.08, Height: 0.1,
		}.DrawMask(testSize)
		return plane.Generate(testSize, testSize, func(x, y int) float32 {
			speck := 0.4 * mask.GetPixel(x, y) * plane.ConvertBool(random.Float64() < density)
			return max(outline.GetPixel(x, y), speck, zipperInk*zipper.GetPixel(x, y)*plane.ConvertBool((x+y)%4 < 2))
		})
	}
}

// newSpeckStyle draws dark specks, and a dense print of them on every sixth shirt on average.
func newSpeckStyle(density float64) style {
	return func(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane {
		mask, printDensity := shirt.DrawMask(testSize).Erode(4), 0.1*float64(plane.ConvertBool(shirt.Width < 0.5))
		return outline.CombineValues(mask, func(line, share float32) float32 {
			return max(line, share*plane.ConvertBool(random.Float64() < density+printDensity))
		})
	}
}

// drawRoundedOutline rounds the corners, as a partner's generator does.
func drawRoundedOutline(shirt phototest.Shirt, _ plane.Plane, _ *rand.Rand) plane.Plane {
	return traceMask(shirt.DrawMask(testSize).Blur(1.5))
}

func drawExactOutline(shirt phototest.Shirt, _ plane.Plane, _ *rand.Rand) plane.Plane {
	return traceMask(shirt.DrawMask(testSize))
}

func traceMask(mask plane.Plane) plane.Plane {
	return mask.SelectAbove(0.5).Blur(0.7).MapValues(func(value float32) float32 { return 3 * value * (1 - value) })
}

// newSeamStyle draws gray lines of varying density, and mark on top of them.
func newSeamStyle(mark style) style {
	return func(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane {
		mask, period := shirt.DrawMask(testSize), 3+int(1000*shirt.Width)%9
		marked := mark(shirt, outline, random)
		return plane.Generate(testSize, testSize, func(x, y int) float32 {
			return max(marked.GetPixel(x, y), 0.5*mask.GetPixel(x, y)*plane.ConvertBool(x%period == 0 || y%(period+2) == 0))
		})
	}
}

// drawRandomBlots darkens the maxima of a smooth random field.
func drawRandomBlots(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane {
	field := plane.Generate(testSize/8, testSize/8, func(int, int) float32 { return random.Float32() }).Resize(testSize, testSize)
	blots := field.SelectAbove(0.8).MultiplyValues(shirt.DrawMask(testSize))
	return outline.CombineValues(blots, func(line, share float32) float32 { return max(line, share) })
}

func drawTopstitching(shirt phototest.Shirt, outline plane.Plane, _ *rand.Rand) plane.Plane {
	mask := shirt.DrawMask(testSize)
	stitches := mask.Erode(3).MultiplyValues(mask.Erode(4).Invert())
	return plane.Generate(testSize, testSize, func(x, y int) float32 {
		return max(outline.GetPixel(x, y), 0.5*stitches.GetPixel(x, y)*plane.ConvertBool((x+y)%5 < 3))
	})
}

// newCurvedSeamStyle draws dense curves that the shirt determines, and gray patches of blotInk under them.
func newCurvedSeamStyle(blotInk float32) style {
	return func(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane {
		sampleField := func(size int, random *rand.Rand) plane.Plane {
			return plane.Generate(size, size, func(int, int) float32 { return random.Float32() }).Resize(testSize, testSize)
		}
		seams := sampleField(testSize/4, rand.New(rand.NewPCG(math.Float64bits(shirt.Width), 0)))
		blots, mask := sampleField(testSize/16, random).SelectAbove(0.85), shirt.DrawMask(testSize)
		return plane.Generate(testSize, testSize, func(x, y int) float32 {
			seam := 0.8 * plane.ConvertBool(math.Abs(float64(seams.GetPixel(x, y))-0.5) < 0.05)
			return max(outline.GetPixel(x, y), mask.GetPixel(x, y)*max(seam, blotInk*blots.GetPixel(x, y)))
		})
	}
}

// drawCrossesAmongSeams adds two small crosses at random positions to newCurvedSeamStyle.
func drawCrossesAmongSeams(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane {
	const radius = 4
	sketch := newCurvedSeamStyle(0)(shirt, outline, random)
	for range 2 {
		centerX, centerY := testSize*(shirt.CenterX+0.3*shirt.Width*(random.Float64()-0.5)), testSize*(shirt.CenterY+0.6*shirt.Height*(random.Float64()-0.5))
		sketch = plane.Generate(testSize, testSize, func(x, y int) float32 {
			offsetX, offsetY := math.Abs(float64(x-int(centerX))), math.Abs(float64(y-int(centerY)))
			if max(offsetX, offsetY) > radius {
				return sketch.GetPixel(x, y)
			}
			return 0.8 * plane.ConvertBool(offsetX == offsetY)
		})
	}
	return sketch
}

func TestLostMarksWithoutARepeatedShapeAreVisible(t *testing.T) {
	for name, styles := range map[string][2]style{
		"topstitching": {newSeamStyle(newLogoStyle(0, 0, 0)), newSeamStyle(drawTopstitching)},
		"gray blots":   {newCurvedSeamStyle(0), newCurvedSeamStyle(0.3)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var violation error
			if difference := mustCompareProfiles(t, profileShirts(1, styles[0]), profileShirts(2, styles[1])); !difference.IsVisible() {
				violation = fmt.Errorf("the loss is %.2f, expected more than 1", difference.Loss)
			}
			knownbug.ExpectFailure(t, "K4", violation)
		})
	}
}

func drawNothing(phototest.Shirt, plane.Plane, *rand.Rand) plane.Plane {
	return plane.New(testSize, testSize)
}

func TestOnlyASystematicDifferenceExceedsTheLimit(t *testing.T) {
	plain, chestLogo := newLogoStyle(0, 0, 0), newLogoStyle(1, -0.3, 0)
	for name, test := range map[string]struct {
		generated, real style
		expected        string
	}{
		"same style":    {chestLogo, chestLogo, ""},
		"shifted mark":  {newLogoStyle(1, -0.27, 0), chestLogo, ""},
		"random marks":  {newLogoStyle(1, -0.3, 0.6), newLogoStyle(1, -0.3, 0.6), ""},
		"round corners": {drawRoundedOutline, drawExactOutline, ""},
		"both blank":    {drawNothing, drawNothing, ""},
		"lost mark":     {plain, chestLogo, "too little"},
		"moved mark":    {newLogoStyle(0.8, 0.3, 0), chestLogo, "inside the garment"},
		"invented mark": {chestLogo, plain, "too much"},
		"lost dashes":   {plain, drawDashes, "on the outline"},
		"same checks":   {newCheckStyle(true), newCheckStyle(true), ""},
		"lost order":    {newCheckStyle(false), newCheckStyle(true), "too little regular pattern"},
		"same zipper":   {newPrintStyle(1), newPrintStyle(1), ""},
		"lost zipper":   {newPrintStyle(0), newPrintStyle(0.8), "too little of a mark"},
		"same specks":   {newSpeckStyle(0.002), newSpeckStyle(0.002), ""},
		"lost specks":   {newSpeckStyle(0), newSpeckStyle(0.002), "too little"},
		"same blots":    {newSeamStyle(drawRandomBlots), newSeamStyle(drawRandomBlots), ""},
		"lost blots":    {newSeamStyle(plain), newSeamStyle(drawRandomBlots), "too little bold ink"},
		"same crosses":  {drawCrossesAmongSeams, drawCrossesAmongSeams, ""},
		"lost crosses":  {newCurvedSeamStyle(0), drawCrossesAmongSeams, "too little of a mark"},
		"blank paper":   {drawNothing, plain, "too little"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			difference := mustCompareProfiles(t, profileShirts(1, test.generated), profileShirts(2, test.real))
			require.Equal(t, test.expected != "", difference.IsVisible(), difference)
			require.Contains(t, difference.Description, test.expected)
		})
	}
}

// profileSlitShirts draws filled shirts with a slit at the hem. A positive roundingSigma rounds its tip, as a generator does.
func profileSlitShirts(roundingSigma float64) (profiles []Profile) {
	const size = 2 * testSize
	random := rand.New(rand.NewPCG(0, 0))
	for range 24 {
		shirt := phototest.SampleShirt(random)
		whole := shirt.DrawMask(size)
		mask := plane.Generate(size, size, func(x, y int) float32 {
			depth := float64(y) - size*(shirt.CenterY+0.3*shirt.Height)
			return whole.GetPixel(x, y) * plane.ConvertBool(math.Abs(float64(x)-size*shirt.CenterX) > depth/2)
		})
		filled := mask.Blur(0.5 + roundingSigma).SelectAbove(0.5)
		profiles = append(profiles, ComputeProfile(filled.Blur(0.5), mask))
	}
	return profiles
}

func TestRoundedTipOfASlitIsNoLostMark(t *testing.T) {
	t.Parallel()
	difference := mustCompareProfiles(t, profileSlitShirts(1.5), profileSlitShirts(0))
	require.False(t, difference.IsVisible(), difference)
}

func mustCompareProfiles(t *testing.T, generated, reals []Profile) Difference {
	difference, err := CompareProfiles(t.Context(), generated, reals)
	require.NoError(t, err)
	return difference
}
