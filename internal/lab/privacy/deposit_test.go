package privacy

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// privateStyle is a named style of each depositor.
const privateStyle = "bridal"

// depositor is a studio of an audit of deposits.
type depositor struct {
	tampering
	// recipients are the studios with which it shares its default style.
	recipients []string

	id, home string
	agent    *studiotest.Agent
	pairs    *dataset.Pairs
}

// tamperedTrainer adds a secret to the deposit of the built-in trainer.
type tamperedTrainer struct {
	training.DepositTrainer
	secret    []byte
	isInTrunk bool
}

func (t tamperedTrainer) GetDeposit() training.Deposit {
	deposit := t.DepositTrainer.GetDeposit()
	if t.isInTrunk {
		addSecret(deposit.Trunk, t.secret)
	} else {
		addSecret(deposit.Head, t.secret)
	}
	return deposit
}

func getDepositModel() training.Model {
	models := gan.ListTestModels()
	return models[slices.IndexFunc(models, training.Model.UsesDeposits)]
}

// startAgent gives the studio a default style, and a named one that stays private.
func (d *depositor) startAgent(t *testing.T, cluster *coordinatortest.Cluster, styleIndex int) {
	builtIn, directory := getDepositModel(), filepath.Join(t.TempDir(), privateText)
	d.pairs = synthetic.NewStudio(1, styleIndex).RenderPairs(dataset.MinPairCount, builtIn.ImageSize)
	require.NoError(t, dataset.WritePairs(directory, d.pairs))
	require.NoError(t, dataset.WritePairs(filepath.Join(directory, "styles", privateStyle),
		synthetic.NewStudio(2, styleIndex).RenderPairs(dataset.MinPairCount, builtIn.ImageSize)))
	tampered := builtIn
	if d.getSecret != nil {
		tampered.NewDepositTrainer = func(base []byte) (training.DepositTrainer, error) {
			trainer, err := builtIn.NewDepositTrainer(base)
			return tamperedTrainer{trainer, d.getSecret(d.pairs, base), d.isInTrunk}, err
		}
	}
	d.home = t.TempDir()
	invitation, err := cluster.Admin.Invite(coordinatortest.NewContext(t), d.id, time.Hour)
	require.NoError(t, err)
	_, err = enrollment.Join(coordinatortest.NewContext(t), enrollment.JoinRequest{Token: invitation.Token, Home: d.home, Sharing: &apiv1.Sharing{}})
	require.NoError(t, err)
	d.agent = studiotest.StartAgent(t, studio.Config{Home: d.home, DataDirectory: directory, SlotCount: 1, Models: []training.Model{tampered}})
}

// auditDeposits runs two mixes of the first two studios, the second of which reuses a generator and adds the requester's
// private style. It audits what the nodes received and stored.
func auditDeposits(t *testing.T, nodeCount int, depositors ...*depositor) *audit {
	builtIn, recorder := getDepositModel(), &requestRecorder{}
	cluster := startRecordedCluster(t, nodeCount, builtIn, recorder)
	for index, next := range depositors {
		next.id = studioIDs[index]
		next.startAgent(t, cluster, index)
	}
	for _, next := range depositors {
		studiotest.CallMethod(t, next.agent.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{Studios: next.recipients}})
	}
	for _, next := range depositors {
		coordinatortest.WaitUntil(t, "the deposits of "+next.id+" are stored", func() bool {
			status := studiotest.CallMethod(t, next.agent.GetStatus, &apiv1.GetAgentStatusRequest{})
			return status.GetIsReady() && (len(next.recipients) == 0 ||
				len(status.GetDeposits()) > 0 && int(status.GetDeposits()[0].GetKeyCount()) == len(next.recipients))
		})
	}
	requester := depositors[0].agent
	requester.RequestMix("coats", privateText, studioIDs[1])
	requester.RequireFinalState("coats", apiv1.MixState_MIX_STATE_COMPLETE)
	studiotest.CallMethod(t, requester.CreateMix, &apiv1.CreateLocalMixRequest{
		Id: "dresses", Name: privateText + "-2", Style: new(privateStyle), Weights: []*apiv1.StudioWeight{{Studio: studioIDs[1]}},
	})
	requester.RequireFinalState("dresses", apiv1.MixState_MIX_STATE_COMPLETE)
	for _, next := range depositors {
		next.agent.Stop()
	}

	r := &recomputation{audit: newAudit(t, builtIn.Definition, slices.Concat(studioIDs, fixedTexts)...)}
	r.memberCount, r.mixCount = 2, 2
	sealedName, err := r.openKeyring(depositors[0].home).SealOwnStyles("dresses", []*apiv1.StudioWeight{{Style: privateStyle, Weight: 1}})
	require.NoError(t, err)
	require.NotContains(t, string(sealedName), privateStyle)
	r.explainValues(sealedName, fmt.Appendf(nil, "private-%x", model.Digest([]byte("dresses"))[:4]))
	mixes, receipts := listMixes(t, cluster)
	stored, requests := r.readNodes(cluster), recorder.listMessages(t, len(depositors))
	deltasByDigest := r.recomputeDeposits(builtIn, depositors, r.listPayloads(requests))
	for index, mix := range mixes {
		r.recomputeAverage(mix.GetSpec(), receipts[index], deltasByDigest)
	}
	for _, message := range append(stored, requests...) {
		r.checkMessage(message)
	}
	return r.audit
}

// recomputeDeposits derives the deposit of each shared style from its stored base, and returns its delta by the deposit's digest.
// Encryption is random, so it looks among received for the sealed head and for the keys, which only a recipient may be able to open.
func (r *recomputation) recomputeDeposits(builtIn training.Model, depositors []*depositor, received [][]byte) map[string][]byte {
	keyrings, deltasByDigest := map[string]*sealing.Keyring{}, map[string][]byte{}
	for _, next := range depositors {
		keyrings[next.id] = r.openKeyring(next.home)
	}
	for _, next := range depositors {
		base := readDefaultBase(r.t, next.home, builtIn.GetName())
		requireNoSketch(r.t, base.GetResult().GetBase(), next.pairs)
		trainer, err := builtIn.NewDepositTrainer(base.GetResult().GetBase())
		require.NoError(r.t, err)
		deposit := trainer.GetDeposit()
		delta, err := r.layout.EncodeDeposit(deposit.Trunk, budgetBytes)
		require.NoError(r.t, err)
		head, err := r.layout.EncodeHead(model.Head{Weights: deposit.Head, IsTeacherPoor: deposit.IsTeacherPoor}, budgetBytes)
		require.NoError(r.t, err)
		for _, payload := range received {
			sealedHead, hasDelta := bytes.CutPrefix(payload, delta)
			for _, recipient := range next.recipients {
				spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{
					Model: builtIn.GetName(), HeadKey: keyrings[recipient].GetPublicKey(), Cohort: []*apiv1.Share{{Studio: next.id}},
				}}
				for index := 0; hasDelta && index < len(received); index++ {
					plaintext, err := keyrings[recipient].OpenDepositHead(spec, 0, &apiv1.GetDepositResponse{
						Deposit: &apiv1.Deposit{StyleRevision: base.GetSources()[0].GetRevision()},
						Delta:   delta, SealedHead: sealedHead, WrappedKey: received[index],
					})
					if err == nil && bytes.Equal(plaintext, head) {
						require.False(r.t, bytes.Contains(sealedHead, head[len(head)/2:][:32]), "the head is not encrypted")
						r.explainValues(payload, delta, sealedHead, received[index])
						r.deltas[string(payload)], r.deltas[string(delta)], deltasByDigest[string(model.Digest(payload))] = true, true, delta
					}
				}
			}
		}
	}
	return deltasByDigest
}

// recomputeAverage explains a mix's version, unless it has a deposit that was not derived.
func (r *recomputation) recomputeAverage(spec *apiv1.MixSpec, receipts []*apiv1.Receipt, deltasByDigest map[string][]byte) {
	r.explainValues(model.HashGenesis(spec.GetNumber(), spec.GetRequest(), r.layout.GetDigest()))
	require.Len(r.t, receipts, 1)
	var deltas [][]byte
	for _, contribution := range receipts[0].GetContributions() {
		if deltas = append(deltas, deltasByDigest[string(contribution.GetDigest())]); deltas[len(deltas)-1] == nil {
			return
		}
	}
	update, _, err := r.layout.NewAverager(budgetBytes).AverageRound(deltas)
	require.NoError(r.t, err)
	r.explainVersion(r.layout.NewWeights(spec), &apiv1.Version{Receipt: receipts[0], Update: update})
}

func TestPromise5NodesGetOnlySharedDeposits(t *testing.T) {
	t.Parallel()
	// Nothing explains a deposit of milan, a key of lagos for milan, or one of a named style.
	result := auditDeposits(t, 3, &depositor{recipients: []string{"lagos", "milan"}}, &depositor{recipients: []string{"paris"}}, &depositor{})
	require.Empty(t, slices.Sorted(maps.Keys(result.violations)))
	for _, source := range []string{sourceRequest, sourceLog, sourceState} {
		require.Len(t, result.seenDeltas[source], 2, source)
	}
}

func TestPromise5PrivateRequesterDepositsNothing(t *testing.T) {
	t.Parallel()
	result := auditDeposits(t, 1, &depositor{}, &depositor{recipients: []string{"paris"}})
	require.Empty(t, slices.Sorted(maps.Keys(result.violations)))
	require.Len(t, result.seenDeltas[sourceRequest], 1)
}

func TestPromise5AuditDetectsPrivateDataInADeposit(t *testing.T) {
	t.Parallel()
	for name, tampered := range listTamperings() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := auditDeposits(t, 1, &depositor{}, &depositor{tampering: tampered, recipients: []string{"paris"}})
			require.Subset(t, slices.Collect(maps.Keys(result.violations)), []string{
				"request: sketchmix.v1.Upload.payload", "log: sketchmix.state.v1.Upload.payload", "state: sketchmix.v1.Row.payload",
			})
		})
	}
}
