package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOneRequestersBacklogDoesNotStarveAnothersDownload(t *testing.T) {
	s := &subscription{
		client: &Client{config: Config{Studio: "partner"}}, queuedMixes: map[uint64]*trackedMix{},
		requesterDownloadCounts: map[string]int{},
	}
	startDownloads := func(requester string, numbers ...uint64) (started []uint64) {
		for _, number := range numbers {
			s.queuedMixes[number] = &trackedMix{
				position: KnownMix{Mix: number},
				spec:     &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: requester}, {Studio: "partner"}}}},
				status:   &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{Role: apiv1.MemberRole_MEMBER_ROLE_EXPECTED}, {Role: apiv1.MemberRole_MEMBER_ROLE_EXPECTED}}},
			}
		}
		for mix := s.selectDownload(); mix != nil; mix = s.selectDownload() {
			delete(s.queuedMixes, mix.position.Mix)
			s.downloadCount++
			s.requesterDownloadCounts[mix.getRequester()]++
			started = append(started, mix.position.Mix)
		}
		return started
	}
	require.Equal(t, []uint64{1, 2, 3, 4}, startDownloads("busy", 1, 2, 3, 4, 5, 6))
	require.Equal(t, []uint64{7}, startDownloads("other", 7, 8))
	s.downloadCount, s.requesterDownloadCounts = 3, map[string]int{"busy": 3}
	require.Equal(t, []uint64{8}, startDownloads("other"))

	s.downloadCount, s.requesterDownloadCounts = 4, map[string]int{"a": 1, "b": 1, "c": 1, "d": 1}
	require.Empty(t, startDownloads("e", 9))
	require.Equal(t, []uint64{10}, startDownloads("partner", 10, 11), "an own mix passes any number of requesters")
	s.downloadCount, s.requesterDownloadCounts = 3, map[string]int{"a": 1, "b": 1, "partner": 1}
	require.Equal(t, []uint64{11}, startDownloads("partner"))
}
