//go:build unix

package main

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// nodeAddress has a reserved name that never resolves, so only the test's proxy can reach the node.
const nodeAddress = "node.invalid:7400"

// tunnelProxy is an HTTP CONNECT proxy with a password. It forwards nodeAddress, and nothing else, to a loopback listener.
type tunnelProxy struct {
	url string
	// epoch is incremented to drop all open tunnels without telling either end, as a NAT does after a long silence.
	epoch atomic.Int64
}

func startProxy(t *testing.T, target net.Addr) *tunnelProxy {
	proxy := &tunnelProxy{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != nodeAddress ||
			request.Header.Get("Proxy-Authorization") != "Basic b3duZXI6c2VjcmV0" {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		node, err := net.Dial("tcp", target.String())
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer node.Close()
		caller, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer caller.Close()
		epoch := proxy.epoch.Load()
		_, _ = io.WriteString(caller, "HTTP/1.1 200 OK\r\n\r\n")
		go proxy.forwardBytes(node, caller, epoch)
		proxy.forwardBytes(caller, node, epoch)
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	proxy.url = strings.Replace(server.URL, "://", "://owner:secret@", 1)
	return proxy
}

func (p *tunnelProxy) forwardBytes(destination, source net.Conn, epoch int64) {
	for buffer := make([]byte, 32<<10); ; {
		count, err := source.Read(buffer)
		if p.epoch.Load() != epoch {
			return
		}
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			_ = destination.Close()
			return
		}
	}
}

// startNodeBehindProxy runs a cluster of one node in this process, and returns the directory of its homes.
func startNodeBehindProxy(t *testing.T, definition *apiv1.Model) (string, *tunnelProxy) {
	directory := t.TempDir()
	_, err := admin.InitCluster(directory, []pki.Node{{Name: "node-1", ClientAddress: nodeAddress, PeerAddress: "node.invalid:7401"}})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listen := func(address string) (net.Listener, error) {
		if address == nodeAddress {
			return listener, nil
		}
		return net.Listen("tcp", "127.0.0.1:0")
	}
	var node sync.WaitGroup
	t.Cleanup(node.Wait)
	node.Go(func() {
		config := coordinator.Config{
			Home: filepath.Join(directory, "node-1"), Models: []*apiv1.Model{definition}, Listen: listen,
			Logger: slog.New(slog.DiscardHandler),
		}
		if err := coordinator.Run(t.Context(), config); err != nil {
			t.Error(err)
		}
	})
	return directory, startProxy(t, listener.Addr())
}

// startStudioBehindProxy invites, joins and runs a synthetic studio. Only HTTPS_PROXY tells the commands about the proxy.
func startStudioBehindProxy(t *testing.T, directory, name string, proxy *tunnelProxy,
) (process *exec.Cmd, agent apiv1connect.AgentServiceClient) {
	newProxiedProcess := func(homeName string, arguments ...string) *exec.Cmd {
		process := newProcess(t, append(arguments, "--home", filepath.Join(directory, homeName))...)
		process.Env, process.Stderr = append(process.Env, "HTTPS_PROXY="+proxy.url, "NO_PROXY=other.invalid"), t.Output()
		return process
	}
	token, err := newProxiedProcess(admin.AdminHomeName, "admin", "invite", name).Output()
	require.NoError(t, err)
	require.NoError(t, newProxiedProcess(name, "studio", "join", string(bytes.TrimSpace(token)), "--share-with", "all").Run())
	process = newProxiedProcess(name, "studio", "run", "--synthetic", "--stall-file", filepath.Join(directory, name+"-stalled"))
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	return process, waitForAgent(t, filepath.Join(directory, name))
}

func waitForAgent(t *testing.T, home string) (agent apiv1connect.AgentServiceClient) {
	coordinatortest.WaitUntil(t, "the agent in "+home+" is ready", func() bool {
		var err error
		if agent, err = agentclient.Open(home); err != nil {
			return false
		}
		status, err := agent.GetStatus(coordinatortest.NewContext(t), connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
		return err == nil && status.Msg.GetIsReady()
	})
	return agent
}

func TestAgentsWorkThroughHTTPSProxyAndAfterSleep(t *testing.T) {
	t.Parallel()
	definition, err := loadmodel.NewModel(2000)
	require.NoError(t, err)
	directory, proxy := startNodeBehindProxy(t, definition)
	_, requester := startStudioBehindProxy(t, directory, "paris", proxy)
	stallFile := filepath.Join(directory, "lagos-stalled")
	// The stall keeps the round open, so that the laptop is suspended while it owes a delta.
	require.NoError(t, os.WriteFile(stallFile, nil, 0o600))
	laptopProcess, laptop := startStudioBehindProxy(t, directory, "lagos", proxy)
	waitForExplanation := func(agent apiv1connect.AgentServiceClient, expected string) {
		coordinatortest.WaitUntil(t, "the mix says "+expected, func() bool {
			mix, err := agent.GetMix(coordinatortest.NewContext(t), connect.NewRequest(&apiv1.MixSelector{Mix: "#1"}))
			return err == nil && strings.HasPrefix(mix.Msg.GetExplanation(), expected)
		})
	}

	request := &apiv1.CreateLocalMixRequest{Model: definition.GetManifest().GetName(), Weights: []*apiv1.StudioWeight{{Studio: "lagos"}}}
	_, err = requester.CreateMix(t.Context(), connect.NewRequest(request))
	require.NoError(t, err)
	waitForExplanation(laptop, "Round 1 waits for")
	require.NoError(t, laptopProcess.Process.Signal(syscall.SIGSTOP))
	proxy.epoch.Add(1)
	waitForExplanation(requester, "Waiting for lagos (offline)")

	require.NoError(t, laptopProcess.Process.Signal(syscall.SIGCONT))
	require.NoError(t, os.Remove(stallFile))
	waitForExplanation(requester, "Complete.")
	waitForExplanation(laptop, "Complete.")
}

func TestAgentUsesTheProxyOfItsJoin(t *testing.T) {
	t.Parallel()
	definition, err := loadmodel.NewModel(2000)
	require.NoError(t, err)
	directory, proxy := startNodeBehindProxy(t, definition)
	home, adminHome := filepath.Join(directory, "paris"), filepath.Join(directory, admin.AdminHomeName)
	token, err := newProcess(t, "admin", "invite", "paris", "--proxy", proxy.url, "--home", adminHome).Output()
	require.NoError(t, err)
	require.NoError(t, newProcess(t, "studio", "join", string(token), "--share-with", "all", "--proxy", proxy.url, "--home", home).Run())
	agent := newProcess(t, "studio", "run", "--synthetic", "--home", home)
	require.NoError(t, agent.Start())
	t.Cleanup(func() { _ = agent.Wait() }) // The end of the test has killed it.
	waitForAgent(t, home)
}

func TestAgentWorksAndStopsWithoutAReaderOfItsLog(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	for _, readerState := range []string{"stalled", "closed"} {
		reader, output, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		defer output.Close()
		require.NoError(t, output.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = output.Write(make([]byte, 1<<22))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the pipe is full")
		if readerState == "closed" {
			require.NoError(t, reader.Close())
		}
		home := cluster.EnrollStudio(readerState).Home
		agent := newProcess(t, "studio", "run", "--synthetic", "--home", home)
		agent.Stderr = output
		require.NoError(t, agent.Start())
		waitForAgent(t, home)
		require.NoError(t, agent.Process.Signal(syscall.SIGTERM))
		require.NoError(t, agent.Wait())
	}
}

func TestAgentLogsWhyItExits(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home
	output, err := newProcess(t, "studio", "run", "--home", home, "--log-format", "json").CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), `"level":"ERROR","msg":"exiting","reason":"the studio has no data directory`)
}
