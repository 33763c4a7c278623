package mixes

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
)

func TestWithdrawalFromManyMixesSendsFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		blocked, err := client.New(client.Config{Addresses: []string{"127.0.0.1:1"}, TLS: new(tls.Config), PrepareCommand: func(ctx context.Context) error {
			callCount.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}})
		require.NoError(t, err)
		defer blocked.Close()
		runner := &Runner{client: blocked, logger: slog.New(slog.DiscardHandler), memberCallSlots: semaphore.NewWeighted(maxMemberCallCount)}
		ctx, endMixes := context.WithCancel(t.Context())
		for number := range uint64(100) {
			spec := &apiv1.MixSpec{Number: number + 1, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}}
			go func() { assert.Error(t, (&liveMix{runner: runner, spec: spec}).dropMember(ctx, "b", reasonVetoed)) }()
		}
		synctest.Wait()
		endMixes()
		synctest.Wait()
		require.EqualValues(t, maxMemberCallCount, callCount.Load())
	})
}
