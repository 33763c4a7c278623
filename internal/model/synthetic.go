package model

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	minSyntheticDeltaBytes  = 32
	syntheticWeightsPerByte = 4
	// syntheticPeriod is the number of blocks after which a synthetic delta repeats. Generation then costs little more
	// than a copy, and a history compresses both the deltas and their means. No decoder exploits the repetition.
	syntheticPeriod = 4
)

// NewSyntheticModel returns the model "synthetic-<deltaBytes>" for load tests: 11 averaged rounds and 1 per-member
// round, each with deltas of 4 weights per byte.
func NewSyntheticModel(deltaBytes int) (*apiv1.Model, error) {
	if err := checkRange("the synthetic delta size in bytes", deltaBytes, minSyntheticDeltaBytes, apiv1.MaxBudgetBytes-1); err != nil {
		return nil, err
	}
	weightCount := deltaBytes * syntheticWeightsPerByte
	newTensor := func(name string, kind apiv1.TensorKind) *apiv1.Tensor {
		return &apiv1.Tensor{Name: name, Shape: []uint32{uint32(weightCount)}, Kind: kind, FractionBits: 16, MaxDeltaNorm: 1 << 20, QuantizerStepPermille: 1130}
	}
	zeros := make([]float32, weightCount)
	return NewModel(&apiv1.Manifest{
		Name:           fmt.Sprintf("synthetic-%d", deltaBytes),
		Tensors:        []*apiv1.Tensor{newTensor("trunk", apiv1.TensorKind_TENSOR_KIND_AVERAGED), newTensor("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER)},
		Phases:         []*apiv1.Phase{{RoundCount: 11, Tensors: []string{"trunk"}}, {RoundCount: 1, Tensors: []string{"head"}}},
		RoundTimeoutMs: 60_000,
	}, zeros, zeros)
}

// getSyntheticLevels returns levels that are distributed like a normal variable at a step of about 1.13 RMS.
var getSyntheticLevels = sync.OnceValue(func() []int32 {
	random := rand.NewPCG(1, 1)
	levels := make([]int32, 1<<20)
	for i := range levels {
		// The sum of 64 fair bits has a deviation of 4. The uniform term smooths it.
		centered := int32(bits.OnesCount64(random.Uint64())-32)*1000 + int32(random.Uint64()%1000) - 500
		levels[i] = (centered+10*syntheticStep+syntheticStep/2)/syntheticStep - 10
	}
	return levels
})

const syntheticStep = 4510

// GenerateSyntheticDelta returns a valid delta of a model from NewSyntheticModel, close to and not above its
// deltaBytes. It is a function of seed.
func (l *Layout) GenerateSyntheticDelta(phase uint32, seed uint64) []byte {
	set := &l.phases[phase]
	maxBytes := set.weightCount / syntheticWeightsPerByte
	random := rand.NewPCG(seed, uint64(phase))
	// Each attempt that is too large zeroes another 1/128 of every block.
	for density := 128; ; density-- {
		if payload := generatePeriodicDelta(set, random, density, maxBytes); len(payload) <= maxBytes || density == 0 {
			return payload
		}
	}
}

func generatePeriodicDelta(set *tensorSet, random *rand.PCG, density, maxBytes int) []byte {
	coder := blockCoderPool.Get().(*blockCoder)
	defer blockCoderPool.Put(coder)
	source := getSyntheticLevels()
	// Steps of 96 to 124 differ between members, as they do in training.
	writer := bitWriter{data: set.appendHeader(make([]byte, 0, maxBytes+8), []int{56 + int(random.Uint64()%8)})}
	var period [syntheticPeriod][]byte
	for start := 0; start < set.weightCount; start += blockSize {
		levels := coder.front[:min(blockSize, set.weightCount-start)]
		block := &period[start/blockSize%syntheticPeriod]
		if *block != nil && len(levels) == blockSize {
			writer.data = append(writer.data, *block...)
			continue
		}
		copy(levels, source[random.Uint64()%uint64(len(source)-blockSize):])
		clear(levels[len(levels)*density/128:])
		offset := len(writer.data)
		coder.writeBlock(&writer, levels)
		*block = writer.data[offset:]
	}
	return writer.data
}
