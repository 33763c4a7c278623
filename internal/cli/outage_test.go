package cli

import (
	"crypto/sha256"
	"fmt"
	"image/png"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestChangedCertificateIsNoOutage(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	for _, fingerprint := range []string{fmt.Sprintf("%x", sha256.Sum256(nil)), ""} {
		agent, err := agentclient.Target{URL: server.URL, Token: "token", Fingerprint: fingerprint}.NewClient()
		require.NoError(t, err)
		_, err = agent.GetStatus(t.Context(), connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
		require.ErrorContains(t, err, "certificate")
		require.False(t, isAgentOutage(err), err)
	}
}

// noticeWriter signals a command's first notice.
type noticeWriter chan struct{}

func (w noticeWriter) Write(data []byte) (int, error) {
	select {
	case w <- struct{}{}:
	default:
	}
	return len(data), nil
}

func TestTrialDrawsAfterARestartOfTheAgent(t *testing.T) {
	t.Parallel()
	cluster, data, output := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...), t.TempDir(), t.TempDir()
	requester, owner := testHome{t, cluster.EnrollStudio("studio-a").Home}, testHome{t, cluster.EnrollStudio("studio-b").Home}
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount, 16)))
	stopRequester := requester.startQuickAgent(data)
	owner.startQuickAgent(data)
	owner.requireSuccess("studio", "share", "all", "--require-approval")
	photo, root := writeImageFile(t, "coat.png", phototest.DrawWornShirt(200), png.BestSpeed), newRootCommand()
	notices, result := make(noticeWriter, 1), make(chan error, 1)
	root.SetArgs([]string{"--home", requester.path, "mix", "try", "studio-b", photo, "--output", output})
	root.SetOut(noticeWriter(nil))
	root.SetErr(notices)
	go func() { result <- root.ExecuteContext(t.Context()) }()
	select {
	case <-notices: // The command waits for its mix.
	case err := <-result:
		require.FailNow(t, "the command has not waited", err)
	}
	stopRequester()
	requester.startQuickAgent(data)
	owner.waitForOutput("approval_requested", "studio", "events")
	owner.requireSuccess("studio", "approve", "1")
	require.NoError(t, <-result)
	require.FileExists(t, filepath.Join(output, "coat.png"))
}
