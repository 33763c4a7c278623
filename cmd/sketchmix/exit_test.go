//go:build unix

package main

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// runMainVariable makes the test binary act as the sketchmix command.
const runMainVariable = "RUN_SKETCHMIX_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	goleak.VerifyTestMain(m)
}

func newProcess(t *testing.T, arguments ...string) *exec.Cmd {
	process := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	process.Env = append(os.Environ(), runMainVariable+"=1")
	return process
}

func TestNodeLogsWhyItExits(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	directory := t.TempDir()
	_, err = admin.InitCluster(directory, []pki.Node{{Name: "node-1", ClientAddress: listener.Addr().String(), PeerAddress: "127.0.0.1:1"}})
	require.NoError(t, err)
	home := filepath.Join(directory, "node-1")
	arguments := []string{"coordinator", "run", "--home", home, "--log-format", "json"}

	output, err := newProcess(t, arguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	var record struct{ Level, Msg, Reason string }
	require.NoError(t, json.Unmarshal(output, &record), "%s", output)
	require.Equal(t, "ERROR", record.Level)
	require.Contains(t, record.Reason, "address already in use")

	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	require.NoError(t, credentials.UpdateProfile(func(profile *pki.Profile) {
		profile.Nodes = []pki.Node{{Name: "node-1", ClientAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0"}}
	}))
	process := newProcess(t, arguments...)
	logs, err := process.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	reader := bufio.NewReader(logs)
	for line := ""; !strings.Contains(line, `"msg":"started"`); {
		line, err = reader.ReadString('\n')
		require.NoError(t, err)
	}
	require.NoError(t, process.Process.Signal(syscall.SIGTERM))
	output, err = io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, process.Wait(), "%s", output)
	require.Contains(t, string(output), `"msg":"exiting","reason":"terminated signal received"`)
}

func TestUsageErrorExitsWithAMessage(t *testing.T) {
	for expected, arguments := range map[string][]string{
		`unknown command "stauts"`:             {"cluster", "stauts"},
		"sketchmix cluster status --help":      {"cluster", "status", "--wiat"},
		"usage: sketchmix admin invite STUDIO": {"admin", "invite"},
		"usage: sketchmix cluster init":        {"cluster", "init"},
		"has no identity":                      {"coordinator", "run"},
	} {
		output, err := newProcess(t, append(arguments, "--home", t.TempDir())...).CombinedOutput()
		require.EqualError(t, err, "exit status 1")
		require.Contains(t, string(output), expected)
	}
}
