// Package finder finds the garment in a color photo, so that no generator or discriminator sees a backdrop. Every studio uses
// the public finder, so no sketch can change what counts as a garment.
//
// An encoded finder is a version byte, then for each tensor a little-endian float32 step and one int8 level per weight.
package finder

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

const (
	// Size is the resolution at which the network runs. Other photos are resized.
	Size = 128

	featureCount  = 6
	formatVersion = 1
	// minAreaShare is the share of the photo below which the network is taken to have missed the garment.
	minAreaShare = 0.01
	// minComponentRatio is the smallest area of a second garment, such as the other shoe, relative to the largest.
	minComponentRatio = 0.2
	// maxHoleShare is the share of the photo up to which a hole in the mask is a print in the backdrop's color.
	maxHoleShare = 0.06
)

// publicWeights is the output of "sketchmix freehand train-finder" on Alexey Grigorev's clothing-dataset-small (CC0).
//
//go:embed public.bin
var publicWeights []byte

// Finder is immutable and safe for concurrent use.
type Finder struct {
	network          *unet.Network
	searchesPictures bool
}

func newNetwork() *unet.Network {
	return unet.New("finder", featureCount*unet.BlockSize*unet.BlockSize, 16, 32, 32, 48, 48)
}

// New returns a finder of zeros, for a caller that fills its parameters before using it.
func New() *Finder { return &Finder{network: newNetwork()} }

// LoadPublic returns the finder that was trained on public photos alone.
func LoadPublic() (*Finder, error) { return Decode(publicWeights) }

// IsPublic reports whether f has the weights of LoadPublic. Release 178d49d could store a finder that it had trained on sketches.
func (f *Finder) IsPublic() bool { return bytes.Equal(f.Encode(), publicWeights) }

// computeFeatures returns the network's input for an RGB photo of Size pixels: colors relative to those under the mask border.
// It also returns each pixel's distance from the border's colors, where 1 is Otsu's threshold.
func computeFeatures(photo []plane.Plane, border plane.Plane) (features []float32, contrasts plane.Plane) {
	offsets, contrasts := CompareWithBackdrop(photo, border)
	threshold, luminance := max(contrasts.ComputeOtsuThreshold(), 0.5), plane.ComputeLuminance(photo)
	compressValue := func(value, knee float32) float32 { return 2 * value / (knee + float32(math.Abs(float64(value)))) }
	features = make([]float32, 0, featureCount*Size*Size)
	for index, distance := range contrasts.Values {
		contrasts.Values[index] /= threshold
		features = append(features, compressValue(offsets[0].Values[index], 20), compressValue(offsets[1].Values[index], 10),
			compressValue(offsets[2].Values[index], 10), 3*luminance.Values[index]-1.5,
			compressValue(contrasts.Values[index]-1, 1), 1.5*compressValue(distance, 3)-1.5)
	}
	return features, contrasts
}

func resizePhoto(photo []plane.Plane) []plane.Plane {
	return plane.MapChannels(photo, func(channel plane.Plane) plane.Plane { return channel.Resize(Size, Size) })
}

// computeLogits returns values that are positive on the garment. Its arguments are those of computeFeatures.
func (f *Finder) computeLogits(photo []plane.Plane, border plane.Plane) plane.Plane {
	features, contrasts := computeFeatures(photo, border)
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	blocks := tape.MoveSpaceToDepth(tape.WrapValues(nn.NewShape(1, Size, Size, featureCount), features), unet.BlockSize)
	logits := plane.Plane{Width: Size, Height: Size, Values: f.network.Apply(tape, blocks, nil).Values}
	if logits.SelectAbove(0).ComputeMean() < minAreaShare {
		logits = contrasts.MapValues(func(contrast float32) float32 { return contrast - 1 })
	}
	return logits.Blur(0.7)
}

// locateGarment is computeLogits with the border of the picture inside a margin, or else with that of the photo.
func (f *Finder) locateGarment(photo []plane.Plane) plane.Plane {
	if picture, isFound := findPicture(photo); isFound {
		padded, border := replaceMargin(photo, picture)
		if logits := f.computeLogits(padded, border); isGarmentOfPicture(logits, border, picture) {
			return logits
		}
	}
	return f.computeLogits(photo, selectBorder(photo))
}

// FindLogits returns a value for each pixel of a square RGB photo, which is positive on the garment.
func (f *Finder) FindLogits(photo []plane.Plane) plane.Plane {
	logits, _ := f.findReducedLogits(photo, resizePhoto(photo))
	return logits.Resize(photo[0].Width, photo[0].Height)
}

// findReducedLogits is FindLogits at Size pixels. searchPicture documents its arguments and results.
func (f *Finder) findReducedLogits(photo, reduced []plane.Plane) (logits plane.Plane, mayBeMotif bool) {
	logits = f.locateGarment(reduced)
	if f.searchesPictures {
		if found, isFound, mayBeMotif := f.searchPicture(photo, reduced, logits); isFound {
			return found, mayBeMotif
		}
	}
	return logits, false
}

// FindMask returns the share of each pixel of a square RGB photo that the garment covers.
func (f *Finder) FindMask(photo []plane.Plane) plane.Plane {
	logits := f.FindLogits(photo)
	return ComputeCoverage(logits, RemoveFragments(logits.SelectAbove(0)))
}

// RemoveFragments returns mask without its small components and holes.
func RemoveFragments(mask plane.Plane) plane.Plane {
	return mask.KeepLargeComponents(minComponentRatio).FillHoles(int(maxHoleShare * float64(len(mask.Values))))
}

// ComputeCoverage returns the square mask with fractions along its outline, where logits cross 0. It overwrites logits.
func ComputeCoverage(logits, mask plane.Plane) plane.Plane {
	size := mask.Width
	// The logit divided by its slope is the distance to the outline, which gives an edge one pixel wide at any confidence.
	for index, slope := range plane.ComputeEdges(logits).Values {
		x, y := index%size, index/size
		logits.Values[index] = plane.Clamp(0.5+logits.Values[index]/(slope+1e-6), 0, 1)
		if slopeX, slopeY := mask.ComputeGradient(x, y); slopeX == 0 && slopeY == 0 {
			logits.Values[index] = mask.Values[index]
		}
	}
	return logits
}

// ListParameters returns views of all weights.
func (f *Finder) ListParameters() nn.Parameters { return f.network.Parameters }

// Encode returns the bytes that Decode reads.
func (f *Finder) Encode() []byte {
	encoded := []byte{formatVersion}
	for _, parameter := range f.network.Parameters {
		step := max(slices.Max(parameter.Values), -slices.Min(parameter.Values), 1e-9) / math.MaxInt8
		// With a short mantissa every multiple of step is exact, so a decoded finder encodes to the same bytes.
		step = math.Float32frombits(math.Float32bits(step) &^ 0xff)
		encoded = binary.LittleEndian.AppendUint32(encoded, math.Float32bits(step))
		for _, value := range parameter.Values {
			encoded = append(encoded, byte(int8(math.Round(float64(value/step)))))
		}
	}
	return encoded
}

// Decode reads the result of Encode.
func Decode(encoded []byte) (*Finder, error) {
	const maxStep = 1e3
	network := newNetwork()
	expectedLength := 1 + 4*len(network.Parameters) + network.Parameters.CountValues()
	if len(encoded) != expectedLength || encoded[0] != formatVersion {
		return nil, fmt.Errorf("garment finder has %d bytes; expected %d bytes of version %d",
			len(encoded), expectedLength, formatVersion)
	}
	remaining := encoded[1:]
	for _, parameter := range network.Parameters {
		step := math.Float32frombits(binary.LittleEndian.Uint32(remaining))
		if !(step > 0 && step < maxStep) {
			return nil, fmt.Errorf("tensor %s has the quantization step %g; expected (0, %g)", parameter.Name, step, maxStep)
		}
		for index := range parameter.Values {
			parameter.Values[index] = step * float32(int8(remaining[4+index]))
		}
		remaining = remaining[4+len(parameter.Values):]
	}
	return &Finder{network: network}, nil
}
