package mixes

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/partners"
)

func TestLateEventOfAReplacementIsNoFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		mix := &liveMix{runner: &Runner{group: lifecycle.NewGroup(), logger: slog.New(slog.NewTextHandler(&output, nil))}}
		attemptCount, isDone := 0, make(chan struct{})
		mix.startWork(t.Context(), func() error {
			if attemptCount++; attemptCount < 4 {
				return fmt.Errorf("member 1: %w", partners.ErrDepositChanging)
			}
			close(isDone)
			return nil
		})
		<-isDone
		require.False(t, mix.hasWorkFailed)
		require.Empty(t, output.String())
	})
}
