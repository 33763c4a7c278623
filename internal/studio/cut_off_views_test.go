package studio

import (
	"fmt"
	"log/slog"
	"os"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// newOwnerClient returns a client without failover.
func (h *testHome) newOwnerClient() apiv1connect.AgentServiceClient {
	_, token, err := agentclient.ReadAddress(h.config.Home)
	require.NoError(h.t, err)
	return h.newDirectClient(token)
}

// recordStatus stores a change of the status of mix, as a last response of the coordinator would.
func (h *testHome) recordStatus(mix *apiv1.LocalMix, change func(*apiv1.MixStatus)) {
	change(mix.GetMix().GetStatus())
	require.NoError(h.t, h.agent.mixes.RecordResponse(mix.GetMix()))
}

func cancelStatus(status *apiv1.MixStatus) { status.State = apiv1.MixState_MIX_STATE_CANCELLED }

func TestCutOffAgentShowsNoMixThatItsStandbyCouldContradict(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	laptop, desk := startHomes(studios[0])
	laptop.createMix("replicated-end", "b")
	callAgent(laptop.testStudio, laptop.api.CancelMix, &apiv1.MixSelector{Mix: "replicated-end"})
	advanced, ended := laptop.createMix("unreplicated-version", "b"), laptop.createMix("unreplicated-end", "b")
	laptop.createMix("advanced-by-successor", "b")
	cluster.StopNode("node-1")
	desk.stopAgent()
	laptop.recordStatus(advanced, func(status *apiv1.MixStatus) { status.Version = 1 })
	laptop.recordStatus(ended, cancelStatus)

	studio, owner := laptop.testStudio, laptop.newOwnerClient()
	// The agent notices the cut-off during this call.
	listed, err := owner.ListMixes(laptop.ctx, connect.NewRequest(&apiv1.ListLocalMixesRequest{Limit: 1}))
	require.NoError(t, err)
	require.Len(t, listed.Msg.GetMixes(), 1)
	require.Equal(t, "replicated-end", listed.Msg.GetMixes()[0].GetMix().GetSpec().GetRequest().GetId())
	require.Equal(t, "3", listed.Header().Get(agentclient.OmittedMixCountHeader))
	for _, id := range []string{"unreplicated-version", "unreplicated-end", "advanced-by-successor"} {
		requireNotActing(t, getCallError(studio, owner.GetMix, &apiv1.MixSelector{Mix: id}))
		stream, err := owner.WatchMixes(laptop.ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: id}))
		require.NoError(t, err)
		require.False(t, stream.Receive())
		requireNotActing(t, stream.Err())
	}
	requireNotActing(t, getCallError(studio, owner.ListMixes, &apiv1.ListLocalMixesRequest{IncludesForeign: true}))
	require.NoError(t, getCallError(studio, owner.GetMix, &apiv1.MixSelector{Mix: "replicated-end"}))
}

func TestRestartedCutOffAgentShowsOnlyTheEndsThatItsStandbyHas(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	laptop, desk := startHomes(studios[0])
	laptop.createMix("replicated", "b")
	callAgent(laptop.testStudio, laptop.api.CancelMix, &apiv1.MixSelector{Mix: "replicated"})
	ended := laptop.createMix("unreplicated", "b")
	cluster.StopNode("node-1")
	desk.stopAgent()
	laptop.recordStatus(ended, cancelStatus)
	getMixError := func(id string) error {
		return getCallError(laptop.testStudio, laptop.newOwnerClient().GetMix, &apiv1.MixSelector{Mix: id})
	}
	for range 2 {
		laptop.stopAgent()
		laptop.startRoles()
		laptop.waitForAgent("the agent serves", func(*apiv1.AgentStatus) bool { return true })
		requireNotActing(t, getMixError("unreplicated"))
		require.NoError(t, getMixError("replicated"))
	}
}

func TestCutOffAgentShowsLiveMixesWhileItsStandbyIsOutOfSync(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	laptop, desk := startHomes(studios[0])
	desk.stopAgent()
	laptop.createMix("coats", "b")
	cluster.StopNode("node-1")
	owner := laptop.newOwnerClient()
	requireNotActing(t, getCallError(laptop.testStudio, owner.AddAccount, &apiv1.Account{Name: "anna"}))
	require.NoError(t, getCallError(laptop.testStudio, owner.GetMix, &apiv1.MixSelector{Mix: "coats"}))
}

func TestEndThatAnErrorReportsOutlastsAPowerLoss(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, partner := studios[0], studios[1]
	require.NoError(t, os.MkdirAll(pki.GetStateDirectory(partner.config.Home), 0o700))
	partner.config.fileSystem = vfs.NewCrashableMem()
	requester.blockRounds(0)
	partner.blockRounds(0)
	startAgents(studios...)
	selector := fmt.Sprint(requester.createMix("coats", "b").GetMix().GetSpec().GetNumber())
	mix := partner.waitForMix(selector, "the partner knows the mix", func(*apiv1.LocalMix) bool { return true })
	cluster.StopNode("node-1")
	(&testHome{testStudio: partner}).recordStatus(mix, cancelStatus)
	require.ErrorContains(t, getCallError(partner, partner.api.VetoMix, &apiv1.MixSelector{Mix: selector}), "has already ended")
	synced := partner.config.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	partner.stopAgent()
	survivor, err := store.Open(synced, store.GetDirectory(partner.config.Home), partner.agent.store.GetOwner(), slog.Default())
	require.NoError(t, err)
	defer survivor.Close()
	record, err := survivor.GetMix(mix.GetMix().GetSpec().GetNumber())
	require.NoError(t, err)
	require.True(t, record.GetMix().GetStatus().GetState().IsFinal())
}
