package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// The agent cannot know during the outage that a join has replaced it.
func TestUnconfirmedRestrictionsFail(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	home, data := testHome{t, cluster.EnrollStudio("a").Home}, t.TempDir()
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 1).RenderPairs(4, 16)))
	cluster.EnrollStudio("a")
	cluster.StopNode("node-1")
	home.startAgent("--data", data)
	home.requireSuccess("studio", "account", "add", "anna")
	var commands sync.WaitGroup
	for _, arguments := range [][]string{{"share", "none"}, {"pause"}, {"policy", "--hold-additions"}, {"style", "add", "client", "photos"}} {
		commands.Go(func() {
			_, err := home.executeCommand(t.Context(), append([]string{"studio"}, arguments...)...)
			assert.ErrorIs(t, err, errUnconfirmed, arguments)
		})
	}
	require.Contains(t, home.requireWarnings("studio", "account", "remove", "anna"), "has not confirmed")
	commands.Wait()
}

func TestPauseAndPoliciesNeedNoAgent(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	enrolled := cluster.EnrollStudio("a")
	home := testHome{t, enrolled.Home}
	home.requireFailure("no agent is running", "studio", "policy")
	home.requireFailure("wider sharing needs one", "studio", "policy", "--hold-additions", "--offline-use")
	require.Contains(t, home.requireSuccess("studio", "policy", "--forbid-unshared-requests", "--offline-use=false"), "need `sketchmix studio style release`")
	require.Contains(t, home.requireSuccess("studio", "pause"), "paused")
	point, err := enrolled.NewClient(t).GetCommitPoint(t.Context(), nil)
	require.NoError(t, err)
	require.True(t, point.GetLog().GetDigests().GetIsPaused() && point.GetSharing().GetForbidsPrivateRequests())

	cluster.StopNode("node-1")
	home.startAgent("--synthetic")
	require.Contains(t, home.requireSuccess("studio", "limits"), "paused")
	require.Contains(t, home.requireSuccess("studio", "policy"), "Offline use is off")
}

func TestRestrictionWithoutAnAgentTakesTheAgentsRoute(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	closedProxy := httptest.NewServer(nil)
	closedProxy.Close()
	credentials, err := pki.OpenCredentials(home.path)
	require.NoError(t, err)
	require.NoError(t, credentials.UpdateProfile(func(profile *pki.Profile) { profile.ProxyURL = closedProxy.URL }))
	require.NoError(t, os.WriteFile(filepath.Join(home.path, "config.yaml"), []byte("studio run:\n  proxy: \"\"\n"), 0o600))
	home.startAgent("--synthetic")()
	require.Contains(t, home.requireSuccess("studio", "share", "none"), "Now sharing with none")
}

// olderAgent answers like an agent of a release without terms, offline use and holds.
type olderAgent struct {
	apiv1connect.UnimplementedAgentServiceHandler

	stated chan *apiv1.Sharing
}

func (olderAgent) GetStatus(context.Context, *connect.Request[apiv1.GetAgentStatusRequest]) (*connect.Response[apiv1.AgentStatus], error) {
	return connect.NewResponse(&apiv1.AgentStatus{Sharing: &apiv1.Sharing{Studios: []string{"b", "c"}}, Policy: &apiv1.StudioPolicy{}}), nil
}

func (olderAgent) UpdatePolicy(context.Context, *connect.Request[apiv1.StudioPolicy]) (*connect.Response[apiv1.StudioPolicy], error) {
	return connect.NewResponse(&apiv1.StudioPolicy{}), nil
}

func (o olderAgent) SetSharing(
	_ context.Context, request *connect.Request[apiv1.SetLocalSharingRequest],
) (*connect.Response[apiv1.SetLocalSharingResponse], error) {
	o.stated <- request.Msg.GetSharing()
	return connect.NewResponse(&apiv1.SetLocalSharingResponse{IsConfirmed: true}), nil
}

func TestOptionsThatAnOlderAgentWouldIgnoreFail(t *testing.T) {
	agent := olderAgent{stated: make(chan *apiv1.Sharing, 1)}
	_, handler := apiv1connect.NewAgentServiceHandler(agent)
	server := httptest.NewTLSServer(handler)
	defer server.Close()
	requireRefusal := func(arguments ...string) {
		testHome{t, t.TempDir()}.requireFailure("earlier release", append(arguments, "--agent", server.URL, "--token", "token",
			"--agent-fingerprint", fmt.Sprintf("%x", sha256.Sum256(server.Certificate().Raw)))...)
	}
	for _, option := range []string{"--max-share=50%", "--offline-use=false"} {
		requireRefusal("studio", "share", "c,d", option)
		require.Equal(t, []string{"c"}, (<-agent.stated).GetStudios(), "the list is only narrowed")
	}
	requireRefusal("studio", "policy", "--hold-additions")
	requireRefusal("studio", "policy", "--offline-use=false")
	photoPath := filepath.Join(t.TempDir(), "photo.png")
	require.NoError(t, os.WriteFile(photoPath, nil, 0o600))
	requireRefusal("draw", "spring", photoPath, "--crop", "0,0,10,10")
}

func TestRevocationsNeedNoAgent(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	stopAgent := home.startAgent("--synthetic", "--worker-listen", "127.0.0.1:0")
	removedToken, resetToken, keptToken := home.addAccount("anna"), home.addAccount("bert"), home.addAccount("carl")
	for _, name := range []string{"denied-desk", "revoked-desk"} {
		home.requireSuccess("studio", "worker", "add", name)
		home.requireSuccess("studio", "worker", "allow-sketches", name)
	}
	stopAgent()
	home.requireFailure("no account is named", "studio", "account", "remove", "dora")
	home.requireSuccess("studio", "account", "remove", "anna")
	newToken := "--token=" + strings.TrimSpace(home.requireSuccess("studio", "account", "reset", "bert"))
	home.requireSuccess("studio", "worker", "deny-sketches", "denied-desk")
	home.requireSuccess("studio", "worker", "revoke", "revoked-desk")
	home.requireFailure("no agent is running", "studio", "worker", "allow-sketches", "denied-desk")

	home.startAgent("--synthetic", "--worker-listen", "127.0.0.1:0")
	home.requireSuccess("studio", "resume") // It waits for the coordinator.
	for token, isValid := range map[string]bool{removedToken: false, resetToken: false, keptToken: true, newToken: true} {
		_, err := home.executeCommand(t.Context(), "mix", "list", token)
		require.Equal(t, isValid, err == nil, err)
	}
	workers := home.requireSuccess("studio", "worker", "list")
	require.Regexp(t, `denied-desk .* denied\n`, workers)
	require.NotContains(t, workers, "revoked-desk")
}

func TestLateWideningUndoesNoRestriction(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	home.startAgent("--synthetic", "--worker-listen", "127.0.0.1:0")
	home.requireSuccess("studio", "worker", "add", "desk")
	agentURL, token, err := agentclient.ReadAddress(home.path)
	require.NoError(t, err)
	target, err := url.Parse(agentURL)
	require.NoError(t, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }}
	for _, commands := range [][2]string{
		{"share all", "share none"}, {"worker allow-sketches desk", "worker deny-sketches desk"}, {"resume", "pause"},
		{"policy --offline-use", "policy --offline-use=false"}, {"policy --hold-additions --offline-use", "policy --offline-use=false"},
		{"approve 1", "share none"}, {"style release photos", "policy --hold-additions"}, {"style adopt", "policy --hold-additions"},
		{"model enable other", "pause"},
	} {
		restriction := strings.Fields("studio " + commands[1])
		home.requireSuccess(restriction...)
		relay := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != agentclient.ProbePath && !agentclient.IsReadProcedure(request.URL.Path) {
				_, err := home.executeCommand(t.Context(), restriction...)
				assert.NoError(t, err)
			}
			proxy.ServeHTTP(writer, request)
		}))
		defer relay.Close()
		home.requireFailure("nothing was saved", append(strings.Fields("studio "+commands[0]), "--agent", relay.URL, "--token", token,
			"--agent-fingerprint", fmt.Sprintf("%x", sha256.Sum256(relay.Certificate().Raw)))...)
	}
}
