package gan

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// memberState is a studio's training in one mix. Between tasks it is a local state, which the agent writes to disk in
// every round. Its integers are little-endian:
//
//	format version  uint32
//	step count      uint32
//	live step count uint32
//	values          bfloat16s, in the order of listState
//
// Muon's momentum spans 5 steps and refers to a trunk that the round replaces, so each task starts it from zero.
type memberState struct {
	*workspace
	samples       *sampleSet
	discriminator *network.Discriminator
	optimizer     optimizer
	critic        *criticTrainer
	live          *generatorTrainer
	// liveStepCount of the stepCount steps so far had a live generator.
	stepCount, liveStepCount int
}

const localStateVersion, localStateHeaderBytes = 1, 12

// Learning rates. The head's gains and shifts must move far, because they select one style's features from a shared trunk.
// The critic and the live generator continue from the one-time training.
const trunkRate, projectionRate, modulationRate, liveCriticRate, liveGeneratorRate = 0.045, 0.03, 0.18, 0.01, 0.02

// distanceMomentum is low because a task has only tens of steps. At 0.9 the error is 0.02 higher.
const distanceMomentum = 0.65

func copyParameters(destination, source nn.Parameters) {
	for index, parameter := range destination {
		copy(parameter.Values, source[index].Values)
	}
}

func loadParameters(parameters nn.Parameters, values []float32) error {
	if err := record.CheckValues(values, parameters.CountValues()); err != nil {
		return err
	}
	return parameters.SetValues(values)
}

// loadMemberState returns the state of localState on trunk. An empty localState gives a new head from headSeed.
func (w *workspace) loadMemberState(own *base, trunk []float32, localState []byte, headSeed uint64) (*memberState, error) {
	d := network.NewDiscriminator(w.Discriminator)
	if err := loadParameters(d.ListTrunk(), trunk); err != nil {
		return nil, fmt.Errorf("trunk: %w", err)
	}
	m := &memberState{
		workspace: w, samples: own.samples, discriminator: d, optimizer: newOptimizer(distanceMomentum),
		critic: newCriticTrainer(d.Critic, d.Critic.ListParameters(), liveCriticRate),
		live:   newGeneratorTrainer(w.newGenerator(), liveGeneratorRate, liveCriticTuning),
	}
	m.optimizer.addParameters(d.ListPhotoTrunk(), trunkRate, 0)
	m.optimizer.addParameters(d.ListPhotoHead(), projectionRate, modulationRate)
	d.InitializePhotoHead(rand.New(rand.NewPCG(headSeed, 0)))
	copyParameters(d.Critic.ListHead(), own.critic.ListHead())
	copyParameters(m.live.generator.ListParameters(), own.generator.ListParameters())
	if len(localState) == 0 {
		return m, nil
	}
	return m, m.decodeState(localState)
}

// listState returns the values that training has changed so far, apart from the trunk.
func (m *memberState) listState() nn.Parameters {
	state := slices.Concat(m.discriminator.ListPhotoHead(), m.optimizer.adam.Moments)
	if m.liveStepCount == 0 {
		return state
	}
	return slices.Concat(state, m.discriminator.Critic.ListHead(), m.critic.optimizer.adam.Moments,
		m.live.generator.ListParameters(), m.live.optimizer.adam.Moments, nn.Parameters{m.live.channelMeans})
}

func (m *memberState) encodeState() []byte {
	state := m.listState()
	encoded := binary.LittleEndian.AppendUint32(make([]byte, 0, localStateHeaderBytes+2*state.CountValues()), localStateVersion)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(m.stepCount))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(m.liveStepCount))
	for _, parameter := range state {
		for _, value := range parameter.Values {
			encoded = binary.LittleEndian.AppendUint16(encoded, uint16((math.Float32bits(value)+1<<15)>>16))
		}
	}
	return encoded
}

func (m *memberState) decodeState(encoded []byte) error {
	if len(encoded) < localStateHeaderBytes || binary.LittleEndian.Uint32(encoded) != localStateVersion {
		return fmt.Errorf("the local state of %d bytes does not have format version %d", len(encoded), localStateVersion)
	}
	m.stepCount, m.liveStepCount = int(binary.LittleEndian.Uint32(encoded[4:])), int(binary.LittleEndian.Uint32(encoded[8:]))
	state, values := m.listState(), encoded[localStateHeaderBytes:]
	if len(values) != 2*state.CountValues() {
		return fmt.Errorf("the local state of step %d has %d values, expected %d", m.stepCount, len(values)/2, state.CountValues())
	}
	for _, parameter := range state {
		for i := range parameter.Values {
			parameter.Values[i] = math.Float32frombits(uint32(binary.LittleEndian.Uint16(values[2*i:])) << 16)
		}
		values = values[2*len(parameter.Values):]
	}
	m.optimizer.adam.StepCount = m.stepCount
	m.critic.optimizer.adam.StepCount, m.live.optimizer.adam.StepCount = m.liveStepCount, m.liveStepCount
	return nil
}
