package outline

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// trainDetector trains a detector on stepCount batches of new scenes, with a Huber loss that is strongest near the outline.
func trainDetector(stepCount, batchSize int) detector {
	const peakRate, warmUpStepCount, huberThreshold, farWeight = 2e-3, 200, 0.1, 0.15
	layers, random, optimizer := newDetector(), rand.New(rand.NewPCG(0, 0)), nn.NewOptimizer(0.9, 0.99)
	for _, layer := range layers {
		nn.FillNormal(layer.Kernel.Values, float32(1/math.Sqrt(float64(3*layer.Kernel.CountPixels()))), random)
		optimizer.AddAdam(peakRate, layer.Kernel, layer.Bias)
	}
	var tape nn.Tape
	for step := range stepCount {
		var photos []plane.Plane
		var expected []float32
		for range batchSize {
			photo, distances := renderScene(sampler{random})
			photos, expected = append(photos, decodePhoto(photo)), append(expected, distances...)
		}
		tape.Reset()
		actual := layers.computeDistances(&tape, photos...)
		gradients := tape.GetGradients(actual)
		for i, distance := range expected {
			weight := plane.Clamp((3-max(distance, -distance))/2, farWeight, 1)
			gradients[i] = weight * plane.Clamp(actual.Values[i]-distance, -huberThreshold, huberThreshold)
		}
		tape.Backpropagate()
		optimizer.ApplyStep(min(float32(step+1)/warmUpStepCount, 1-float32(step)/float32(stepCount)))
	}
	return layers
}

// TrainWeights trains a detector for stepCount steps and returns the contents of weights.bin.
func TrainWeights(stepCount int) (encoded []byte) {
	const batchSize = 16
	for weight := range trainDetector(stepCount, batchSize).iterateWeights() {
		encoded = binary.LittleEndian.AppendUint32(encoded, math.Float32bits(*weight))
	}
	return encoded
}
