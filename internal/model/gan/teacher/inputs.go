package teacher

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// inputs holds a square crop of a prepared photo.
type inputs struct {
	photos *nn.Tensor
	// positions holds the layout planes, or is nil. They are smooth, so one value per block suffices.
	positions *nn.Tensor
}

func (t *Teacher) newInputs(tape *nn.Tape, side int) inputs {
	crops := inputs{photos: tape.NewInput(nn.NewShape(1, side, side, finder.ChannelCount))}
	if t.hasLayout {
		crops.positions = tape.NewInput(nn.NewShape(1, side/unet.BlockSize, side/unet.BlockSize, layout.FeatureCount))
	}
	return crops
}

// loadCrop sets c to the crop at (left, top) of a prepared photo of size×size pixels.
func (c inputs) loadCrop(prepared []uint8, size, top, left int) {
	channelCount, side := len(prepared)/(size*size), c.photos.Width
	for y := range side {
		row := prepared[((top+y)*size+left)*channelCount:][:side*channelCount]
		finder.ConvertPrepared(c.photos.Values[c.photos.GetOffset(0, y, 0):], row, channelCount)
		for x := 0; c.positions != nil && y%unet.BlockSize == 0 && x < side; x += unet.BlockSize {
			values := c.positions.Values[c.positions.GetOffset(0, y/unet.BlockSize, x/unet.BlockSize):]
			layout.ComputeFeatures(values, [layout.PlaneCount]uint8(row[x*channelCount+finder.ChannelCount:]))
		}
	}
}
