package decisions

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// SetOfflineUse decides whether partners may use style, or every style if that is nil, while the agent is off. Forbidding it needs no
// coordinator, and ends the deposits once it is confirmed.
func (l *Log) SetOfflineUse(ctx context.Context, author string, style *string, isAllowed bool) error {
	buildRecord := func(current *policy.Policy) *policypb.Record {
		record := current.BuildOfflineUse(style, isAllowed)
		record.Author = author
		return record
	}
	if !isAllowed {
		return l.Restrict(buildRecord(l.GetPolicy()))
	}
	return l.widenIfNeeded(ctx, func(current *policy.Policy) *policypb.Record {
		if style != nil && current.GetOfflineUse(*style) == apiv1.OfflineUse_OFFLINE_USE_ALLOWED {
			return nil
		}
		return buildRecord(current)
	})
}
