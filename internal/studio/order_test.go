package studio

import (
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// deliveryLog records the delivered versions of a studio's only mix, over all of its processes.
type deliveryLog struct {
	client.NopObserver
	mutex    sync.Mutex
	versions []uint32
}

func (d *deliveryLog) ObserveDelivery(_ uint64, receipt *apiv1.Receipt) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.versions = append(d.versions, receipt.GetVersion())
}

func (d *deliveryLog) getVersions() []uint32 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.versions)
}

// startUnsyncedMix returns a requester that has received all averaged versions of mix "coats" and has synced none of them:
// its training is blocked, so it uploads nothing, and the other two members form the quorum.
func startUnsyncedMix(t *testing.T) (*coordinatortest.Cluster, *testStudio, *deliveryLog) {
	cluster, studios := enrollStudios(t, 3, newTestModel(t, testModelName, 300*time.Millisecond))
	requester, deliveries := studios[0], &deliveryLog{}
	require.NoError(t, os.MkdirAll(pki.GetStateDirectory(requester.config.Home), 0o700))
	requester.config.fileSystem, requester.config.Observer = vfs.NewCrashableMem(), deliveries
	requester.blockRounds(0)
	for _, member := range studios[1:] {
		member.blockRounds(averagedRoundCount)
	}
	startAgents(requester)
	requester.createMix("coats", "b", "c")
	require.NoError(t, requester.agent.store.Sync())
	startAgents(studios[1:]...)
	coordinatortest.WaitUntil(
		t,
		"the last averaged version is delivered",
		func() bool { return slices.Contains(deliveries.getVersions(), averagedRoundCount) },
	)
	return cluster, requester, deliveries
}

// restartAfterPowerLoss restarts the agent with only the writes that it has synced.
func (s *testStudio) restartAfterPowerLoss() {
	survivor := s.config.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	s.stopAgent()
	s.config.fileSystem = survivor
	s.startAgent()
}

func TestNoOlderVersionIsDeliveredAfterPowerLoss(t *testing.T) {
	_, requester, deliveries := startUnsyncedMix(t)
	deliveryCount := len(deliveries.getVersions())
	requester.restartAfterPowerLoss()
	coordinatortest.WaitUntil(t, "the restarted agent has caught up", func() bool {
		return slices.Contains(deliveries.getVersions()[deliveryCount:], averagedRoundCount)
	})
	require.IsNonDecreasing(t, deliveries.getVersions())
}

func TestNoOlderVersionIsShownAfterPowerLoss(t *testing.T) {
	readers := map[string]func(*testStudio) *apiv1.LocalMix{
		"GetMix": func(s *testStudio) *apiv1.LocalMix {
			return callAgent(s, s.api.GetMix, &apiv1.MixSelector{Mix: "coats"})
		},
		"ListMixes": func(s *testStudio) *apiv1.LocalMix {
			return callAgent(s, s.api.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes()[0]
		},
		"WatchMixes": func(s *testStudio) *apiv1.LocalMix {
			stream, err := s.api.WatchMixes(s.ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: "coats"}))
			require.NoError(s.t, err)
			defer stream.Close()
			require.True(s.t, stream.Receive())
			return stream.Msg()
		},
	}
	for name, readMix := range readers {
		t.Run(name, func(t *testing.T) {
			cluster, requester, _ := startUnsyncedMix(t)
			cluster.StopNode("node-1")
			require.EqualValues(t, averagedRoundCount, readMix(requester).GetMix().GetStatus().GetVersion())
			requester.restartAfterPowerLoss()
			require.EqualValues(t, averagedRoundCount, readMix(requester).GetMix().GetStatus().GetVersion())
		})
	}
}

func TestRestartedAgentKeepsItsVersionWhenARestoreFailsItsMix(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	blocker := requester.blockRounds(2)
	startAgents(requester)
	requester.createMix("coats", "b")
	restore := backUpCluster(t, cluster)
	startAgents(studios[1])
	blocker.waitUntilReached(t)
	requester.stopAgent()
	restore()
	requester.startAgent()
	require.EqualValues(t, 2, requester.requireFinalState("coats", stateFailed).GetMix().GetStatus().GetVersion())
}

func TestResponseAheadOfTheSessionIsNotFollowedByAnOlderView(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	response := requester.createMix("coats", "b").GetMix()
	response.Status.Version++
	response.Status.Round++
	require.NoError(t, requester.agent.mixes.RecordResponse(response))
	require.EqualValues(
		t,
		1,
		callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetMix().GetStatus().GetVersion(),
	)
}

func TestNoOlderVersionIsShownWithAnOldCopyOfTheStateDirectory(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, stateDirectory := studios[0], pki.GetStateDirectory(studios[0].config.Home)
	blocker := studios[1].blockRounds(2)
	startAgents(requester)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	requester.stopAgent()
	oldState := copyDirectory(t, stateDirectory)
	startAgents(studios...)
	requester.waitForMix("coats", "has version 2", func(mix *apiv1.LocalMix) bool { return mix.GetMix().GetStatus().GetVersion() == 2 })
	requester.stopAgent()
	cluster.StopNode("node-1")
	require.NoError(t, os.RemoveAll(stateDirectory))
	require.NoError(t, os.Rename(oldState, stateDirectory))
	requester.startAgent()
	require.EqualValues(t, 2, callAgent(requester, requester.api.GetMix, selector).GetMix().GetStatus().GetVersion())
	cluster.StartNode("node-1")
	close(blocker.opened)
	requester.requireFinalState("coats", stateComplete)
}
