package consent

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestSynchronizationIsRepeatedAfterARefusalAndDuringAFailingPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := &Registry{config: Config{Logger: slog.New(slog.DiscardHandler)}, consentTrigger: make(chan struct{}, 1)}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		attemptCount := 0
		synchronize := func(context.Context) error {
			if attemptCount++; attemptCount < 3 {
				return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "the node lags")
			}
			return nil
		}
		registry.BeginSession()
		require.NoError(t, registry.runSynchronizationSteps(ctx, synchronize, func(context.Context) error { return errors.New("failed") }))
		require.Equal(t, 3, attemptCount)
	})
}
