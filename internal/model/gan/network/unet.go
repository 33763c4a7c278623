package network

import (
	"fmt"

	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// Architecture is the shape of a U-Net.
type Architecture struct {
	// ChannelCount is that of a prepared photo.
	ChannelCount int
	// HasLayout is set if the last channels are the planes of package layout, whose features are then a further input.
	HasLayout bool
	// Levels starts at half of the image's size. Each further level halves it.
	Levels []Level
	// GateWidth, unless it is 0, adds a last pointwise layer with that many gated channels.
	GateWidth int
}

// Level is one resolution of a U-Net.
type Level struct {
	// BlockCount residual 3×3 convolutions of Width channels follow the merge with the coarser level.
	Width, BlockCount int
}

// unet maps a prepared photo to one feature vector per 2×2 pixels.
type unet struct {
	architecture Architecture
	layers       []nn.Layer // In the order of their use.
	// position holds the pointwise kernel that adds the layout features to the first layer, or nothing.
	position nn.Parameters
}

func newUNet(name string, architecture Architecture) unet {
	u, levels := unet{architecture: architecture}, architecture.Levels
	addLayer := func(role string, size, inputCount, outputCount int) {
		u.layers = append(u.layers, nn.NewLayer(fmt.Sprintf("%s.%d_%s", name, len(u.layers), role), size, inputCount, outputCount))
	}
	addLayer("input", 4, architecture.ChannelCount, levels[0].Width)
	if architecture.HasLayout {
		u.position = nn.Parameters{nn.NewParameter(name+".position.weight", nn.NewShape(1, 1, layout.FeatureCount, levels[0].Width))}
	}
	for index, level := range levels[1:] {
		addLayer("down", 3, levels[index].Width, level.Width)
	}
	for index := len(levels) - 1; index >= 0; index-- {
		if index < len(levels)-1 {
			addLayer("up", 1, levels[index+1].Width, levels[index].Width)
		}
		for range levels[index].BlockCount {
			addLayer("block", 3, levels[index].Width, levels[index].Width)
		}
	}
	if architecture.GateWidth > 0 {
		addLayer("gate", 1, levels[0].Width, 2*architecture.GateWidth)
	}
	return u
}

func (u *unet) getFeatureCount() int {
	if u.architecture.GateWidth > 0 {
		return u.architecture.GateWidth
	}
	return u.architecture.Levels[0].Width
}

// The scales keep the variance of a sum of two activations near that of one.
const residualScale, coarseScale = 0.7, 0.5

// layerVisitor is called before layer index is applied to input, and may change that layer's weights.
type layerVisitor func(index int, input *nn.Tensor)

func skipLayer(int, *nn.Tensor) {}

// countEncoderLayers returns the number of layers before the decoder, which is the last block and the gate.
func (u *unet) countEncoderLayers() int {
	if u.architecture.GateWidth > 0 {
		return len(u.layers) - 2
	}
	return len(u.layers) - 1
}

// getStride returns the stride of layer index.
func (u *unet) getStride(index int) int {
	if index < len(u.architecture.Levels) {
		return 2
	}
	return 1
}

// addPositions adds the layout features of photos to the output of the first layer. They are smooth, so one pixel in four suffices.
func (u *unet) addPositions(tape *nn.Tape, output, photos *nn.Tensor) *nn.Tensor {
	const scale = 0.2 // 0.15 and 0.3 give the same error.
	features := tape.NewInput(output.WithChannels(layout.FeatureCount))
	for row := range features.BatchSize * features.Height {
		planes := photos.Values[(2*row*photos.Width+1)*photos.ChannelCount-layout.PlaneCount:]
		layout.ComputeRowFeatures(features.Values[features.GetOffset(0, row, 0):features.GetOffset(0, row+1, 0)], planes, 2*photos.ChannelCount)
	}
	return tape.Combine(output, 1, tape.Convolve(features, &u.position[0].Tensor, nil, 1), scale)
}

func (u *unet) applyEncoder(tape *nn.Tape, photos *nn.Tensor, visitLayer layerVisitor) *nn.Tensor {
	levels, skips := u.architecture.Levels, make([]*nn.Tensor, 0, 4)
	features, layerIndex := photos, 0
	takeLayer := func() nn.Layer {
		visitLayer(layerIndex, features)
		layerIndex++
		return u.layers[layerIndex-1]
	}
	for index := range levels {
		if index == 0 && u.architecture.HasLayout {
			features = tape.ApplyLeakyReLUInPlace(u.addPositions(tape, tape.ApplyLayer(features, takeLayer(), 2), photos), leakySlope)
		} else {
			features = applyActivated(tape, features, takeLayer(), 2)
		}
		skips = append(skips, features)
	}
	for index := len(levels) - 1; index >= 0; index-- {
		if index < len(levels)-1 {
			features = tape.AddUpsampled(skips[index], tape.ApplyLayer(features, takeLayer(), 1), coarseScale)
		}
		for range min(levels[index].BlockCount, u.countEncoderLayers()-layerIndex) {
			features = tape.ApplyResidualLayer(features, takeLayer(), leakySlope, residualScale)
		}
	}
	return features
}

func (u *unet) applyDecoder(tape *nn.Tape, encoded *nn.Tensor, visitLayer layerVisitor) *nn.Tensor {
	index := u.countEncoderLayers()
	visitLayer(index, encoded)
	features := tape.ApplyResidualLayer(encoded, u.layers[index], leakySlope, residualScale)
	if u.architecture.GateWidth == 0 {
		return features
	}
	visitLayer(index+1, features)
	return tape.ApplyGate(tape.ApplyLayer(features, u.layers[index+1], 1))
}
