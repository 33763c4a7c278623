package finder

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestOnlyADoubtfulOutlineIsDescribed(t *testing.T) {
	t.Parallel()
	describe := func(photo ...plane.Plane) string { return loadPublic(t).DescribeDoubt(plane.EncodeBytes(photo...)) }
	require.Empty(t, describe(phototest.WornShirt.DrawPhoto(Size)...))
	require.Contains(t, describe(plane.DecodeBytes(phototest.DrawWornShirt(Size).Pix, Size)[:3]...), "a person")
	mask := phototest.WornShirt.DrawMask(Size)
	faint := plane.Generate(Size, Size, func(x, y int) float32 {
		return 0.5 + 0.01*mask.GetPixel(x, y) + 0.05*float32(math.Sin(float64(x)/5+float64(y*y)/300))
	})
	require.Contains(t, describe(faint, faint, faint), "hard to tell")
}
