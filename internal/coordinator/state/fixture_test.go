package state_test

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	testModelName = "test"
	tensorLength  = 16
	roundTimeout  = 20 * time.Second

	running   = apiv1.MixState_MIX_STATE_RUNNING
	waiting   = apiv1.MixState_MIX_STATE_WAITING
	expected  = apiv1.MemberRole_MEMBER_ROLE_EXPECTED
	optional  = apiv1.MemberRole_MEMBER_ROLE_OPTIONAL
	standby   = apiv1.MemberRole_MEMBER_ROLE_STANDBY
	skipped   = apiv1.MemberRole_MEMBER_ROLE_SKIPPED
	delivered = apiv1.MemberRole_MEMBER_ROLE_DELIVERED
	noRole    = apiv1.MemberRole_MEMBER_ROLE_UNSPECIFIED
)

var studioIDs = []string{"a", "b", "c", "d", "e", "f", "non-member"}

// fixture is a machine with one model and enrolled studios. It plays the leader and one serving node.
type fixture struct {
	t       require.TestingT
	store   kv.Memory
	machine *state.Machine
	layout  *model.Layout
	// backlogs holds the studios that send heartbeats.
	backlogs             map[string]uint32
	tick                 *statepb.Tick
	log                  []*statepb.Command
	results              []state.Result
	mixCount, purgeCount int
	stateHashes          []*statepb.StateHash
	replicaChecks        *errgroup.Group
}

type purgeCounter struct {
	kv.Memory
	count *int
}

func (p purgeCounter) PurgeDeletedValues() { *p.count++ }

// newFixture registers a plan of averagedRoundCount averaged rounds and rowRoundCount per-member rounds.
func newFixture(t require.TestingT, averagedRoundCount, rowRoundCount uint32) *fixture {
	f := &fixture{t: t, store: kv.Memory{}, backlogs: map[string]uint32{}, tick: &statepb.Tick{Term: 1}}
	f.reloadMachine()
	registered := newTestModel(t, averagedRoundCount, rowRoundCount)
	var err error
	f.layout, err = model.NewLayout(registered)
	require.NoError(t, err)
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}})
	for _, studio := range studioIDs {
		f.requireApplied(newInvite(studio, "invitation"))
		f.requireApplied(newEnroll(studio, "invitation", "key"))
		f.backlogs[studio] = 0
	}
	f.advanceTime(state.TickInterval)
	return f
}

func newTestModel(t require.TestingT, averagedRoundCount, rowRoundCount uint32) *apiv1.Model {
	manifest := &apiv1.Manifest{Name: testModelName, RoundTimeoutMs: uint64(roundTimeout.Milliseconds())}
	addPhase := func(name string, kind apiv1.TensorKind, roundCount uint32) []float32 {
		if roundCount == 0 {
			return nil
		}
		manifest.Tensors = append(manifest.Tensors, &apiv1.Tensor{
			Name: name, Shape: []uint32{tensorLength}, Kind: kind, FractionBits: 10, MaxDeltaNorm: 1 << 20, QuantizerStepPermille: 10,
		})
		manifest.Phases = append(manifest.Phases, &apiv1.Phase{RoundCount: roundCount, Tensors: []string{name}})
		return make([]float32, tensorLength)
	}
	shared := addPhase("trunk", apiv1.TensorKind_TENSOR_KIND_AVERAGED, averagedRoundCount)
	row := addPhase("head", apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, rowRoundCount)
	created, err := model.NewModel(manifest, shared, row)
	require.NoError(t, err)
	return created
}

func newInvite(studio, fingerprint string) *statepb.Command {
	return &statepb.Command{
		Studio:    studio,
		Operation: &statepb.Command_Invite{Invite: &statepb.Invite{InvitationFingerprint: []byte(fingerprint), ExpiresUnixMs: 1000}},
	}
}

func newEnroll(studio, invitationFingerprint, keyFingerprint string) *statepb.Command {
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_Enroll{Enroll: &statepb.Enroll{
		InvitationFingerprint: []byte(invitationFingerprint), KeyFingerprint: []byte(keyFingerprint),
		Sharing: &apiv1.Sharing{IsSharedWithAll: true},
	}}}
}

func newCreate(id string, cohort ...string) *statepb.Command {
	request := &apiv1.MixRequest{Id: id, Model: testModelName}
	for _, studio := range cohort {
		request.Cohort = append(request.Cohort, &apiv1.Share{Studio: studio, WeightPpm: 1000})
	}
	return &statepb.Command{Studio: cohort[0], Operation: &statepb.Command_CreateMix{CreateMix: request}}
}

func newCancel(studio string, mix uint64) *statepb.Command {
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_CancelMix{CancelMix: &apiv1.MixReference{Mix: mix}}}
}

func newApprove(studio string, mix uint64) *statepb.Command {
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_ApproveMix{ApproveMix: &apiv1.MixReference{Mix: mix}}}
}

func newDrop(studio string, mix uint64, dropped ...string) *statepb.Command {
	return &statepb.Command{
		Studio: studio, Operation: &statepb.Command_DropMembers{DropMembers: &apiv1.DropMembersRequest{Mix: mix, Studios: dropped}},
	}
}

func newSetSharing(studio string, sharing *apiv1.Sharing) *statepb.Command {
	return &statepb.Command{
		Studio: studio, Operation: &statepb.Command_SetSharing{SetSharing: &apiv1.SetSharingRequest{Sharing: sharing}},
	}
}

func newRemove(studio string) *statepb.Command {
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_RemoveStudio{RemoveStudio: &statepb.RemoveStudio{}}}
}

func newSettings(settings *apiv1.Settings) *statepb.Command {
	return &statepb.Command{Operation: &statepb.Command_UpdateSettings{UpdateSettings: settings}}
}

// newUpload returns a delta for the mix's open round that adds value to every weight.
func (f *fixture) newUpload(studio string, mix uint64, value float32) *statepb.Command {
	status := f.getStatus(mix)
	payload, err := f.layout.EncodeDelta(status.Phase, make([]float32, tensorLength), slices.Repeat([]float32{value}, tensorLength),
		apiv1.MaxBudgetBytes)
	require.NoError(f.t, err)
	if f.getMix(mix).Spec.IsSealed() && f.layout.IsPerMember(status.Phase) {
		payload = model.FrameHead(payload, true)
	}
	header := &apiv1.DeltaHeader{Mix: mix, Round: status.Round, BaseVersion: status.Version, Phase: status.Phase}
	command := newUploadCommand(studio, header, payload)
	command.DeltaNorm, _ = f.layout.MeasureDelta(status.Phase, payload)
	return command
}

func newUploadCommand(studio string, header *apiv1.DeltaHeader, payload []byte) *statepb.Command {
	upload := &statepb.Upload{Header: header, Digest: model.Digest(payload), Payload: payload}
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_Upload{Upload: upload}}
}

func (f *fixture) newPreview(studio string, mix uint64) *statepb.Command {
	header := &apiv1.DeltaHeader{Mix: mix, BaseVersion: f.getStatus(mix).Version, StyleRevision: 7}
	return newUploadCommand(studio, header, model.FrameHead(fmt.Append(nil, studio, header.BaseVersion), false))
}

func newPause(studio string, mix uint64, reason string) *statepb.Command {
	request := &apiv1.PauseMixesRequest{Mixes: []uint64{mix}, Reason: reason}
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_PauseMixes{PauseMixes: request}}
}

func newDelete(studio string, mix uint64) *statepb.Command {
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_DeleteMix{DeleteMix: &apiv1.MixReference{Mix: mix}}}
}

func newRaiseLevel(level uint32) *statepb.Command {
	return &statepb.Command{Operation: &statepb.Command_RaiseLevel{RaiseLevel: &statepb.RaiseLevel{Level: level}}}
}

func newClaim(upload *statepb.Command, clientToken uint64) *statepb.Command {
	delta := upload.GetUpload()
	offer := &apiv1.Offer{
		Header: delta.Header, SizeBytes: uint64(len(delta.Payload)), Digest: delta.Digest, ClientToken: clientToken,
	}
	return &statepb.Command{Studio: upload.Studio, Operation: &statepb.Command_Claim{Claim: offer}}
}

func newRelease(claim *statepb.Command) *statepb.Command {
	return &statepb.Command{Studio: claim.Studio, Operation: &statepb.Command_ReleaseClaim{ReleaseClaim: claim.GetClaim()}}
}

func (f *fixture) newSkip(studio string, mix uint64) *statepb.Command {
	return &statepb.Command{
		Studio: studio, Operation: &statepb.Command_Skip{Skip: &apiv1.Skip{Mix: mix, Round: f.getStatus(mix).Round}},
	}
}

// newComplete reports a generator for the mix's current version and members.
func (f *fixture) newComplete(mix uint64) *statepb.Command {
	current := f.getMix(mix)
	request := &apiv1.CompleteMixRequest{Mix: mix, Version: current.Status.Version}
	for _, member := range current.Status.Members {
		if member.IsActive() {
			request.MemberCount++
		}
	}
	return &statepb.Command{Studio: current.Spec.GetRequester(), Operation: &statepb.Command_CompleteMix{CompleteMix: request}}
}

func (f *fixture) reloadMachine() {
	var err error
	f.machine, err = state.Load(f.store)
	require.NoError(f.t, err)
}

// startReplicaCheck requires that a node that restarts with store, and then applies command, stores the same bytes as the fixture has
// now. Loading a large state takes far longer than a command, so the checks run on all cores and end with the test.
func (f *fixture) startReplicaCheck(t *testing.T, store kv.Memory, command *statepb.Command) {
	if f.replicaChecks == nil {
		f.replicaChecks = new(errgroup.Group)
		f.replicaChecks.SetLimit(runtime.GOMAXPROCS(0))
		t.Cleanup(func() { require.NoError(t, f.replicaChecks.Wait()) })
	}
	expectedStore, command := maps.Clone(f.store), command.CloneVT()
	f.replicaChecks.Go(func() error {
		machine, err := state.Load(store)
		if err == nil {
			_, _, err = machine.Apply(store, []*statepb.Command{command.CloneVT()})
		}
		if err == nil && !maps.EqualFunc(expectedStore, store, bytes.Equal) {
			assert.Equal(t, expectedStore, store, "the replicas differ after %v", command)
		}
		return err
	})
}

// applyCommand also requires that a restarted replica stores the same bytes, as it must from level 3 on. Property tests
// replay their whole logs instead, and benchmarks and presence reports are left out for speed.
func (f *fixture) applyCommand(command *statepb.Command) state.Result {
	if t, isExampleTest := f.t.(*testing.T); isExampleTest && f.machine.HasLevel3() && command.GetPresence() == nil {
		defer f.startReplicaCheck(t, maps.Clone(f.store), command)
	}
	results, changes, err := f.machine.Apply(purgeCounter{f.store, &f.purgeCount}, []*statepb.Command{command.CloneVT()})
	f.stateHashes = append(f.stateHashes, changes.StateHashes...)
	require.NoError(f.t, err)
	f.log, f.results = append(f.log, command), append(f.results, results[0])
	return results[0]
}

func (f *fixture) requireApplied(command *statepb.Command) state.Result {
	result := f.applyCommand(command)
	require.Nil(f.t, result.Refusal)
	return result
}

// requireRefused also requires that the store is unchanged.
func (f *fixture) requireRefused(command *statepb.Command, code apiv1.RefusalCode) {
	before := maps.Clone(f.store)
	require.Equal(f.t, code, f.applyCommand(command).Refusal.GetCode())
	require.Equal(f.t, before, f.store)
}

func (f *fixture) createMix(cohort ...string) uint64 {
	f.mixCount++
	return f.requireApplied(newCreate(fmt.Sprint("mix-", f.mixCount), cohort...)).Mix.Spec.Number
}

// uploadDeltas uploads one delta per studio, each to the round that is open by then.
func (f *fixture) uploadDeltas(mix uint64, studios ...string) {
	for _, studio := range studios {
		f.requireApplied(f.newUpload(studio, mix, 1))
	}
}

func (f *fixture) applyTick(elapsed time.Duration) {
	f.tick = &statepb.Tick{Term: f.tick.Term, MonotonicMs: f.tick.MonotonicMs + uint64(elapsed.Milliseconds())}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_Tick{Tick: f.tick}})
}

func (f *fixture) reportPresence(node string, studios ...string) {
	presence := &statepb.Presence{Node: node}
	for _, studio := range studios {
		presence.Heartbeats = append(presence.Heartbeats, &statepb.Heartbeat{Studio: studio, BacklogMs: new(f.backlogs[studio])})
	}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_Presence{Presence: presence}})
}

// advanceTime applies the presence reports and ticks of a healthy cluster.
func (f *fixture) advanceTime(duration time.Duration) {
	for ; duration > 0; duration -= state.PresenceInterval {
		f.reportPresence("node", slices.Sorted(maps.Keys(f.backlogs))...)
		f.applyTick(min(duration, state.PresenceInterval))
	}
}

// disconnectStudios stops their heartbeats and waits until they are offline.
func (f *fixture) disconnectStudios(studios ...string) {
	for _, studio := range studios {
		delete(f.backlogs, studio)
	}
	f.advanceTime(time.Duration(f.machine.GetSettings().OfflineTimeoutMs) * time.Millisecond)
}

func (f *fixture) connectStudio(studio string, backlogMs uint32) {
	f.backlogs[studio] = backlogMs
	f.advanceTime(state.TickInterval)
}

func (f *fixture) getMix(mix uint64) *apiv1.Mix {
	found, err := f.machine.GetMix(f.store, "", mix)
	require.NoError(f.t, err)
	return found
}

func (f *fixture) getStatus(mix uint64) *apiv1.MixStatus { return f.getMix(mix).Status }

func (f *fixture) getReceipts(mix uint64) []*apiv1.Receipt {
	receipts, err := f.machine.ListReceipts(f.store, mix)
	require.NoError(f.t, err)
	return receipts
}

func (f *fixture) requireRoles(mix uint64, mixState apiv1.MixState, roles ...apiv1.MemberRole) {
	status := f.getStatus(mix)
	var actual []apiv1.MemberRole
	for _, member := range status.Members {
		actual = append(actual, member.Role)
	}
	require.Equal(f.t, mixState, status.State)
	require.Equal(f.t, roles, actual)
}

// readWeights follows the chain as a studio would, verifying each hash.
func (f *fixture) readWeights(viewer string, mix uint64) *model.Weights {
	current := f.getMix(mix)
	weights := f.layout.NewWeights(current.Spec)
	checkpoint, err := f.machine.GetCheckpoint(f.store, viewer, mix)
	require.NoError(f.t, err)
	if checkpoint != nil {
		require.NoError(f.t, weights.LoadCheckpoint(checkpoint))
	}
	for weights.GetVersion() < current.Status.Version {
		version, err := f.machine.GetVersion(f.store, viewer, mix, weights.GetVersion()+1)
		require.NoError(f.t, err)
		require.NoError(f.t, weights.ApplyVersion(version))
	}
	return weights
}

func (f *fixture) countKeys(prefix byte) int {
	count := 0
	for key := range f.store {
		if key[0] == prefix {
			count++
		}
	}
	return count
}
