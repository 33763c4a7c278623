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
	requester.createMix("coats", "b")
	require.False(t, requester.watchUntilComplete("coats").GetIsOutdated())
	require.Len(t, callAgent(requester, requester.api.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes(), 1)
	page := callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{Page: &apiv1.StudioPage{Search: "RELATED", Size: 1}})
	require.Equal(t, "unrelated-0", page.GetPartners()[0].GetStudio())
	require.Equal(t, "unrelated-0", page.GetNextAfter())
	require.Less(t, requester.agent.byteCounts.Received.Load(), uint64(unrelatedCount*profileBytes/2))
}
