package worker

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// watchStandbyAddresses learns each change at once, also while the worker is busy or outside its active hours. An agent of release
// 2f407166 answers without a wait, so the requests then have an interval of workerport.AddressPollTimeout.
func watchStandbyAddresses(ctx context.Context, transport *agentTransport) {
	for known := ""; ctx.Err() == nil; {
		request, _ := http.NewRequestWithContext(ctx, http.MethodHead, "https://agent/", nil) // The URL is valid.
		request.Header.Set(workerport.TrainerHeader, "1")
		request.Header.Set(workerport.KnownStandbyHeader, known)
		startTime, interval := time.Now(), retryInterval
		if response, err := transport.RoundTrip(request); err == nil {
			_ = response.Body.Close()
			if values := response.Header.Values(workerport.StandbyHeader); len(values) > 0 && values[0] != known {
				known, interval = values[0], 0
				transport.dialer.learnAddresses(strings.Fields(known))
			} else if len(values) > 0 {
				interval = workerport.AddressPollTimeout
			}
		}
		_ = clock.Sleep(ctx, interval-time.Since(startTime))
	}
}
