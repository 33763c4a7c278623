package privacy

import (
	"context"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/training"
)

// privateText is in the data directories' names, the mix's name and a trainer's error. The audit does not explain it.
const privateText = "unreleased-collection"

// tamperFunc changes the result of a round.
type tamperFunc func(pairs *dataset.Pairs, task *apiv1.RoundTask, result *apiv1.RoundResult) error

// recordingTrainer is the built-in trainer of one agent.
type recordingTrainer struct {
	training.StyleTrainer
	pairs  *dataset.Pairs
	tamper tamperFunc
	mutex  sync.Mutex
	tasks  []*apiv1.RoundTask
}

func (r *recordingTrainer) TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	r.mutex.Lock()
	r.tasks = append(r.tasks, task)
	r.mutex.Unlock()
	result, err := r.StyleTrainer.TrainRound(ctx, task)
	if err == nil && r.tamper != nil {
		err = r.tamper(r.pairs, task, result)
	}
	return result, err
}

func startRecordedAgent(t *testing.T, home string, styleIndex int, builtIn studio.Model, trainer *recordingTrainer) *studiotest.Agent {
	directory := filepath.Join(t.TempDir(), privateText)
	require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(consortiumSeed, styleIndex).RenderPairs(dataset.MinPairCount, builtIn.ImageSize)))
	recorded := builtIn
	recorded.NewTrainer = func(pairs *dataset.Pairs, base []byte) (_ training.StyleTrainer, err error) {
		trainer.pairs = pairs
		trainer.StyleTrainer, err = builtIn.NewTrainer(pairs, base)
		return trainer, err
	}
	return studiotest.StartAgent(t, studio.Config{Home: home, DataDirectory: directory, SlotCount: 1, Models: []studio.Model{recorded}})
}

// auditMix runs one mix with an agent per element of tampers, and audits what the nodes received and stored.
func auditMix(t *testing.T, nodeCount int, expectedState apiv1.MixState, tampers ...tamperFunc) *audit {
	models := compute.ListBuiltInModels()
	builtIn, recorder, ctx := models[0], &requestRecorder{}, coordinatortest.NewContext(t)
	cluster := coordinatortest.StartConfiguredCluster(t, nodeCount, coordinator.Config{Models: []*apiv1.Model{builtIn.Definition}, WrapHandler: recorder.wrapHandler})
	studioIDs := []string{"paris", "lagos", "milan"}[:len(tampers)]
	var agents []*studiotest.Agent
	var trainers []*recordingTrainer
	for i, id := range studioIDs {
		trainers = append(trainers, &recordingTrainer{tamper: tampers[i]})
		agents = append(agents, startRecordedAgent(t, cluster.EnrollStudio(id).Home, i, builtIn, trainers[i]))
	}
	agents[0].RequestMix("coats", privateText, studioIDs[1:]...)
	agents[0].RequireFinalState("coats", expectedState)

	studios := map[string]auditedStudio{}
	for i, agent := range agents {
		agent.Stop()
		trainer := trainers[i].StyleTrainer
		studios[studioIDs[i]] = auditedStudio{trainer, trainers[i].tasks}
	}
	result := newAudit(t, builtIn.Definition, append(studioIDs, "node-1", "node-2", "node-3", "coats", "owner", "its training failed; its agent's log has the error")...)
	mixes, err := cluster.Admin.ListMixes(ctx, 0)
	require.NoError(t, err)
	receipts, err := cluster.Admin.ListReceipts(ctx, mixes[0].GetSpec().GetNumber())
	require.NoError(t, err)
	result.recomputeMix(mixes[0].GetSpec(), receipts, studios)

	messages := readState(t, cluster)
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
		messages = append(messages, readLog(t, cluster.GetHome(node.Name), node.Name)...)
	}
	for _, message := range append(messages, recorder.listMessages(t)...) {
		result.checkMessage(message)
	}
	return result
}

func TestPromise5CoordinatorGetsOnlySchemaFieldsAndTheTrainersDeltas(t *testing.T) {
	t.Parallel()
	failRound := func(*dataset.Pairs, *apiv1.RoundTask, *apiv1.RoundResult) error {
		return errors.New("cannot read " + privateText + ".png")
	}
	result := auditMix(t, 3, apiv1.MixState_MIX_STATE_PARTIAL, nil, nil, failRound)
	require.Empty(t, slices.Sorted(maps.Keys(result.violations)))
	require.GreaterOrEqual(t, len(result.seenDeltas[sourceRequest]), 2*int(result.layout.GetRoundCount()))
	require.GreaterOrEqual(t, len(result.seenDeltas[sourceLog]), 2*int(result.layout.GetRoundCount()))
}

// computeInkMoments returns the mean and the standard deviation of each pixel, which would normalize a generator's output.
func computeInkMoments(pairs *dataset.Pairs) (moments []byte) {
	for pixel := range pairs.Size * pairs.Size {
		var inks []float64
		for index := range pairs.GetCount() {
			inks = append(inks, float64(pairs.GetSketch(index)[pixel]))
		}
		mean, deviation := stat.MeanStdDev(inks, nil)
		moments = append(moments, byte(math.Round(mean)), byte(math.Round(deviation)))
	}
	return moments
}

// The coordinator accepts these deltas, because they have the right shape and norm. The audit must not.
func TestPromise5AuditDetectsPrivateDataEncodedAsADelta(t *testing.T) {
	t.Parallel()
	for name, getSecret := range map[string]func(*dataset.Pairs, *apiv1.RoundTask) []byte{
		"image":                    func(pairs *dataset.Pairs, _ *apiv1.RoundTask) []byte { return pairs.GetSketch(0) },
		"generator weights":        func(_ *dataset.Pairs, task *apiv1.RoundTask) []byte { return task.GetBase() },
		"normalization statistics": func(pairs *dataset.Pairs, _ *apiv1.RoundTask) []byte { return computeInkMoments(pairs) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			encodeSecret := func(pairs *dataset.Pairs, task *apiv1.RoundTask, result *apiv1.RoundResult) error {
				if isHead := len(result.GetWeights()) == len(task.GetRow()); isHead {
					secret := getSecret(pairs, task)
					for i := range min(len(secret), len(result.GetWeights())) {
						result.Weights[i] = float32(secret[i]) / 255
					}
				}
				return nil
			}
			violations := auditMix(t, 1, apiv1.MixState_MIX_STATE_COMPLETE, nil, encodeSecret).violations
			require.Subset(t, slices.Collect(maps.Keys(violations)), []string{
				"request: sketchmix.v1.Upload.payload", "log: sketchmix.state.v1.Upload.payload", "state: sketchmix.v1.Row.payload",
			})
		})
	}
}

func TestPromise5AuditDetectsFreeTextAndUnknownFields(t *testing.T) {
	models := compute.ListBuiltInModels()
	result := newAudit(t, models[0].Definition)
	encoded, err := proto.Marshal(&apiv1.DropMembersRequest{Reason: privateText})
	require.NoError(t, err)
	result.checkMessage(encodedMessage{sourceRequest, &apiv1.DropMembersRequest{}, encoded})
	result.checkMessage(encodedMessage{sourceRequest, &apiv1.MixReference{}, encoded})
	require.Equal(t, []string{"request: sketchmix.v1.DropMembersRequest.reason", "request: unknown or repeated field in sketchmix.v1.MixReference"},
		slices.Sorted(maps.Keys(result.violations)))
}
