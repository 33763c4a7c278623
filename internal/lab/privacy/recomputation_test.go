package privacy

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const budgetBytes = apiv1.MaxBudgetBytes

// recomputation derives every upload, update, checkpoint and hash of a mix from the initial weights and the studios' bases,
// and explains them to an audit.
type recomputation struct {
	*audit
	spec    *apiv1.MixSpec
	members []*auditedMember
	// payloads holds the derived uploads by digest.
	payloads map[string]model.Delta
}

// auditedMember is what the audit takes from a studio: a new trainer without the pairs, and the random inputs of its tasks.
type auditedMember struct {
	trainer training.StyleTrainer
	keyring *sealing.Keyring
	tasks   []*apiv1.TrainingTask
	// localStates holds the local states that were derived so far. A task may start from no other.
	localStates map[string]bool
	// residual is the quantization error of the member's last committed delta.
	residual []float32
}

func (r *recomputation) addMember(builtIn training.Model, recorded *recordingTrainer, home string) {
	requireNoSketch(r.t, recorded.base, recorded.pairs)
	trainer, err := builtIn.NewTrainer(recorded.base)
	require.NoError(r.t, err)
	r.members = append(r.members, &auditedMember{
		trainer: trainer, keyring: r.openKeyring(home), tasks: recorded.tasks, localStates: map[string]bool{"": true},
	})
}

// requireNoSketch checks a base, from which alone a studio's uploads are derived.
func requireNoSketch(t *testing.T, base []byte, pairs *dataset.Pairs) {
	for index := range pairs.GetCount() {
		require.False(t, bytes.Contains(base, pairs.GetSketch(index)), "the base holds real sketch %d", index)
	}
}

func readDefaultBase(t *testing.T, home, modelName string) *apiv1.StoredBase {
	encoded, err := blobfile.Read(filepath.Join(styles.GetBaseDirectory(home), modelName+"-.base"))
	require.NoError(t, err)
	stored := &apiv1.StoredBase{}
	require.NoError(t, proto.Unmarshal(encoded, stored))
	stored.Result, err = styles.DecompressResult(stored.GetResult())
	require.NoError(t, err)
	return stored
}

// openKeyring explains the public key.
func (r *recomputation) openKeyring(home string) *sealing.Keyring {
	keyring, err := sealing.OpenKeyring(home)
	require.NoError(r.t, err)
	r.explainValues(keyring.GetPublicKey())
	return keyring
}

// readNodes stops the nodes, and returns the records of their state and the commands in their logs.
func (r *recomputation) readNodes(cluster *coordinatortest.Cluster) []encodedMessage {
	messages := readState(r.t, cluster)
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
		log := readLog(r.t, cluster.GetHome(node.Name), node.Name)
		r.recomputeStateHashes(log)
		messages = append(messages, log...)
	}
	return messages
}

// listPayloads returns every byte string in messages.
func (r *recomputation) listPayloads(messages []encodedMessage) (payloads [][]byte) {
	for _, encoded := range messages {
		require.NoError(r.t, proto.Unmarshal(encoded.data, encoded.message))
		require.NoError(r.t, protorange.Range(encoded.message.ProtoReflect(), func(path protopath.Values) error {
			if payload, isBytes := path.Index(-1).Value.Interface().([]byte); isBytes {
				payloads = append(payloads, payload)
			}
			return nil
		}))
	}
	return payloads
}

// recomputeMix takes from receipts only which uploads each round included, and stops at one that it cannot derive.
// Encryption is random, so it looks for the sealed heads among received.
func (r *recomputation) recomputeMix(receipts []*apiv1.Receipt, received [][]byte) {
	weights, averager := r.layout.NewWeights(r.spec), r.layout.NewAverager(budgetBytes)
	r.payloads = map[string]model.Delta{}
	r.explainValues(model.HashGenesis(r.spec.GetNumber(), r.spec.GetRequest(), r.layout.GetDigest()))
	for _, receipt := range receipts {
		if receipt.GetVersion() == 0 {
			continue
		}
		for memberIndex, member := range r.members {
			for _, task := range member.tasks {
				if round := task.GetRound(); round != nil && round.GetVersion() == weights.GetVersion() {
					r.recomputeDelta(member, round, weights.GetShared())
				} else if head := task.GetHead(); head != nil && head.GetVersion() == weights.GetVersion() {
					r.recomputeHead(memberIndex, head, weights.GetShared(), received)
				}
			}
		}
		version := r.recomputeVersion(receipt, averager)
		if version == nil {
			return
		}
		r.explainVersion(weights, version)
	}
}

// explainVersion applies version to weights.
func (r *recomputation) explainVersion(weights *model.Weights, version *apiv1.Version) {
	if len(version.GetReceipt().GetMergedUpdateDigest()) > 0 {
		merged, err := weights.ComputeMergedUpdate(version.GetUpdate())
		require.NoError(r.t, err)
		r.explainValues(merged)
	}
	require.NoError(r.t, weights.ApplyVersion(version))
	checkpoint := weights.EncodeCheckpoint()
	r.explainValues(weights.GetHash(), version.GetUpdate(), checkpoint.GetShared(), checkpoint.GetVelocity())
}

func (r *recomputation) explainUpload(upload model.Delta) {
	r.payloads[string(model.Digest(upload.Payload))], r.deltas[string(upload.Payload)] = upload, true
	r.explainValues(upload.Payload)
}

func (r *recomputation) recomputeDelta(member *auditedMember, recorded *apiv1.RoundTask, trunk []float32) {
	require.True(r.t, member.localStates[string(recorded.GetLocalState())], "local state of version %d", recorded.GetVersion())
	task := proto.CloneOf(recorded)
	task.Shared = trunk
	result, err := member.trainer.TrainRound(r.t.Context(), task)
	require.NoError(r.t, err)
	member.localStates[string(result.GetLocalState())] = true
	delta, err := r.layout.EncodeDeltaWithFeedback(0, trunk, result.GetWeights(), member.residual, budgetBytes)
	require.NoError(r.t, err)
	r.explainUpload(delta)
}

func (r *recomputation) recomputeHead(memberIndex int, recorded *apiv1.HeadTask, trunk []float32, received [][]byte) {
	member, task := r.members[memberIndex], proto.CloneOf(recorded)
	require.True(r.t, member.localStates[string(recorded.GetLocalState())], "local state of a head")
	task.Shared = trunk
	result, err := member.trainer.TrainHead(r.t.Context(), task)
	require.NoError(r.t, err)
	member.localStates[string(result.GetLocalState())] = true
	var expected []byte
	if len(result.GetWeights()) > 0 {
		head := model.Head{Weights: result.GetWeights(), IsTeacherPoor: result.GetIsTeacherPoor()}
		expected, err = r.layout.EncodeHead(head, budgetBytes)
		require.NoError(r.t, err)
	}
	for _, payload := range received {
		plaintext, _, err := r.members[0].keyring.OpenHead(r.spec, memberIndex, payload)
		if err == nil && bytes.Equal(plaintext, expected) {
			require.False(r.t, len(expected) > 0 && bytes.Contains(payload, expected), "the head is not encrypted")
			r.explainUpload(model.Delta{Payload: payload})
		}
	}
}

// recomputeVersion returns nil if a contribution was not derived.
func (r *recomputation) recomputeVersion(receipt *apiv1.Receipt, averager *model.Averager) *apiv1.Version {
	version := &apiv1.Version{Receipt: receipt}
	var included [][]byte
	for _, contribution := range receipt.GetContributions() {
		upload, isDerived := r.payloads[string(contribution.GetDigest())]
		if !isDerived {
			return nil
		}
		included, r.members[contribution.GetMemberIndex()].residual = append(included, upload.Payload), upload.Residual
	}
	if !r.layout.IsPerMember(receipt.GetPhase()) {
		var err error
		version.Update, _, err = averager.AverageRound(included)
		require.NoError(r.t, err)
	}
	return version
}

// recomputeStateHashes explains the state hashes that follow from the commands of one node's log, which are audited themselves.
func (r *recomputation) recomputeStateHashes(log []encodedMessage) {
	store := kv.Memory{}
	machine, err := state.Load(store)
	require.NoError(r.t, err)
	for _, encoded := range log {
		command, err := state.DecodeCommand(encoded.data)
		require.NoError(r.t, err)
		_, changes, err := machine.Apply(store, []*statepb.Command{command})
		require.NoError(r.t, err)
		for _, stateHash := range changes.StateHashes {
			r.explainValues(stateHash.GetHash())
		}
	}
}
