package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/client"
)

func TestTentativeAgentIsFencedWithoutAConflictAndReplacesADeadOne(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	original := mix.cohort[0]
	original.startClient(client.Config{Instances: []uint64{1}})
	mix.runRounds(1, 1)
	rebooted := &testStudio{cluster: cluster, id: original.id, tls: original.tls, mixes: map[uint64]*mixView{}}
	rebooted.startClient(client.Config{Instances: []uint64{2}, IsInstanceTentative: func() bool { return true }})
	cluster.waitUntil(rebooted.wasFenced)
	original.Close()
	cluster.waitUntil(func() bool { return rebooted.getSynchronizationCount() > 0 })
	require.Zero(t, cluster.getStudioRecord(original.id).GetInstanceConflictUnixMs())
}
