package gan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// A requester of release 2f407166 calls SamplePlanes for every spectrum, and its generator adds the planes.
func TestKnownBugOldRequesterDrawsChecks(t *testing.T) {
	const size = 48
	planes, sum := nn.NewParameter("planes", nn.NewShape(3, size, size, 1)), plane.New(size, size)
	patternDrawer(drawChecks).measureSpectrum(size).SamplePlanes(planes, rand.New(rand.NewPCG(1, 1)))
	for values := range slices.Chunk(planes.Values, size*size) {
		nn.AddScaledValues(sum.Values, values, 1)
	}
	var violation error
	if share := matchPeriods(plane.Generate(size, size, func(x, y int) float32 { return drawChecks(x, y) - 0.275 }), sum); share < 0.95 {
		violation = fmt.Errorf("the planes explain %.2f of the checks' variance, expected at least 0.95", share)
	}
	knownbug.ExpectFailure(t, "old-checks", violation)
}

func TestKnownBugCrossHatchWithOneFaintDirectionIsMarked(t *testing.T) {
	const faintShare = 0.6
	config, _ := GetConfig("sketch16-v3")
	createCrossHatch := func(columnShare float32) patternDrawer {
		return func(x, y int) float32 { return 0.42 * (float32(y%2) + columnShare*float32(x%2)) }
	}
	size, faint := config.PlaneSize, createCrossHatch(faintShare)
	meter, shape := network.NewSpectrumMeter(size), nn.NewShape(1, size, size, 1)
	for seed := range uint64(32) {
		meter.AddSketches(nn.NewConstant(shape, faint.drawPlane(size, 2*seed).Values), nn.NewConstant(shape, faint.drawPlane(size, 2*seed+1).Values), 1)
	}
	var violation error
	if loss := meter.MeasurePatternLoss(createCrossHatch(1).measureSpectrum(size).ComputeVariances()); loss <= maxPatternLoss {
		violation = fmt.Errorf("a direction with %g of its amplitude has a loss of %.2f, expected over %g", faintShare, loss, maxPatternLoss)
	}
	knownbug.ExpectFailure(t, "faint-direction", violation)
}
