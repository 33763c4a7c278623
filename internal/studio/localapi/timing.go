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

// statusKey identifies a running mix's round during one second, for which the page's polls share a call.
type statusKey struct {
	mix   uint64
	round uint32
	unixS int64
}

func hasOpenRound(status *apiv1.MixStatus) bool {
	return status.GetState() == apiv1.MixState_MIX_STATE_RUNNING && !status.GetHasFinishedRounds()
}

// refreshRoles marks the members that have delivered in the open round, of which the coordinator sends no event.
func (s *Server) refreshRoles(ctx context.Context, mix *apiv1.Mix) {
	status, number := mix.GetStatus(), mix.GetSpec().GetNumber()
	if !hasOpenRound(status) || !s.mixes.GetSessionStatus().IsConnected {
		return
	}
	key := statusKey{number, status.GetRound(), time.Now().Unix()}
	current, _ := s.statuses.LoadValue(key, func() (*apiv1.MixStatus, int, error) {
		ctx, cancel := context.WithTimeout(ctx, viewTimeout)
		defer cancel()
		fetched, _ := s.client.GetMix(ctx, number) // The recorded roles stay.
		return fetched.GetStatus(), 1, nil
	})
	if current.GetRound() == status.GetRound() && len(current.GetMembers()) == len(status.GetMembers()) {
		for index, member := range current.GetMembers() {
			status.Members[index].Role = member.GetRole()
		}
	}
}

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
