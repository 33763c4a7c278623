package studio

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

// requireMixProblemUntilCancelled checks that the studio's only problem of a mix is unknown at first, contains expected after a
// minute, and ends when requester cancels the mix.
func (s *testStudio) requireMixProblemUntilCancelled(requester *testStudio, mix *apiv1.LocalMix, expected string) {
	var problems []compute.Problem
	coordinatortest.WaitUntil(s.t, "the mix has a problem", func() bool {
		problems = s.agent.mixes.ListMixProblems(time.Now().Add(time.Minute))
		return len(problems) > 0 && problems[0].Message != ""
	})
	source := fmt.Sprint("mix/", mix.GetMix().GetSpec().GetNumber())
	require.Contains(s.t, problems[0].Message, expected)
	require.Equal(s.t, []compute.Problem{{Source: source}}, s.agent.mixes.ListMixProblems(time.Time{}))
	callAgent(requester, requester.api.CancelMix, getNumberSelector(mix))
	coordinatortest.WaitUntil(s.t, "the problem has ended", func() bool { return len(s.agent.mixes.ListMixProblems(time.Now())) == 0 })
}

func TestDifferingModelIsAProblemOfItsMix(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	member.config.Models[0].Definition = newTestModel(t, testModelName, time.Minute)
	startAgents(studios...)
	member.requireMixProblemUntilCancelled(requester, requester.createMix("coats", "b"), "its model differs")
}

func TestMissingSealingKeyIsAProblemOfItsMix(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	mix := requester.createMix("coats", "b")
	requester.stopAgent()
	require.NoError(t, os.Remove(filepath.Join(pki.GetIdentityDirectory(requester.config.Home), "sealing-keys.json")))
	startAgents(requester)
	requester.requireMixProblemUntilCancelled(requester, mix, "it lacks the key")
}

// rejectingCodec verifies no version and no checkpoint.
type rejectingCodec struct{ mixes.Codec }

type rejectingWeights struct{ mixes.Weights }

func (c rejectingCodec) NewWeights(spec *apiv1.MixSpec) mixes.Weights {
	return rejectingWeights{c.Codec.NewWeights(spec)}
}

func (rejectingWeights) ApplyVersion(*apiv1.Version) error { return errors.New("the hash differs") }

func (rejectingWeights) LoadCheckpoint(*apiv1.Checkpoint) error {
	return errors.New("the hash differs")
}

func TestInvalidVersionIsAProblemOfItsMix(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	member.config.NewCodec = func(plan *model.Layout) mixes.Codec { return rejectingCodec{mixes.NewCodec(plan)} }
	startAgents(studios...)
	member.requireMixProblemUntilCancelled(requester, requester.createMix("coats", "b"), "a version that does not verify")
}
