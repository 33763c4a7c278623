package finder

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const (
	batchSize = 4
	// initialRate is Muon's learning rate.
	initialRate = 0.012
)

// Example is a square RGB photo with the share of each pixel that the garment covers.
type Example struct {
	Photo []plane.Plane
	Mask  plane.Plane
}

// Train returns a finder after stepCount steps from random weights. sampleExample may be called concurrently.
func Train(ctx context.Context, stepCount int, sampleExample func(random *rand.Rand) Example) (*Finder, error) {
	network, optimizer := newNetwork(), nn.NewOptimizer(0.9, 0.99)
	network.Initialize(rand.New(rand.NewPCG(0, 0)))
	network.AddToOptimizer(optimizer, initialRate, initialRate)
	tape := nn.Tape{AllowsApproximation: true}
	for step := range stepCount {
		tape.Reset()
		inputs := tape.NewInput(nn.NewShape(batchSize, Size, Size, featureCount))
		masks := tape.NewInput(inputs.WithChannels(1))
		err := training.RunParallel(ctx, batchSize, func(ctx context.Context, index int) error {
			example := sampleExample(rand.New(rand.NewPCG(uint64(step), uint64(index))))
			photo := resizePhoto(example.Photo)
			features, _ := computeFeatures(photo, selectBorder(photo))
			copy(inputs.Values[inputs.GetOffset(index, 0, 0):], features)
			copy(masks.Values[masks.GetOffset(index, 0, 0):], example.Mask.Resize(Size, Size).Values)
			return training.Yield(ctx)
		})
		if err != nil {
			return nil, err
		}
		logits := network.Apply(&tape, tape.MoveSpaceToDepth(inputs, unet.BlockSize), nil)
		gradients := tape.GetGradients(logits)
		for index, logit := range logits.Values { // The logistic loss. The clamp keeps gradients from becoming denormal.
			probability := 1 / (1 + math.Exp(float64(-plane.Clamp(logit, -12, 12))))
			gradients[index] = (float32(probability) - masks.Values[index]) / float32(len(gradients))
		}
		tape.Backpropagate()
		optimizer.ApplyStep(unet.ComputeRateFactor(step, stepCount))
	}
	return Decode((&Finder{network: network}).Encode())
}
