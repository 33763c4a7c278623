// Package outline finds the garment in a photo, as the signed distance of each pixel from its outline.
//
// The detector is a small residual network with embedded weights. They are trained on this package's random polygons
// and cameras, and on no studio's data and no garment of the test bed. All studios run the same detector, so that a
// region of a sketch means the same to each of them.
package outline

import (
	_ "embed"
	"encoding/binary"
	"math"

	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

const (
	// Size is the width and height in pixels of the detector's photos.
	Size = 16
	// MaxDistance bounds the magnitude of a distance, in pixels.
	MaxDistance = 4.5
)

// encodedWeights holds the network's parameters in order, as little-endian float32 values. The command
// `go run ./train weights.bin` trains them in about 10 minutes.
//
//go:embed weights.bin
var encodedWeights []byte

// Detector estimates distances from the outline. It is not safe for concurrent use.
type Detector struct{ network *network }

// NewDetector returns a detector with the embedded weights.
func NewDetector() *Detector {
	n, remaining := newNetwork(false), encodedWeights
	for _, parameter := range n.listParameters() {
		for i := range parameter.Values {
			parameter.Values[i], remaining = math.Float32frombits(binary.LittleEndian.Uint32(remaining)), remaining[4:]
		}
	}
	return &Detector{n}
}

// EstimateDistances returns each pixel's distance from the outline in pixels, negative on the garment. The next call
// overwrites the result.
func (d *Detector) EstimateDistances(photos *[nn.BatchSize][]uint8) nn.Plane {
	d.network.runForward(photos)
	distance := d.network.output[0]
	distance.SetClamped(distance, -MaxDistance, MaxDistance)
	return distance
}
