//go:build unix

package studio

import (
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/descriptors"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// The test is not parallel, because it lowers a limit of the process.
func TestIdleConnectionsToTheLANPortLeaveFilesForTheStore(t *testing.T) {
	definition := newTestModel(t, testModelName, time.Hour)
	studio := newTestStudio(t, coordinatortest.StartCluster(t, 1, definition).EnrollStudio("a").Home, 1, definition)
	studio.config.LANListenAddress = "127.0.0.1:0"
	startAgents(studio)
	address := strings.TrimPrefix(studio.getStatus().GetPageUrls()[0], "https://")
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 512, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	var last net.Conn
	for range descriptors.GetBudget().ClientCount/2 + 1 {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer connection.Close()
		last = connection
	}
	const readTimeout = 20 * time.Second // The server closes any idle connection after 30 s.
	require.NoError(t, last.SetReadDeadline(time.Now().Add(readTimeout)))
	_, err := last.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Empty(t, studio.getStatus().GetProblem())
}
