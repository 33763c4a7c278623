package fidelity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// listLatticeProfiles has only what compareTemplates reads.
func listLatticeProfiles(lineInk, crossingInk float32) (profiles []Profile) {
	const period = 6
	for range 8 {
		mask := plane.Generate(testSize, testSize, func(x, y int) float32 { return plane.ConvertBool(min(x, y) > 10 && max(x, y) < testSize-10) })
		sketch := plane.Generate(testSize, testSize, func(x, y int) float32 {
			isColumn, isRow := x%period == 0, y%period == 0
			return mask.GetPixel(x, y) * max(lineInk*plane.ConvertBool(isColumn || isRow), crossingInk*plane.ConvertBool(isColumn && isRow))
		})
		profiles = append(profiles, Profile{layered: newLayeredSketch(sketch, mask, mask)})
	}
	return profiles
}

func TestLatticeWithDarkerCrossingsLosesNoMark(t *testing.T) {
	t.Parallel()
	difference := templateScales[1].compareTemplates(listLatticeProfiles(0.22, 1), listLatticeProfiles(0.6, 0.6), 2)
	require.Less(t, difference.Loss, 0.4, "real hatches vary by seed, and need a margin")
}
