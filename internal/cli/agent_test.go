package cli

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// startIdleCluster returns a cluster whose studio b is offline, and the command for a mix that waits for b.
func startIdleCluster(t *testing.T) (*coordinatortest.Cluster, []string) {
	definition, err := loadmodel.NewModel(2000)
	require.NoError(t, err)
	cluster := coordinatortest.StartCluster(t, 1, definition)
	cluster.EnrollStudio("b")
	return cluster, []string{"mix", "create", "--with", "b", "--model", definition.GetManifest().GetName()}
}

func (s testHome) addAccount(name string) (tokenFlag string) {
	return "--token=" + strings.TrimSpace(s.requireSuccess("studio", "account", "add", name))
}

func TestMixBelongsToTheAccountThatRequestedIt(t *testing.T) {
	cluster, create := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	home.startAgent("--synthetic")
	maria, kenji := home.addAccount("maria"), home.addAccount("kenji")
	home.requireSuccess(append(create, maria, "--name", "Été", "--id", "of-maria")...)
	home.requireSuccess(append(create, kenji, "--name", "été", "--id", "of-kenji")...)
	require.Contains(t, home.requireSuccess("mix", "status", kenji, "été"), "of-kenji")
	home.requireFailure("2 mixes are named", "mix", "status", "été")
	require.Equal(t, 2, strings.Count(home.requireSuccess("mix", "list", "ete"), "of-"))

	maria = "--token=" + strings.TrimSpace(home.requireSuccess("studio", "account", "reset", "maria"))
	require.Contains(t, home.requireSuccess("mix", "cancel", maria, "été"), "of-maria")
	require.Regexp(t, `^ID.*\nof-maria.*\n$`, home.requireSuccess("mix", "list", "--state", "cancelled,failed"))
	home.requireSuccess("studio", "account", "remove", "maria")
	successor := home.addAccount("maria")
	home.requireFailure("only an owner", "mix", "delete", successor, "of-maria")
	require.NotContains(t, home.requireSuccess("mix", "list", "--mine", successor), "of-maria")
}

func TestCommandTimesOutOnAnUnresponsiveAgent(t *testing.T) {
	suspended, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer suspended.Close()
	// This one stops answering after the proof.
	mux, released := http.NewServeMux(), make(chan struct{})
	mux.Handle(agentclient.ProofPath, agentclient.NewProofHandler(func(string) []byte { return agentclient.HashToken("token") }))
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { <-released })
	stalled := httptest.NewServer(mux)
	defer stalled.Close()
	defer close(released)
	for _, url := range []string{"http://" + suspended.Addr().String(), "https://" + suspended.Addr().String(), stalled.URL} {
		testHome{t, t.TempDir()}.requireFailure("may be asleep", "mix", "list", "--agent", url, "--token", "token", "--agent-timeout",
			"100ms")
	}
}

// startCommand runs a command in the background, and returns its output and errors line by line, and its result.
func (s testHome) startCommand(ctx context.Context, arguments ...string) (*bufio.Scanner, <-chan error) {
	reader, writer, err := os.Pipe()
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = reader.Close() })
	root, result := newRootCommand(), make(chan error, 1)
	root.SetArgs(append(arguments, "--home", s.path))
	root.SetOut(writer)
	root.SetErr(writer)
	go func() {
		defer writer.Close()
		result <- root.ExecuteContext(ctx)
	}()
	return bufio.NewScanner(reader), result
}

func readUntil(t *testing.T, lines *bufio.Scanner, expected string) {
	for !strings.Contains(lines.Text(), expected) {
		require.True(t, lines.Scan(), "the output ended before %q", expected)
	}
}

func TestWaitAndFollowOutlastARestartOfTheAgent(t *testing.T) {
	cluster, create := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	stopAgent := home.startAgent("--synthetic")
	ctx, cancel := context.WithCancel(coordinatortest.NewContext(t))
	defer cancel()
	events, followResult := home.startCommand(ctx, "studio", "events", "--follow", "--json")
	home.requireSuccess(append(create, "--id", "before")...)
	home.requireSuccess("mix", "cancel", "before")
	readUntil(t, events, `"kind":"mix_cancelled"`)
	progress, waitResult := home.startCommand(ctx, "mix", "retry", "before", "--id", "after", "--wait")
	readUntil(t, progress, "Waiting for mix after")

	stopAgent()
	readUntil(t, progress, "Waiting until the agent answers again")
	home.startAgent("--synthetic")
	home.requireSuccess("mix", "cancel", "after")
	require.ErrorAs(t, <-waitResult, &mixFailure{})
	readUntil(t, events, `Mix \"after\"`)
	cancel()
	require.NoError(t, <-followResult)
}

func TestRejoiningKeepsApprovalAndDeletionsAndSetsTheSharing(t *testing.T) {
	cluster, create := startIdleCluster(t)
	administrator, lost := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, cluster.EnrollStudio("a").Home}
	stopAgent := lost.startAgent("--synthetic")
	lost.requireSuccess("studio", "share", "all", "--require-approval")
	lost.requireSuccess(append(create, "--id", "deleted")...)
	lost.requireSuccess(append(create, "--id", "kept")...)
	lost.requireSuccess("mix", "cancel", "deleted")
	lost.requireSuccess("mix", "delete", "deleted")
	lost.requireSuccess("mix", "cancel", "kept")
	stopAgent()

	home := testHome{t, t.TempDir()}
	joinAgain := func() string {
		return home.requireSuccess("studio", "join", administrator.requireSuccess("admin", "invite", "a", "--replace"), "--share-with",
			"all")
	}
	require.Contains(t, joinAgain(), "all (after approval)")
	stopAgent = home.startAgent("--synthetic")
	home.waitForOutput("kept", "mix", "list")
	require.NotContains(t, home.requireSuccess("mix", "list"), "deleted")

	home.requireSuccess("studio", "leave", "a")
	stopAgent()
	require.Contains(t, joinAgain(), "all (after approval)")
	home.startAgent("--synthetic")
	require.Contains(t, home.requireSuccess("studio", "status"), "all (after approval)")
	administrator.waitForOutput("all (after approval)", "admin", "studio", "list")
}

func TestDeviceAndOversizedFileAreRefusedBeforeReading(t *testing.T) {
	_, err := readBoundedFile(os.DevNull, 10)
	require.ErrorContains(t, err, "is a device")
	path := filepath.Join(t.TempDir(), "photo.png")
	require.NoError(t, os.WriteFile(path, make([]byte, 11), 0o600))
	_, err = readBoundedFile(path, 10)
	require.ErrorContains(t, err, "exceeds the limit of 10 bytes")
}

func TestLimitsChangeWithoutARestartAndOutlastOne(t *testing.T) {
	home := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("a").Home}
	stopAgent := home.startAgent("--synthetic")
	home.requireSuccess("studio", "limits", "--slots", "3", "--active-hours", "19:00-07:00")
	home.requireSuccess("studio", "pause")
	stopAgent()
	home.startAgent("--synthetic")
	require.Regexp(t, `Training +paused; .*19:00-07:00, on 3 slots`, home.requireSuccess("studio", "status"))
	home.requireSuccess("studio", "resume")
	require.Equal(t, "Training: at all hours, on 3 slots.\n", home.requireSuccess("studio", "limits", "--active-hours", ""))
}
