package fidelity

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

const testSize = 128

// style changes the sketch of a shirt's outline.
type style func(shirt phototest.Shirt, outline plane.Plane, random *rand.Rand) plane.Plane

// profileShirts draws other shirts for each seed, as freehand sketches would show them.
func profileShirts(seed uint64, drawSketch style) (profiles []Profile) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 24 {
		shirt := phototest.SampleShirt(random)
		profiles = append(profiles, ComputeProfile(drawSketch(shirt, shirt.DrawOutline(testSize, 1), random)))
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
		"both blank":    {drawNothing, drawNothing, ""},
		"lost mark":     {plain, chestLogo, "too little"},
		"moved mark":    {newLogoStyle(0.8, 0.3, 0), chestLogo, "too little ink inside the garment, at the top"},
		"invented mark": {chestLogo, plain, "too much"},
		"lost dashes":   {plain, drawDashes, "too little dotting or dashing on the outline"},
		"blank paper":   {drawNothing, plain, "too little"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			difference := CompareProfiles(profileShirts(1, test.generated), profileShirts(2, test.real))
			require.Equal(t, test.expected != "", difference.Loss > MaxLoss, difference)
			require.Contains(t, difference.Description, test.expected)
		})
	}
}
