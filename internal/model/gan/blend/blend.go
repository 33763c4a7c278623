// Package blend combines the sketches that several styles drew of one photo into one sketch. It needs no training. A plain
// weighted mean would be a double exposure: a thin and a thick pen would give a black line with gray edges.
package blend

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// Layer is one style's sketch, with ink from 0 to 1. The weights of a blend's layers are positive and sum to 1.
type Layer struct {
	Ink    plane.Plane
	Weight float32
}

// CrossFade returns the weighted mean of layers.
func CrossFade(layers []Layer) plane.Plane {
	mean := plane.New(layers[0].Ink.Width, layers[0].Ink.Height)
	for _, layer := range layers {
		nn.AddScaledValues(mean.Values, layer.Ink.Values, layer.Weight)
	}
	return mean
}

func wrapPlane(tape *nn.Tape, image plane.Plane) *nn.Tensor {
	return tape.WrapValues(nn.NewShape(1, image.Height, image.Width, 1), image.Values)
}
