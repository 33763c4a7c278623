package teacher

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/gan/finder"
	"github.com/sketchmix/sketchmix/internal/gan/layout"
	"github.com/sketchmix/sketchmix/internal/gan/unet"
	"github.com/sketchmix/sketchmix/internal/nn"
)

const positionFeatureCount = 32

// positionFeatures holds the network's input for each byte of each layout plane: the value, and its sine and cosine in
// several octaves.
var positionFeatures = func() (features [layout.PlaneCount][256][]float32) {
	periodCounts := [layout.PlaneCount][]float64{
		layout.BoxX: {1, 2, 4}, layout.BoxY: {1.5, 3, 6}, layout.RowX: {1, 2, 4}, layout.PartX: {1, 2}, layout.Depth: {2, 4},
	}
	for index, counts := range periodCounts {
		for level := range 256 {
			value := float64(level)/128 - 1
			features[index][level] = []float32{float32(3 * value)}
			for _, count := range counts {
				sine, cosine := math.Sincos(math.Pi * count * value)
				features[index][level] = append(features[index][level], float32(sine), float32(cosine))
			}
		}
	}
	return features
}()

// inputs holds square crops of prepared photos.
type inputs struct {
	photos *nn.Tensor
	// positions holds the layout planes, or is nil. They are smooth, so one value per block suffices.
	positions *nn.Tensor
}

func (t *Teacher) newInputs(tape *nn.Tape, count, side int) inputs {
	crops := inputs{photos: tape.NewInput(nn.NewShape(count, side, side, finder.ChannelCount))}
	if t.hasLayout {
		crops.positions = tape.NewInput(nn.NewShape(count, side/unet.BlockSize, side/unet.BlockSize, positionFeatureCount))
	}
	return crops
}

// loadCrop sets one image to the crop at (left, top) of a prepared photo of size×size pixels.
func (c inputs) loadCrop(image int, prepared []uint8, size, top, left int) {
	channelCount, side := len(prepared)/(size*size), c.photos.Width
	for y := range side {
		row := prepared[((top+y)*size+left)*channelCount:][:side*channelCount]
		finder.ConvertPrepared(c.photos.Values[c.photos.GetOffset(image, y, 0):], row, channelCount)
		for x := 0; c.positions != nil && y%unet.BlockSize == 0 && x < side; x += unet.BlockSize {
			values := c.positions.Values[c.positions.GetOffset(image, y/unet.BlockSize, x/unet.BlockSize):]
			for index, value := range row[x*channelCount+finder.ChannelCount:][:layout.PlaneCount] {
				values = values[copy(values, positionFeatures[index][value]):]
			}
		}
	}
}
