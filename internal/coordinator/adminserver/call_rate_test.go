package adminserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestCallRateIsLimitedPerKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servedCount := 0
		handler := limitCallRate(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { servedCount++ }))
		countServedCalls := func(key string) int {
			servedCount = 0
			ctx := context.WithValue(t.Context(), identityKey{}, pki.Identity{Name: "paris", KeyFingerprint: []byte(key)})
			for range 2 * maxCallsPerSecond {
				handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil))
			}
			return servedCount
		}
		require.Equal(t, maxCallsPerSecond, countServedCalls("revoked key"))
		require.Equal(t, maxCallsPerSecond, countServedCalls("current key"))
		require.Zero(t, countServedCalls("revoked key"))
		time.Sleep(time.Second)
		require.Equal(t, maxCallsPerSecond, countServedCalls("revoked key"))
	})
}
