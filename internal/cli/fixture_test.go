package cli

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// executeInHome runs a command with the given standard input, and returns its standard output and standard error.
func executeInHome(ctx context.Context, home, input string, arguments ...string) (string, string, error) {
	var output, errorOutput bytes.Buffer
	root := newRootCommand()
	root.SetArgs(slices.Concat([]string{"--home", home}, arguments))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	err := root.ExecuteContext(ctx)
	return output.String(), errorOutput.String(), err
}

// testHome runs commands with one --home.
type testHome struct {
	t    *testing.T
	path string
}

func (s testHome) executeCommand(ctx context.Context, arguments ...string) (string, error) {
	output, _, err := executeInHome(ctx, s.path, "", arguments...)
	return output, err
}

func (s testHome) requireSuccess(arguments ...string) string {
	s.t.Helper()
	output, err := s.executeCommand(s.t.Context(), arguments...)
	require.NoError(s.t, err)
	return output
}

// requireWarnings returns the standard error of a command that must succeed.
func (s testHome) requireWarnings(arguments ...string) string {
	s.t.Helper()
	_, warnings, err := executeInHome(s.t.Context(), s.path, "", arguments...)
	require.NoError(s.t, err)
	return warnings
}

func (s testHome) requireFailure(expected string, arguments ...string) {
	s.t.Helper()
	_, err := s.executeCommand(s.t.Context(), arguments...)
	require.ErrorContains(s.t, err, expected)
}

// startAgent returns once the agent's local API answers.
func (s testHome) startAgent(arguments ...string) (stopAgent func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		_, err := s.executeCommand(ctx, append([]string{"studio", "run"}, arguments...)...)
		result <- err
	}()
	stopAgent = sync.OnceFunc(func() {
		cancel()
		require.NoError(s.t, <-result)
	})
	s.t.Cleanup(stopAgent)
	coordinatortest.WaitUntil(s.t, "the agent answers", func() bool {
		_, err := s.executeCommand(ctx, "studio", "status")
		return err == nil
	})
	return stopAgent
}
