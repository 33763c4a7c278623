// Package loadmodel provides a model of any size for load tests, and valid deltas of it that cost little more than a copy.
// It assembles them from encoded blocks, by the payload format of docs/formats.md.
package loadmodel

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	minDeltaBytes  = 32
	weightsPerByte = 4
	fractionBits   = 16
	blockSize      = 8192
	// headerBytes is the size of the header of a payload with one tensor.
	headerBytes = 4
	// periodBlockCount is the number of blocks after which a synthetic delta repeats. Generation then costs little more
	// than a copy, and a history compresses both the deltas and their means. No decoder exploits the repetition.
	periodBlockCount = 4
	// templateCount is the number of different blocks of magnitudes. The signs are drawn for each delta.
	templateCount = 128
)

// NewModel returns the model "synthetic-<deltaBytes>" for load tests: 11 averaged rounds and 1 per-member
// round, each with deltas of 4 weights per byte.
func NewModel(deltaBytes int) (*apiv1.Model, error) {
	if deltaBytes < minDeltaBytes || deltaBytes >= apiv1.MaxBudgetBytes {
		return nil, fmt.Errorf("the synthetic delta size in bytes is %d, expected %d to %d",
			deltaBytes, minDeltaBytes, apiv1.MaxBudgetBytes-1)
	}
	return defineModel(fmt.Sprintf("synthetic-%d", deltaBytes), make([]float32, deltaBytes*weightsPerByte))
}

// defineModel returns a model whose trunk and head both start at weights.
func defineModel(name string, weights []float32) (*apiv1.Model, error) {
	newTensor := func(name string, kind apiv1.TensorKind) *apiv1.Tensor {
		return &apiv1.Tensor{
			Name: name, Shape: []uint32{uint32(len(weights))}, Kind: kind,
			FractionBits: fractionBits, MaxDeltaNorm: 1 << 20, QuantizerStepPermille: 1130,
		}
	}
	return model.NewModel(&apiv1.Manifest{
		Name: name,
		Tensors: []*apiv1.Tensor{
			newTensor("trunk", apiv1.TensorKind_TENSOR_KIND_AVERAGED), newTensor("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER),
		},
		Phases:         []*apiv1.Phase{{RoundCount: 11, Tensors: []string{"trunk"}}, {RoundCount: 1, Tensors: []string{"head"}}},
		RoundTimeoutMs: 60_000,
	}, weights, weights)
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

// GenerateDelta returns a valid delta of a model from NewModel, close to and not above its
// deltaBytes. It is a function of seed.
func GenerateDelta(layout *model.Layout, phase uint32, seed uint64) []byte {
	return WriteDelta(nil, layout, phase, seed)
}

// WriteDelta is GenerateDelta into the memory of buffer, if that suffices.
func WriteDelta(buffer []byte, layout *model.Layout, phase uint32, seed uint64) []byte {
	weightCount := int(layout.GetManifest().GetTensors()[0].GetShape()[0])
	maxBytes := weightCount / weightsPerByte
	random := rand.NewPCG(seed, uint64(phase))
	buffer = slices.Grow(buffer[:0], maxBytes+8)
	// Each attempt that is too large zeroes another 1/128 of every block.
	for density := 128; ; density-- {
		if buffer = appendPeriodicDelta(buffer[:0], weightCount, random, density); len(buffer) <= maxBytes || density == 1 {
			return buffer
		}
	}
}

func appendPeriodicDelta(payload []byte, weightCount int, random *rand.PCG, density int) []byte {
	// Steps of 96 to 124 differ between members, as they do in training.
	payload = append(payload, 1, byte(weightCount%251), byte(56+random.Uint64()%8), 0)
	var period [periodBlockCount][]byte
	for start := 0; start < weightCount; start += blockSize {
		levelCount, block := min(blockSize, weightCount-start), &period[start/blockSize%periodBlockCount]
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
	weights, signCount := make([]float32, key.levelCount), 0
	for i, level := range getSyntheticLevels()[key.index*blockSize:][:key.levelCount*key.density/128] {
		if weights[i] = float32(level) / (1 << fractionBits); level != 0 {
			signCount++
		}
	}
	if signCount == 0 {
		weights[0] = 1.0 / (1 << fractionBits) // A tensor of zeros would have no block.
	}
	// Initial weights are encoded at step 1, so their block holds exactly these levels.
	definition, err := defineModel("template", weights)
	if err != nil {
		panic(err)
	}
	template := &blockTemplate{encoded: definition.GetInitialShared()[headerBytes:], signBytes: max(signCount/8-1, 0)}
	blockTemplates.Store(key, template)
	return template
}
