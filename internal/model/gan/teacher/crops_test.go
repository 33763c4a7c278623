package teacher

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
)

func TestOnlyThePriorityShareOfTheCropsFollowsTheErrors(t *testing.T) {
	const cropCount = 2000
	r, err := newRun(phototest.DrawPairs(1, 1, 128, 1, false), Options{HasLayout: true})
	require.NoError(t, err)
	require.NoError(t, r.preparePairs(t.Context()))
	random := rand.New(rand.NewPCG(1, 1))
	markedCell := r.sampleCrop(0, cropSize, random).cell
	for cell := range r.cropErrors {
		r.cropErrors.AddError(cell, 0.001)
	}
	r.cropErrors.AddError(markedCell, 1)
	countMarkedCrops := func(priorityShare float32) (count int) {
		for range cropCount {
			if r.selectCrop(cropSize, priorityShare, random).cell == markedCell {
				count++
			}
		}
		return count
	}
	uniformCount, priorityCount := countMarkedCrops(0), countMarkedCrops(1)
	require.Greater(t, priorityCount, 4*uniformCount)
	require.InEpsilon(t, (uniformCount+priorityCount)/2, countMarkedCrops(0.5), 0.2)
}
