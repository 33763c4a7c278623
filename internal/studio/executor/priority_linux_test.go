package executor

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWorkRunsAtLowPriority(t *testing.T) {
	var priority int
	_, err := NewThreadRunner(t.Context().Done())(t.Context(), func(context.Context) (err error) {
		priority, err = unix.Getpriority(unix.PRIO_PROCESS, 0)
		return err
	})
	require.NoError(t, err)
	require.GreaterOrEqual(t, 20-priority, trainingNiceness) // The system call returns 20 minus the niceness.
}
