package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowApplyDelay lets a node apply a proposal of its own often enough, and each after 1 to 2 times that delay.
const slowApplyDelay = 1800 * time.Millisecond

func TestLaggingNodeShedsItsClientsUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 3, 2, smallDeltaBytes)
	lagging, studio := cluster.findNode(false), mix.cohort[0]
	studio.moveToNode(lagging)
	synchronizationCount := studio.getSynchronizationCount()
	lagging.applyDelay.Store(int64(slowApplyDelay))
	cluster.waitUntil(func() bool { return studio.getSynchronizationCount() > synchronizationCount })
	mix.runRounds(1, 2)
	require.False(t, lagging.server.CanServe())
	lagging.applyDelay.Store(0)
	cluster.waitUntil(lagging.server.CanServe)
	mix.requireFullRounds(2)
	cluster.checkHistory()
}

func TestEquallySlowNodesKeepTheirClients(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 3, 3, smallDeltaBytes)
	var dialCounts []int64
	for i, studio := range mix.cohort {
		studio.moveToNode(cluster.nodes[i])
		dialCounts = append(dialCounts, studio.link.dialCount.Load())
	}
	for _, node := range cluster.nodes {
		node.applyDelay.Store(int64(slowApplyDelay))
	}
	mix.runRounds(1, 2)
	for i, studio := range mix.cohort {
		require.Equal(t, dialCounts[i], studio.link.dialCount.Load())
		cluster.nodes[i].applyDelay.Store(0)
	}
}
