package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedSystemCallDoesNotHangTheShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime, resumed := time.Now(), make(chan error)
		defer close(resumed)
		require.ErrorContains(t, runWithShutdownTimeout(ctx, func() error { return <-resumed }), "file system")
		require.Equal(t, time.Hour+shutdownTimeout, time.Since(startTime))
	})
}
