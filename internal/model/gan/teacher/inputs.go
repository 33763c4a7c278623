package teacher

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// inputs holds square crops of prepared photos.
type inputs struct {
	photos *nn.Tensor
	// positions holds the layout planes, or is nil. They are smooth, so one value per block suffices.
	positions *nn.Tensor
}

func (t *Teacher) newInputs(tape *nn.Tape, count, side int) inputs {
	crops := inputs{photos: tape.NewInput(nn.NewShape(count, side, side, finder.ChannelCount))}
	if t.hasLayout {
		crops.positions = tape.NewInput(nn.NewShape(count, side/unet.BlockSize, side/unet.BlockSize, layout.FeatureCount))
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
			layout.ComputeFeatures(values, [layout.PlaneCount]uint8(row[x*channelCount+finder.ChannelCount:]))
		}
	}
}
