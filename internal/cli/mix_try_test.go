package cli

import (
	"context"
	"image/png"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
)

func TestTrialDrawsTheLargestAllowedShare(t *testing.T) {
	t.Parallel()
	cluster, data := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...), t.TempDir()
	requester, owner := testHome{t, cluster.EnrollStudio("studio-a").Home}, testHome{t, cluster.EnrollStudio("studio-b").Home}
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount, 16)))
	requester.startQuickAgent(data)
	owner.startQuickAgent(data)
	photo := writeImageFile(t, "coat.png", phototest.DrawWornShirt(200), png.BestSpeed)
	requireShares := func(expected string) {
		output := t.TempDir()
		requester.requireSuccess("mix", "try", "studio-b", photo, "--output", output)
		sketch, err := os.ReadFile(filepath.Join(output, "coat.png"))
		require.NoError(t, err)
		require.Contains(t, string(sketch), "sketchmix_shares\x00"+expected)
	}
	requester.requireFailure("one style of another studio", "mix", "try", "studio-a", photo)
	requester.requireFailure("absent.png", "mix", "try", "studio-b", "absent.png")
	requireShares("0,1")
	owner.requireSuccess("studio", "share", "all", "--max-share", "30%")
	requireShares("0.7,0.3")
	coordinatortest.WaitUntil(t, "both trials are credited", func() bool {
		return regexp.MustCompile(`studio-b +studio-a +2 +1\.30 +0`).MatchString(owner.requireSuccess("studio", "credits", "--since", "7d"))
	})
}

// trialRecorder keeps the request of a trial.
type trialRecorder struct {
	apiv1connect.AgentServiceClient
	request *apiv1.CreateLocalMixRequest
}

func (*trialRecorder) GetStatus(context.Context, *connect.Request[apiv1.GetAgentStatusRequest]) (*connect.Response[apiv1.AgentStatus], error) {
	return connect.NewResponse(&apiv1.AgentStatus{Studio: "studio-a"}), nil
}

func (*trialRecorder) ListPartners(context.Context, *connect.Request[apiv1.ListPartnersRequest]) (*connect.Response[apiv1.ListPartnersResponse], error) {
	return connect.NewResponse(&apiv1.ListPartnersResponse{}), nil
}

func (r *trialRecorder) CreateMix(_ context.Context, request *connect.Request[apiv1.CreateLocalMixRequest]) (*connect.Response[apiv1.LocalMix], error) {
	r.request = request.Msg
	return connect.NewResponse(&apiv1.LocalMix{}), nil
}

// The client repeats a request for a mix after a takeover only if it has an ID.
func TestTrialRequestHasAnID(t *testing.T) {
	t.Parallel()
	agent := &trialRecorder{}
	_, err := requestTrial(agentCall{ctx: t.Context(), agent: agent, arguments: []string{"studio-b"}}, nil)
	require.NoError(t, err)
	require.NotEmpty(t, agent.request.GetId())
}
