package outline

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

// sceneBatch holds the photos and true distances of one training step.
type sceneBatch struct {
	photos    [nn.BatchSize][]uint8
	distances nn.Crops
}

func renderSceneBatch(seed uint64) *sceneBatch {
	random, batch := rand.New(rand.NewPCG(seed, 1)), &sceneBatch{distances: nn.Crops{RowStride: Size}}
	for image := range batch.photos {
		batch.photos[image], batch.distances.Values[image] = renderScene(sampler{random})
	}
	return batch
}

// TrainWeights trains a detector on stepCount batches of new scenes and returns the contents of weights.bin.
func TrainWeights(stepCount int) []byte {
	const peakRate, warmUpStepCount, chunkStepCount = 2e-3, 200, 64
	n, random := newNetwork(true), rand.New(rand.NewPCG(0, 0))
	for _, convolution := range n.convolutions {
		convolution.Weights.FillUniform(random, float32(1/math.Sqrt(float64(convolution.InputCount*nn.TapCount))))
	}
	optimizer := nn.NewAdam(n.listParameters(), 0.9, 0.99)
	gradient, stateGradient, scratch := nn.NewTensor(1, Size), nn.NewTensor(networkWidth, Size), nn.NewTensor(networkWidth, Size)
	var batches [chunkStepCount]*sceneBatch
	for step := range stepCount {
		if step%chunkStepCount == 0 {
			var group sync.WaitGroup
			for i := range batches {
				group.Go(func() { batches[i] = renderSceneBatch(uint64(step + i)) })
			}
			group.Wait()
		}
		batch := batches[step%chunkStepCount]
		n.runForward(&batch.photos)
		setLossGradient(gradient[0], scratch[0], n.output[0], &batch.distances)
		n.runBackward(gradient, stateGradient, scratch)
		optimizer.Step(peakRate * min(float32(step+1)/warmUpStepCount, 1-float32(step)/float32(stepCount)))
	}
	var encoded []byte
	for _, parameter := range n.listParameters() {
		for _, value := range parameter.Values {
			encoded = binary.LittleEndian.AppendUint32(encoded, math.Float32bits(value))
		}
	}
	return encoded
}

// setLossGradient sets the gradient of a Huber loss whose weight is largest near the outline. It overwrites scratch.
func setLossGradient(gradient, scratch, actual nn.Plane, expected *nn.Crops) {
	const huberThreshold, farWeight = 0.1, 0.15
	scratch.SetCrops(expected, 1)
	gradient.SetWeightedSum(actual, 1, scratch, -1)
	gradient.SetClamped(gradient, -huberThreshold, huberThreshold)
	scratch.SetActivated(scratch, -1)
	scratch.SetRamp(scratch, 3, 1)
	scratch.SetClamped(scratch, farWeight, 1)
	gradient.SetProduct(gradient, scratch)
}
