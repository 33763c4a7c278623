package model

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	minSyntheticDeltaBytes  = 32
	syntheticWeightsPerByte = 4
	// syntheticPeriod is the number of blocks after which a synthetic delta repeats. Generation then costs little more
	// than a copy, and a history compresses both the deltas and their means. No decoder exploits the repetition.
	syntheticPeriod = 4
	// templateCount is the number of different blocks of magnitudes. The signs are drawn for each delta.
	templateCount = 128
)

// NewSyntheticModel returns the model "synthetic-<deltaBytes>" for load tests: 11 averaged rounds and 1 per-member
// round, each with deltas of 4 weights per byte.
func NewSyntheticModel(deltaBytes int) (*apiv1.Model, error) {
	if err := checkRange("the synthetic delta size in bytes",
		deltaBytes, minSyntheticDeltaBytes, apiv1.MaxBudgetBytes-1); err != nil {
		return nil, err
	}
	weightCount := deltaBytes * syntheticWeightsPerByte
	newTensor := func(name string, kind apiv1.TensorKind) *apiv1.Tensor {
		return &apiv1.Tensor{
			Name: name, Shape: []uint32{uint32(weightCount)}, Kind: kind, FractionBits: 16, MaxDeltaNorm: 1 << 20,
			QuantizerStepPermille: 1130,
		}
	}
	zeros := make([]float32, weightCount)
	return NewModel(&apiv1.Manifest{
		Name: fmt.Sprintf("synthetic-%d", deltaBytes),
		Tensors: []*apiv1.Tensor{
			newTensor("trunk", apiv1.TensorKind_TENSOR_KIND_AVERAGED), newTensor("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER),
		},
		Phases:         []*apiv1.Phase{{RoundCount: 11, Tensors: []string{"trunk"}}, {RoundCount: 1, Tensors: []string{"head"}}},
		RoundTimeoutMs: 60_000,
	}, zeros, zeros)
}

// getSyntheticLevels returns levels that are distributed like a normal variable at a step of about 1.13 RMS.
var getSyntheticLevels = sync.OnceValue(func() []int32 {
	random := rand.NewPCG(1, 1)
	levels := make([]int32, templateCount*blockSize)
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
	return l.WriteSyntheticDelta(nil, phase, seed)
}

// WriteSyntheticDelta is GenerateSyntheticDelta into the memory of buffer, if that suffices.
func (l *Layout) WriteSyntheticDelta(buffer []byte, phase uint32, seed uint64) []byte {
	set := &l.phases[phase]
	maxBytes := set.weightCount / syntheticWeightsPerByte
	random := rand.NewPCG(seed, uint64(phase))
	buffer = slices.Grow(buffer[:0], maxBytes+8)
	// Each attempt that is too large zeroes another 1/128 of every block.
	for density := 128; ; density-- {
		if buffer = appendPeriodicDelta(buffer[:0], set, random, density); len(buffer) <= maxBytes || density == 0 {
			return buffer
		}
	}
}

func appendPeriodicDelta(payload []byte, set *tensorSet, random *rand.PCG, density int) []byte {
	// Steps of 96 to 124 differ between members, as they do in training.
	payload = set.appendHeader(payload, []int{56 + int(random.Uint64()%8)})
	var period [syntheticPeriod][]byte
	for start := 0; start < set.weightCount; start += blockSize {
		levelCount, block := min(blockSize, set.weightCount-start), &period[start/blockSize%syntheticPeriod]
		if *block != nil && levelCount == blockSize {
			payload = append(payload, *block...)
			continue
		}
		template, offset := getBlockTemplate(templateKey{levelCount, density, int(random.Uint64() % templateCount)}), len(payload)
		payload = append(payload, template.encoded...)
		*block = payload[offset:]
		// The signs end the block, before less than a byte of padding.
		randomizeBytes(payload[len(payload)-1-template.signBytes:len(payload)-1], random)
	}
	return payload
}

func randomizeBytes(data []byte, random *rand.PCG) {
	for ; len(data) >= 8; data = data[8:] {
		binary.LittleEndian.PutUint64(data, random.Uint64())
	}
	for i := range data {
		data[i] = byte(random.Uint64())
	}
}

// blockTemplate is an encoded block. Its signs are plain bits, so new ones make a new block without encoding.
type blockTemplate struct {
	encoded []byte
	// signBytes is the number of bytes before the last one that hold only signs.
	signBytes int
}

type templateKey struct{ levelCount, density, index int }

// blockTemplates maps a templateKey to its *blockTemplate.
var blockTemplates sync.Map

func getBlockTemplate(key templateKey) *blockTemplate {
	if template, isCached := blockTemplates.Load(key); isCached {
		return template.(*blockTemplate)
	}
	coder := blockCoderPool.Get().(*blockCoder)
	defer blockCoderPool.Put(coder)
	levels := coder.front[:key.levelCount]
	copy(levels, getSyntheticLevels()[key.index*blockSize:])
	clear(levels[len(levels)*key.density/128:])
	signCount := 0
	for _, level := range levels {
		if level != 0 {
			signCount++
		}
	}
	var writer bitWriter
	coder.writeBlock(&writer, levels)
	template := &blockTemplate{encoded: writer.data, signBytes: max(signCount/8-1, 0)}
	blockTemplates.Store(key, template)
	return template
}
