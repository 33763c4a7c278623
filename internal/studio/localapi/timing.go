package localapi

import (
	"context"
	"fmt"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

// maxCachedTimingCount is above the number of mixes that a studio's pages show at once.
const maxCachedTimingCount = 256

// describeTiming says where an ended mix's time went, which only the coordinator records. It returns "" if that is unknown.
func (s *Server) describeTiming(ctx context.Context, mix *apiv1.Mix) string {
	if !mix.GetStatus().GetState().IsFinal() || mixes.IsLocal(mix.GetSpec()) || !s.mixes.GetSessionStatus().IsConnected {
		return ""
	}
	timing, _ := s.timings.LoadValue(mix.GetSpec().GetNumber(), func() (string, int, error) {
		ctx, cancel := context.WithTimeout(ctx, viewTimeout)
		defer cancel()
		recorded, err := s.client.GetMix(ctx, mix.GetSpec().GetNumber())
		if apiv1.FindRefusal(err) != nil {
			err = nil // The coordinator no longer has the mix.
		}
		return formatStages(recorded.ListStageDurations()), 1, err
	})
	return timing
}

func formatStages(stages []apiv1.StageDuration) string {
	if len(stages) == 0 {
		return ""
	}
	const precision = 100 * time.Millisecond
	var parts []string
	var total time.Duration
	for _, stage := range stages {
		duration := (time.Duration(stage.DurationMs) * time.Millisecond).Round(precision)
		parts, total = append(parts, fmt.Sprint(stage.Stage, " ", duration)), total+duration
	}
	return fmt.Sprintf("took %s: %s", total, strings.Join(parts, ", "))
}
