//go:build unix

package main

import (
	"bufio"
	"context"
	"image/png"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// scriptTimeout only ends a test that would otherwise hang.
const scriptTimeout = 5 * time.Minute

// newShell returns Bash as a user has it: in an empty directory, with a release build of sketchmix on PATH. It leads a
// process group that ends with the test.
func newShell(t *testing.T, script string) *exec.Cmd {
	binaryDirectory := t.TempDir()
	output, err := exec.Command("go", "build", "-o", binaryDirectory, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	t.Cleanup(cancel)
	shell := exec.CommandContext(ctx, "bash", "-e", "-c", script)
	shell.Dir = t.TempDir()
	shell.Env = []string{"PATH=" + binaryDirectory + ":" + os.Getenv("PATH"), "HOME=" + t.TempDir()}
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	shell.WaitDelay = time.Second
	t.Cleanup(func() {
		if shell.Process != nil && t.Failed() {
			_ = shell.Cancel()
		}
	})
	return shell
}

// readGuideScript concatenates the sh blocks of the deployment guide, and changes nothing but their ports.
func readGuideScript(t *testing.T) (script string) {
	guide, err := os.ReadFile("../../docs/deployment.md")
	require.NoError(t, err)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(block[1])
	}
	block, err := process.ReservePortBlock()
	require.NoError(t, err)
	t.Cleanup(block.Release)
	freePorts := block.Ports
	// A port is either a constant, or a prefix followed by the studio's number from 1 to 3.
	return regexp.MustCompile(`:74\d(\d|\$number)`).ReplaceAllStringFunc(script, func(port string) string {
		first := strconv.Itoa(freePorts[0])
		if strings.HasSuffix(port, "$number") {
			freePorts = freePorts[3:]
			return ":$((" + first + " + number - 1))"
		}
		freePorts = freePorts[1:]
		return ":" + first
	})
}

func TestDeploymentGuideWorksAsWritten(t *testing.T) {
	t.Parallel()
	shell := newShell(t, readGuideScript(t))
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(shell.Dir, name))
		require.NoError(t, err)
		return string(content)
	}
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)

	require.Regexp(t, `(?m)^desk-1 +2 `, string(output), "the worker's slots are online")
	require.Regexp(t, `(?m)^http://127\.0\.0\.1:\d+/#token=\w+$`, string(output))
	require.Regexp(t, `(?m)^studio-3 +revoked`, string(output))
	for _, studio := range []string{"studio-1", "studio-2", "studio-3"} {
		require.Contains(t, readFile("audit.csv"), studio)
	}
	sketch := readFile("sketches/000000.png")
	_, err = png.Decode(strings.NewReader(sketch))
	require.NoError(t, err)
	require.Contains(t, sketch, "sketchmix_shares\x000.5,0.3,0.2")
	for _, name := range []string{"node-1", "node-2", "node-3", "studio-1", "studio-2", "studio-3", "desk-1"} {
		require.Contains(t, readFile(name+".log"), `msg=exiting reason="terminated signal received"`, "%s logs why it exits", name)
	}
}

func TestDemoServesBothPagesAndRestartsKilledProcesses(t *testing.T) {
	t.Parallel()
	shell := newShell(t, "exec sketchmix demo --serve --quick")
	output, err := shell.StdoutPipe()
	require.NoError(t, err)
	shell.Stderr = t.Output()
	require.NoError(t, shell.Start())
	lines, linkPattern := bufio.NewScanner(output), regexp.MustCompile(`http://\S+`)
	readUntil := func(markers ...string) (text string) {
		for _, marker := range markers {
			for !strings.Contains(text, marker) {
				require.True(t, lines.Scan(), "the demo ended before it printed %q:\n%s", marker, text)
				text += lines.Text() + "\n"
			}
		}
		return text
	}
	introduction := readUntil("Ctrl-C")
	links := linkPattern.FindAllString(introduction, -1)
	require.Len(t, links, 4, "three studios and the dashboard")
	for _, name := range []string{"node-1", "paris"} {
		processID, err := strconv.Atoi(regexp.MustCompile(name + `=([1-9]\d*)`).FindStringSubmatch(introduction)[1])
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
	}
	links[0] = linkPattern.FindString(readUntil("node-1 runs again", "page of paris"))
	for _, link := range links {
		response, err := http.Get(link)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "text/html; charset=utf-8", response.Header.Get("Content-Type"))
	}
	url, token, _ := strings.Cut(links[0], "/#token=")
	photo, err := os.ReadFile(filepath.Join(shell.Dir, "demo-output", "photos", "garment-01.png"))
	require.NoError(t, err)
	agent := agentclient.New(url, token)
	listed, err := agent.ListMixes(t.Context(), connect.NewRequest(&apiv1.ListLocalMixesRequest{}))
	require.NoError(t, err)
	require.Len(t, listed.Msg.GetMixes(), 1)
	mixID := listed.Msg.GetMixes()[0].GetMix().GetSpec().GetRequest().GetId()
	drawn, err := agent.Draw(t.Context(), connect.NewRequest(&apiv1.DrawRequest{Mix: mixID, Photos: [][]byte{photo}}))
	require.NoError(t, err)
	require.NotEmpty(t, drawn.Msg.GetSketches()[0].GetPng())

	require.NoError(t, syscall.Kill(-shell.Process.Pid, syscall.SIGINT)) // A terminal signals the whole group.
	require.NoError(t, shell.Wait())
	stateDirectories, err := filepath.Glob(filepath.Join(shell.Dir, "demo-output", "state-*"))
	require.NoError(t, err)
	require.Empty(t, stateDirectories)
}
