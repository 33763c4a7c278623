package studio

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestMixDoesNotDownloadUnrelatedPartners(t *testing.T) {
	const unrelatedCount, profileBytes = 10, 60_000
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	for index := range unrelatedCount {
		profile := &apiv1.StudioProfile{Models: []string{strings.Repeat("m", profileBytes)}}
		require.NoError(t, cluster.EnrollStudio(fmt.Sprint("unrelated-", index)).NewClient(t).SetProfile(requester.ctx, profile))
	}
	startAgents(studios...)
	for _, id := range []string{"first", "second"} {
		startBytes := requester.agent.byteCounts.Received.Load()
		requester.createMix(id, "b")
		require.False(t, requester.watchUntilComplete(id).GetIsOutdated())
		if id == "second" {
			require.Less(t, requester.agent.byteCounts.Received.Load()-startBytes, uint64(unrelatedCount*profileBytes/2))
		}
	}
}
