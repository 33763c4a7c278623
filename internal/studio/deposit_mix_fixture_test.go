package studio

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const testDepositModelName = "test-deposits"

// fakeLearner deposits value as its trunk and its head. A partner's generator is a text that names the head and the average.
type fakeLearner struct {
	value                     float32
	trainedCount, reusedCount atomic.Int32
	// rejectsKeptGenerators makes each verification fail.
	rejectsKeptGenerators bool
	// trainingHook and assemblyHook, if set, run before a task returns. They are set before the agent starts.
	trainingHook, assemblyHook func(context.Context) error
}

func (f *fakeLearner) GetDeposit() training.Deposit {
	return training.Deposit{Trunk: slices.Repeat([]float32{f.value}, 8), Head: slices.Repeat([]float32{f.value}, 8)}
}

func (f *fakeLearner) LearnPartner(ctx context.Context, task training.PartnerTask) (*training.PartnerStyle, error) {
	prefix := fmt.Appendf(nil, "head %.0f ", task.Deposit.Head[0])
	if bytes.HasPrefix(task.KeptGenerator, prefix) && !f.rejectsKeptGenerators {
		f.reusedCount.Add(1)
		return &training.PartnerStyle{Generator: task.KeptGenerator, IsReused: true}, nil
	}
	if f.trainingHook != nil {
		if err := f.trainingHook(ctx); err != nil {
			return nil, err
		}
	}
	f.trainedCount.Add(1)
	return &training.PartnerStyle{Generator: fmt.Appendf(prefix, "average %.1f", task.Average[0])}, nil
}

// AssembleGenerator returns an encoded GeneratorTask, whose warm starts hold the partners' generators.
func (f *fakeLearner) AssembleGenerator(ctx context.Context, members []training.Member) (result *apiv1.GeneratorResult, err error) {
	task, result := &apiv1.GeneratorTask{}, &apiv1.GeneratorResult{IsConverged: true}
	for _, member := range members {
		style := &apiv1.MemberStyle{Studio: member.GetStudio(), Style: member.GetStyle()}
		if member.Partner != nil {
			if style.WarmStart = member.Partner.Generator; !bytes.HasPrefix(style.GetWarmStart(), []byte("head ")) {
				return nil, fmt.Errorf("generator %q is malformed", style.GetWarmStart())
			}
		}
		task.Members, result.Styles = append(task.Members, style), append(result.Styles, &apiv1.StyleResult{})
	}
	if result.Generator, err = proto.Marshal(task); err == nil && f.assemblyHook != nil {
		err = f.assemblyHook(ctx)
	}
	return result, err
}

// learningStudio has the test model with live rounds, and one with deposits.
type learningStudio struct {
	*testStudio
	learner *fakeLearner
}

// enrollLearningStudios is enrollStudios. The studios deposit the values 1, 2, ....
func enrollLearningStudios(t *testing.T, studioCount int) (*coordinatortest.Cluster, []learningStudio) {
	return enrollLearningStudiosAtLevel(t, apiv1.MaxFeatureLevel, studioCount)
}

func enrollLearningStudiosAtLevel(t *testing.T, featureLevel uint32, studioCount int) (*coordinatortest.Cluster, []learningStudio) {
	definition := newTestModel(t, testDepositModelName, time.Hour)
	definition.Manifest.Phases[0].RoundCount, definition.Manifest.Phases[1].RoundCount = 1, 1
	cluster, enrolled := enrollStudiosAtLevel(t, featureLevel, studioCount, newTestModel(t, testModelName, time.Hour), definition)
	var studios []learningStudio
	for _, studio := range enrolled {
		learner := &fakeLearner{value: studio.trainer.rowValue}
		studio.config.SlotCount, studio.config.Models = 2, append(studio.config.Models, Model{
			Definition: definition, ImageSize: testImageSize, Pretrain: studio.trainer.Pretrain,
			NewDepositTrainer: func([]byte) (training.DepositTrainer, error) { return learner, nil },
		})
		studios = append(studios, learningStudio{studio, learner})
	}
	return cluster, studios
}

// startAndDeposit starts the agents, and returns once each has a standing deposit with a key for the first.
func startAndDeposit(studios ...learningStudio) {
	for _, studio := range studios {
		startAgents(studio.testStudio)
	}
	for _, studio := range studios {
		studio.waitForStandingDeposit(studios[0].agent.studio)
	}
}

func (s learningStudio) waitForStandingDeposit(requester string) {
	coordinatortest.WaitUntil(s.t, s.agent.studio+" has a deposit for "+requester, func() bool {
		listed, err := s.agent.client.ListDeposits(s.ctx)
		return err == nil && len(listed.GetDeposits()) > 0 && (requester == s.agent.studio ||
			len(s.agent.decisions.GetPolicy().GetPinnedKey(requester)) > 0 && listed.GetHeadKeys()[requester] == nil)
	})
}

// requirePartners waits for the mix's generator, and compares the generators of its partners.
func (s learningStudio) requirePartners(selector string, expected ...string) *apiv1.LocalMix {
	s.t.Helper()
	mix := s.waitForMix(selector, "has ended with a generator", func(mix *apiv1.LocalMix) bool {
		return mix.GetGenerator() != nil && mix.GetMix().GetStatus().GetState().IsFinal()
	})
	stored, err := s.agent.store.Generators.GetGenerator(mix.GetMix().GetSpec().GetNumber())
	require.NoError(s.t, err)
	task := &apiv1.GeneratorTask{}
	require.NoError(s.t, proto.Unmarshal(stored.GetGenerator(), task))
	var actual []string
	for _, member := range task.GetMembers() {
		if member.GetStudio() != s.agent.studio {
			actual = append(actual, string(member.GetWarmStart()))
		}
	}
	require.Equal(s.t, expected, actual)
	return mix
}

func (s learningStudio) getUsage(mix *apiv1.LocalMix) *apiv1.MixUsage {
	reported, err := s.agent.client.GetMix(s.ctx, mix.GetMix().GetSpec().GetNumber())
	require.NoError(s.t, err)
	return reported.GetUsage()
}

func (s learningStudio) listKeptFiles() []string {
	paths, err := filepath.Glob(filepath.Join(pki.GetStateDirectory(s.config.Home), "kept-styles", "*"))
	require.NoError(s.t, err)
	return paths
}

func (s learningStudio) removeGeneratorFile(mix *apiv1.LocalMix) {
	require.NoError(s.t, os.Remove(filepath.Join(pki.GetStateDirectory(s.config.Home), "generators", fmt.Sprint(mix.GetMix().GetSpec().GetNumber()))))
}

// withdrawDeposits ends the studio's deposits, and keeps it in its mixes.
func (s learningStudio) withdrawDeposits() {
	require.NoError(s.t, s.pauseTraining())
	coordinatortest.WaitUntil(s.t, "the deposits have ended", func() bool {
		listed, err := s.agent.client.ListDeposits(s.ctx)
		return err == nil && len(listed.GetDeposits()) == 0
	})
}
