package studio

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

const (
	testModelName                           = "test-model"
	testImageSize                           = 16
	averagedRoundCount, perMemberRoundCount = 3, 2
	// The heads of a sealed mix take one round.
	testRoundCount = averagedRoundCount + 1
)

func TestMain(m *testing.M) {
	dataScanInterval = 50 * time.Millisecond
	goleak.VerifyTestMain(m)
}

func newTestModel(t *testing.T, name string, roundTimeout time.Duration) *apiv1.Model {
	newTensor := func(name string, kind apiv1.TensorKind) *apiv1.Tensor {
		return &apiv1.Tensor{
			Name:                  name,
			Shape:                 []uint32{8},
			Kind:                  kind,
			FractionBits:          16,
			MaxDeltaNorm:          1 << 24,
			QuantizerStepPermille: 10,
		}
	}
	definition, err := model.NewModel(&apiv1.Manifest{
		Name:           name,
		RoundTimeoutMs: uint64(roundTimeout.Milliseconds()),
		Tensors: []*apiv1.Tensor{
			newTensor("trunk", apiv1.TensorKind_TENSOR_KIND_AVERAGED),
			newTensor("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER),
		},
		Phases: []*apiv1.Phase{
			{RoundCount: averagedRoundCount, Tensors: []string{"trunk"}},
			{RoundCount: perMemberRoundCount, Tensors: []string{"head"}},
		},
	}, make([]float32, 8), make([]float32, 8))
	require.NoError(t, err)
	return definition
}

// fakeTrainer adds 1 to the trunk in each round and sets its row to rowValue. Its generator is its encoded task.
type fakeTrainer struct {
	rowValue      float32
	isTeacherPoor bool
	// externalTrunk, if set, is the result of each averaged round of the external model.
	externalTrunk []float32
	// The hooks, if set, run before a task returns. They are set before the agent starts.
	roundHook     func(context.Context, *apiv1.RoundTask, *apiv1.RoundResult) error
	generatorHook func(context.Context, *apiv1.GeneratorTask, *apiv1.GeneratorResult) error

	mutex          sync.Mutex
	pretrainCount  int
	roundTasks     []*apiv1.RoundTask
	generatorTasks []*apiv1.GeneratorTask
}

func (f *fakeTrainer) Pretrain(
	context.Context,
	*dataset.Pairs,
	*apiv1.PretrainTask,
	func(*apiv1.PretrainProgress),
) (*apiv1.PretrainResult, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pretrainCount++
	return &apiv1.PretrainResult{Base: []byte("base")}, nil
}

// TrainHead counts as one more round for roundHook.
func (f *fakeTrainer) TrainHead(ctx context.Context, task *apiv1.HeadTask) (*apiv1.HeadResult, error) {
	result, err := f.TrainRound(ctx, &apiv1.RoundTask{
		Phase:      1,
		Version:    task.GetVersion(),
		Shared:     task.GetShared(),
		LocalState: task.GetLocalState(),
		HeadSeed:   task.GetHeadSeed(),
	})
	return &apiv1.HeadResult{Weights: result.GetWeights(), IsTeacherPoor: f.isTeacherPoor}, err
}

func (f *fakeTrainer) TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	f.mutex.Lock()
	f.roundTasks = append(f.roundTasks, task)
	f.mutex.Unlock()
	value := task.GetShared()[0] + 1
	if task.GetPhase() == 1 {
		value = f.rowValue
	}
	result := &apiv1.RoundResult{Weights: slices.Repeat([]float32{value}, 8), LocalState: []byte{byte(task.GetVersion())}}
	if f.roundHook != nil {
		return result, f.roundHook(ctx, task, result)
	}
	return result, nil
}

func (f *fakeTrainer) TrainGenerator(
	ctx context.Context,
	task *apiv1.GeneratorTask,
	reportProgress func(*apiv1.GeneratorResult),
) (*apiv1.GeneratorResult, error) {
	if task.GetIsPreview() {
		encoded, err := proto.Marshal(task)
		return &apiv1.GeneratorResult{
			Generator: encoded,
			Styles:    slices.Repeat([]*apiv1.StyleResult{{}}, len(task.GetMembers())),
		}, err
	}
	f.mutex.Lock()
	f.generatorTasks = append(f.generatorTasks, proto.CloneOf(task))
	f.mutex.Unlock()
	encoded, err := proto.Marshal(task)
	result := &apiv1.GeneratorResult{Generator: encoded, IsConverged: true}
	for _, member := range task.GetMembers() {
		result.Styles = append(
			result.Styles,
			&apiv1.StyleResult{Studio: member.GetStudio(), HeldOutError: 0.25, WarmStart: []byte(member.GetStudio())},
		)
	}
	if reportProgress != nil {
		reportProgress(&apiv1.GeneratorResult{Generator: []byte("preview"), CompletedFraction: 0.5})
	}
	if f.generatorHook != nil {
		err = f.generatorHook(ctx, task, result)
	}
	return result, err
}

func (f *fakeTrainer) getTasks() ([]*apiv1.RoundTask, []*apiv1.GeneratorTask) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.roundTasks), slices.Clone(f.generatorTasks)
}

// barrier blocks the tasks that call waitUntilOpen.
type barrier struct{ reached, opened chan struct{} }

func newBarrier() *barrier {
	return &barrier{reached: make(chan struct{}, 1), opened: make(chan struct{})}
}

func (b *barrier) waitUntilOpen(ctx context.Context) error {
	lifecycle.SendTrigger(b.reached)
	return lifecycle.WaitForTrigger(ctx, b.opened)
}

func (b *barrier) waitUntilReached(t *testing.T) {
	require.NoError(t, lifecycle.WaitForTrigger(coordinatortest.NewContext(t), b.reached))
}

// blockRounds makes the studio's rounds from baseVersion on wait for the returned barrier.
func (s *testStudio) blockRounds(baseVersion uint32) *barrier {
	blocker := newBarrier()
	s.trainer.roundHook = func(ctx context.Context, task *apiv1.RoundTask, _ *apiv1.RoundResult) error {
		if task.GetVersion() < baseVersion {
			return nil
		}
		return blocker.waitUntilOpen(ctx)
	}
	return blocker
}

func (s *testStudio) blockGenerators() *barrier {
	blocker := newBarrier()
	s.trainer.generatorHook = func(ctx context.Context, _ *apiv1.GeneratorTask, _ *apiv1.GeneratorResult) error {
		return blocker.waitUntilOpen(ctx)
	}
	return blocker
}

// testStudio is an enrolled studio whose agent can be started and stopped.
type testStudio struct {
	t         *testing.T
	ctx       context.Context
	config    Config
	trainer   *fakeTrainer
	agent     *Agent
	api       apiv1connect.AgentServiceClient
	stopAgent func()
}

// enrollStudios returns a cluster and the studios "a", "b", ..., whose row values are 1, 2, .... No agent runs yet.
func enrollStudios(t *testing.T, studioCount int, definitions ...*apiv1.Model) (*coordinatortest.Cluster, []*testStudio) {
	return enrollStudiosAtLevel(t, apiv1.MaxFeatureLevel, studioCount, definitions...)
}

func enrollStudiosAtLevel(t *testing.T, featureLevel uint32, studioCount int, definitions ...*apiv1.Model) (*coordinatortest.Cluster, []*testStudio) {
	t.Parallel()
	if len(definitions) == 0 {
		definitions = append(definitions, newTestModel(t, testModelName, time.Hour))
	}
	cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{Models: definitions, SupportedLevel: featureLevel})
	var studios []*testStudio
	for i := range studioCount {
		studios = append(studios, newTestStudio(t, cluster.EnrollStudio(string(rune('a'+i))).Home, float32(i+1), definitions[0]))
	}
	return cluster, studios
}

func newTestStudio(t *testing.T, home string, rowValue float32, definition *apiv1.Model) *testStudio {
	trainer := &fakeTrainer{rowValue: rowValue}
	return &testStudio{t: t, ctx: coordinatortest.NewContext(t), trainer: trainer, config: Config{
		Home:      home,
		SlotCount: 1,
		Data:      simdata.NewDrawnSource(0, 0, dataset.MinPairCount),
		Logger:    slog.New(slog.NewTextHandler(t.Output(), nil)),
		Models: []Model{
			{
				Definition: definition,
				ImageSize:  testImageSize,
				Pretrain:   trainer.Pretrain,
				NewTrainer: func([]byte) (training.StyleTrainer, error) { return trainer, nil },
			},
		},
	}}
}

// startAgents returns once each agent is connected, and is ready or has a problem.
func startAgents(studios ...*testStudio) {
	for _, studio := range studios {
		studio.startAgent()
	}
	for _, studio := range studios {
		coordinatortest.WaitUntil(studio.t, "the agent is connected", func() bool {
			status := studio.getStatus()
			return status.GetIsConnected() && (status.GetIsReady() || status.GetProblem() != "")
		})
	}
}

func (s *testStudio) startAgent() {
	agent, err := New(s.config)
	require.NoError(s.t, err)
	s.agent = agent
	s.api, err = agentclient.Open(s.config.Home)
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- agent.Run(ctx) }()
	s.stopAgent = sync.OnceFunc(func() {
		cancel()
		require.NoError(s.t, <-result)
	})
	s.t.Cleanup(s.stopAgent)
}

// callAgent calls a unary method that must succeed. As an owner does, it repeats a change of the consent that the coordinator has not
// confirmed within decisions.ConfirmationTimeout, which a starved node can exceed.
func callAgent[Request, Response any](
	studio *testStudio,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	request *Request,
) *Response {
	studio.t.Helper()
	ctx := coordinatortest.NewContext(studio.t)
	response, err := method(ctx, connect.NewRequest(request))
	for connect.CodeOf(err) == connect.CodeUnavailable && strings.Contains(err.Error(), "repeat the change") && ctx.Err() == nil {
		studio.t.Logf("repeating a call after the error %v", err)
		response, err = method(ctx, connect.NewRequest(request))
	}
	require.NoError(studio.t, err)
	return response.Msg
}

func (s *testStudio) getStatus() *apiv1.AgentStatus {
	return callAgent(s, s.api.GetStatus, &apiv1.GetAgentStatusRequest{})
}

func newCreateRequest(id string, partners ...string) *apiv1.CreateLocalMixRequest {
	request := &apiv1.CreateLocalMixRequest{Id: id}
	for _, partner := range partners {
		request.Weights = append(request.Weights, &apiv1.StudioWeight{Studio: partner})
	}
	return request
}

func (s *testStudio) createMix(id string, partners ...string) *apiv1.LocalMix {
	return callAgent(s, s.api.CreateMix, newCreateRequest(id, partners...))
}

func (s *testStudio) waitForMix(selector, description string, condition func(*apiv1.LocalMix) bool) (mix *apiv1.LocalMix) {
	s.t.Helper()
	coordinatortest.WaitUntil(s.t, "mix "+selector+" "+description, func() bool {
		response, err := s.api.GetMix(s.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: selector}))
		if err != nil {
			return false
		}
		mix = response.Msg
		return condition(mix)
	})
	return mix
}

// requireFinalState waits until the mix has ended.
func (s *testStudio) requireFinalState(selector string, expected apiv1.MixState) *apiv1.LocalMix {
	s.t.Helper()
	mix := s.waitForMix(
		selector,
		"has ended",
		func(mix *apiv1.LocalMix) bool { return mix.GetMix().GetStatus().GetState().IsFinal() },
	)
	require.Equal(s.t, expected, mix.GetMix().GetStatus().GetState(), mix.GetExplanation())
	return mix
}

// requireGenerator waits for the mix's generator, checks that it was trained on the final trunk and on the rows of exactly
// the given studios, and returns its task.
func (s *testStudio) requireGenerator(selector string, studios ...string) *apiv1.GeneratorTask {
	s.t.Helper()
	mix := s.waitForMix(selector, "has a generator", func(mix *apiv1.LocalMix) bool { return mix.GetGenerator() != nil })
	stored, err := s.agent.store.Generators.GetGenerator(mix.GetMix().GetSpec().GetNumber())
	require.NoError(s.t, err)
	task := &apiv1.GeneratorTask{}
	require.NoError(s.t, proto.Unmarshal(stored.GetGenerator(), task))
	require.InDelta(s.t, averagedRoundCount, task.GetShared()[0], 0.1)
	require.Len(s.t, task.GetMembers(), len(studios))
	for i, member := range task.GetMembers() {
		require.Equal(s.t, studios[i], member.GetStudio())
		require.InDelta(s.t, int(studios[i][0]-'a'+1), member.GetRow()[0], 0.1)
	}
	return task
}

// readLedger returns the delta entries without retransmissions, and the total of all entries.
func (s *testStudio) readLedger() (deltas []*apiv1.LedgerEntry, totalBytes uint64) {
	stream, err := s.api.ReadLedger(s.ctx, connect.NewRequest(&apiv1.ReadLedgerRequest{}))
	require.NoError(s.t, err)
	defer stream.Close()
	for stream.Receive() {
		for _, entry := range stream.Msg().GetEntries() {
			if totalBytes += entry.GetSizeBytes(); entry.GetMix() != 0 {
				deltas = append(deltas, entry)
			}
		}
	}
	require.NoError(s.t, stream.Err())
	return slices.CompactFunc(deltas, func(first, second *apiv1.LedgerEntry) bool {
		return first.GetMix() == second.GetMix() && first.GetRound() == second.GetRound()
	}), totalBytes
}

const (
	stateComplete  = apiv1.MixState_MIX_STATE_COMPLETE
	statePartial   = apiv1.MixState_MIX_STATE_PARTIAL
	stateFailed    = apiv1.MixState_MIX_STATE_FAILED
	stateCancelled = apiv1.MixState_MIX_STATE_CANCELLED
)

// waitForPause returns the mix once the member has paused it for a reason that contains expected.
func (s *testStudio) waitForPause(selector string, memberIndex int, expected string) *apiv1.LocalMix {
	s.t.Helper()
	return s.waitForMix(selector, "is paused with "+expected, func(mix *apiv1.LocalMix) bool {
		return strings.Contains(mix.GetMix().GetStatus().GetMembers()[memberIndex].GetPauseReason(), expected)
	})
}

func (s *testStudio) useLoadModels() {
	s.config.Models, s.config.ConfigureCompute, s.config.NewCodec = nil, simdata.UseLoadModels, simdata.NewLoadCodec
}
