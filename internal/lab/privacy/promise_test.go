package privacy

import (
	"context"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// privateText is in the data directories' names, the mix's name and a trainer's error. The audit does not explain it.
const privateText = "unreleased-collection"

var errTrainingFailed = errors.New("cannot read " + privateText + ".png")

// tampering changes a trainer's results.
type tampering struct {
	// getSecret, if not nil, returns bytes that are added to each head, or of each trunk if isInTrunk is set.
	getSecret func(pairs *dataset.Pairs, base []byte) []byte
	isInTrunk bool
	// failsOnce makes the first final head fail with privateText.
	failsOnce bool
	// vetoesMix makes every task fail with privateText, and then the owner veto the mix, which ends as partial.
	vetoesMix bool
	// vetoesAfterRounds delays that veto until the last averaged round, which then has a merged update.
	vetoesAfterRounds bool
	// isPrivate makes the owner share the style with no studio.
	isPrivate bool
}

// recordingTrainer is the built-in trainer of one agent.
type recordingTrainer struct {
	training.StyleTrainer
	tampering
	pairs     *dataset.Pairs
	base      []byte
	hasFailed atomic.Bool

	mutex sync.Mutex // guards tasks
	tasks []*apiv1.TrainingTask
}

func (r *recordingTrainer) recordResult(task *apiv1.TrainingTask, weights []float32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tasks = append(r.tasks, task)
	if r.getSecret != nil && r.isInTrunk == (task.GetRound() != nil) {
		addSecret(weights, r.getSecret(r.pairs, r.base))
	}
}

func addSecret(weights []float32, secret []byte) {
	for index := range min(len(secret), len(weights)) {
		weights[index] += float32(secret[index]) / 1024
	}
}

func (r *recordingTrainer) TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	if r.vetoesMix {
		return nil, errTrainingFailed
	}
	result, err := r.StyleTrainer.TrainRound(ctx, task)
	r.recordResult(&apiv1.TrainingTask{Round: task}, result.GetWeights())
	return result, err
}

func (r *recordingTrainer) TrainHead(ctx context.Context, task *apiv1.HeadTask) (*apiv1.HeadResult, error) {
	if r.vetoesMix || r.failsOnce && !task.GetIsPreview() && !r.hasFailed.Swap(true) {
		return nil, errTrainingFailed
	}
	result, err := r.StyleTrainer.TrainHead(ctx, task)
	r.recordResult(&apiv1.TrainingTask{Head: task}, result.GetWeights())
	return result, err
}

func startRecordedAgent(
	t *testing.T, home string, styleIndex int, builtIn training.Model, trainer *recordingTrainer,
) *studiotest.Agent {
	directory := filepath.Join(t.TempDir(), privateText)
	pairs := synthetic.NewStudio(1, styleIndex).RenderPairs(dataset.MinPairCount, builtIn.ImageSize)
	require.NoError(t, dataset.WritePairs(directory, pairs))
	recorded := builtIn
	recorded.NewTrainer = func(base []byte) (_ training.StyleTrainer, err error) {
		trainer.base = base
		trainer.StyleTrainer, err = builtIn.NewTrainer(base)
		return trainer, err
	}
	trainer.pairs = pairs
	return studiotest.StartAgent(t, studio.Config{
		Home: home, DataDirectory: directory, SlotCount: 1, Models: []training.Model{recorded},
	})
}

func startRecordedCluster(t *testing.T, nodeCount int, builtIn training.Model, recorder *requestRecorder) *coordinatortest.Cluster {
	return coordinatortest.StartConfiguredCluster(t, nodeCount, coordinator.Config{
		Models: []*apiv1.Model{builtIn.Definition}, WrapHandler: recorder.wrapHandler,
	})
}

func listMixes(t *testing.T, cluster *coordinatortest.Cluster) (mixes []*apiv1.Mix, receipts [][]*apiv1.Receipt) {
	ctx := coordinatortest.NewContext(t)
	mixes, err := cluster.Admin.ListMixes(ctx, 0)
	require.NoError(t, err)
	receipts = make([][]*apiv1.Receipt, len(mixes))
	for index, mix := range mixes {
		receipts[index], err = cluster.Admin.ListReceipts(ctx, mix.GetSpec().GetNumber())
		require.NoError(t, err)
	}
	return mixes, receipts
}

var studioIDs = []string{"paris", "lagos", "milan"}

// auditMix runs one mix with an agent per element of tamperings, and audits what the nodes received and stored.
func auditMix(t *testing.T, nodeCount int, tamperings ...tampering) *audit {
	builtIn, recorder := gan.ListTestModels()[0], &requestRecorder{}
	cluster, studioIDs := startRecordedCluster(t, nodeCount, builtIn, recorder), studioIDs[:len(tamperings)]
	var agents []*studiotest.Agent
	var trainers []*recordingTrainer
	var homes []string
	for index, id := range studioIDs {
		trainers = append(trainers, &recordingTrainer{tampering: tamperings[index]})
		homes = append(homes, cluster.EnrollStudio(id).Home)
		agents = append(agents, startRecordedAgent(t, homes[index], index, builtIn, trainers[index]))
	}
	if tamperings[0].isPrivate {
		studiotest.CallMethod(t, agents[0].SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{}})
	}
	agents[0].RequestMix("coats", privateText, studioIDs[1:]...)
	expectedState := apiv1.MixState_MIX_STATE_COMPLETE
	for index, trainer := range trainers {
		if trainer.vetoesMix {
			coordinatortest.WaitUntil(t, "the failing member has paused the mix", func() bool {
				mix := studiotest.CallMethod(t, agents[0].GetMix, &apiv1.MixSelector{Mix: "coats"}).GetMix()
				return mix.GetStatus().GetMembers()[index].GetPauseReason() != ""
			})
			if trainer.vetoesAfterRounds {
				coordinatortest.WaitUntil(t, "the averaged rounds have ended", func() bool {
					mix := studiotest.CallMethod(t, agents[0].GetMix, &apiv1.MixSelector{Mix: "coats"})
					return mix.GetMix().GetStatus().GetIsCatchUp()
				})
			}
			studiotest.CallMethod(t, agents[index].VetoMix, &apiv1.MixSelector{Mix: "1"})
			expectedState = apiv1.MixState_MIX_STATE_PARTIAL
		}
	}
	agents[0].RequireFinalState("coats", expectedState)

	r := &recomputation{audit: newAudit(t, builtIn.Definition, slices.Concat(studioIDs, fixedTexts)...)}
	for index, agent := range agents {
		agent.Stop()
		r.addMember(builtIn, trainers[index], homes[index])
	}
	mixes, receipts := listMixes(t, cluster)
	r.spec, r.memberCount, r.mixCount = mixes[0].GetSpec(), len(agents), len(mixes)
	messages, requests := r.readNodes(cluster), recorder.listMessages(t, len(agents))
	r.recomputeMix(receipts[0], r.listPayloads(requests))
	for _, message := range append(messages, requests...) {
		r.checkMessage(message)
	}
	return r.audit
}

// fixedTexts are the texts, other than studio IDs and the model's names, that a node may see.
var fixedTexts = []string{
	"node-1", "node-2", "node-3", "coats", "dresses", "owner", "admin",
	"its training fails and is being retried; its agent's log has the error", "its owner vetoed the mix",
	"its training fails and is being retried",
}

func TestPromise5CoordinatorGetsOnlyFieldsDeltasAndSealedHeads(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		thirdMember tampering
		headCount   int
	}{
		"complete": {tampering{failsOnce: true}, 3}, "partial": {tampering{vetoesMix: true}, 2},
		"merged": {tampering{vetoesMix: true, vetoesAfterRounds: true}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := auditMix(t, 3, tampering{}, tampering{}, testCase.thirdMember)
			require.Empty(t, slices.Sorted(maps.Keys(result.violations)))
			_, roundCount := result.layout.CountAveragedRounds()
			const quorum = 2
			require.GreaterOrEqual(t, len(result.seenDeltas[sourceRequest]), quorum*int(roundCount)+testCase.headCount)
			require.GreaterOrEqual(t, len(result.seenDeltas[sourceLog]), quorum*int(roundCount)+testCase.headCount)
			require.Len(t, result.seenDeltas[sourceState], testCase.headCount)
			if testCase.thirdMember.vetoesAfterRounds {
				require.True(t, result.hasSeenMergedUpdate)
			}
		})
	}
}

func TestPromise5PrivateRequesterUploadsNothing(t *testing.T) {
	t.Parallel()
	// The audit would report any delta of this requester, because it could not recompute it.
	requester := tampering{isPrivate: true, isInTrunk: true, getSecret: func(_ *dataset.Pairs, base []byte) []byte { return base }}
	result := auditMix(t, 1, requester, tampering{})
	require.Empty(t, result.violations)
	_, roundCount := result.layout.CountAveragedRounds()
	require.Len(t, result.seenDeltas[sourceRequest], int(roundCount)+1, "the partner's deltas and its head")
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

// listTamperings returns uploads that the coordinator accepts, because they have the right shape and norm, or are sealed.
func listTamperings() map[string]tampering {
	getImage := func(pairs *dataset.Pairs, _ []byte) []byte { return pairs.GetSketch(0) }
	return map[string]tampering{
		"image in a delta":         {getSecret: getImage, isInTrunk: true},
		"image in a head":          {getSecret: getImage},
		"generator weights":        {getSecret: func(_ *dataset.Pairs, base []byte) []byte { return base }, isInTrunk: true},
		"normalization statistics": {getSecret: func(pairs *dataset.Pairs, _ []byte) []byte { return computeInkMoments(pairs) }},
	}
}

func TestPromise5AuditDetectsPrivateDataInADeltaOrAHead(t *testing.T) {
	t.Parallel()
	for name, tampered := range listTamperings() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storedField := "state: sketchmix.v1.Row.payload"
			if tampered.isInTrunk {
				storedField = "state: sketchmix.v1.Version.update"
			}
			require.Subset(t, slices.Collect(maps.Keys(auditMix(t, 1, tampering{}, tampered).violations)), []string{
				"request: sketchmix.v1.Upload.payload", "log: sketchmix.state.v1.Upload.payload", storedField,
			})
		})
	}
}

func TestPromise5AuditDetectsFreeTextAndUnknownFields(t *testing.T) {
	result := newAudit(t, gan.ListTestModels()[0].Definition)
	encoded, err := proto.Marshal(&apiv1.DropMembersRequest{Reason: privateText})
	require.NoError(t, err)
	result.checkMessage(encodedMessage{sourceRequest, &apiv1.DropMembersRequest{}, encoded})
	result.checkMessage(encodedMessage{sourceRequest, &apiv1.MixReference{}, encoded})
	require.Equal(t, []string{
		"request: sketchmix.v1.DropMembersRequest.reason", "request: unknown or repeated field in sketchmix.v1.MixReference",
	}, slices.Sorted(maps.Keys(result.violations)))
}
