package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
)

func TestIdleSessionsSpreadAndAnUploadIsNotInterrupted(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		const studioCount, toleratedCount = 60, 60/3 + 32
		cluster := startCluster(t, 3)
		studios := cluster.startStudios(studioCount)
		studios[0].startClient(client.Config{
			Dial: studios[0].link.dialAddress, OnUploadProgress: func(*apiv1.DeltaHeader, int) { time.Sleep(4 * time.Second) },
		})
		cluster.waitUntil(func() bool { return studios[0].getSynchronizationCount() == 2 })
		for _, studio := range studios {
			studio.moveToNode(cluster.nodes[0])
		}
		mix, uploader := cluster.createMix(cluster.registerModel(largeDeltaBytes), 0, studios[:2]...), studios[0]
		sumSynchronizations := func(studios ...*testStudio) (sum int) {
			for _, studio := range studios {
				sum += studio.getSynchronizationCount()
			}
			return sum
		}
		uploaderCount, othersCount := sumSynchronizations(uploader), sumSynchronizations(studios[1:]...)

		require.NoError(t, mix.uploadDelta(0, 1)) // It takes 20 s.
		require.Equal(t, uploaderCount, sumSynchronizations(uploader))
		require.Equal(t, studioCount-toleratedCount, sumSynchronizations(studios[1:]...)-othersCount)
		time.Sleep(10 * time.Second)
		require.Equal(t, studioCount-toleratedCount, sumSynchronizations(studios...)-othersCount-uploaderCount)
		require.EqualValues(t, studioCount, cluster.sumMetric("sketchmix_sessions"))
	})
}

func TestRepeatedUploadsArePacedAndNewOnesAreNot(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		const deltaBytes, uploadCount = 30_000, 220 // 1.7 MB more than the burst and the credit
		cluster := startCluster(t, 1)
		layout := cluster.registerModel(deltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = uploadCount })
		mix, startTime := cluster.createMix(layout, 0, cluster.startStudios(2)...), time.Now()
		mix.runRounds(1, uploadCount)
		require.Less(t, time.Since(startTime), time.Second)
		for range uploadCount {
			require.NoError(t, mix.uploadDelta(0, uploadCount))
		}
		require.Greater(t, time.Since(startTime), time.Second)
	})
}
