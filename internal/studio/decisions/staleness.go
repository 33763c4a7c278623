package decisions

import (
	"context"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// compareCatalogEntry records a gap if another home may have decided while the coordinator kept no log. The catalogue entry is
// the only evidence of that, so it is read after each start, before this home publishes its own.
func (l *Log) compareCatalogEntry(ctx context.Context) error {
	current := l.GetPolicy()
	hasJoined := current.HasUncommitted(policypb.Kind_KIND_JOIN)
	hasCoordinatorLog := current.Point.GetToken() != 0 && current.Point.GetLog() != nil
	if l.config.listForeignRevisions == nil || hasCoordinatorLog || (current.WasSynchronized && !hasJoined && !current.HasUncommitted(policypb.Kind_KIND_BASELINE)) {
		return nil
	}
	styles, isPublished, err := l.config.listForeignRevisions(ctx)
	if err != nil || !isPublished || (len(styles) == 0 && !hasJoined) {
		return err
	}
	gap := current.BuildGap(func(style string) bool { return !slices.Contains(styles, style) })
	// Below feature level 4, the commit point's digests are this home's own, so those of styles must end.
	return l.appendRecord(policypb.Kind_KIND_RESTRICTION, &policypb.Record{Gap: gap, WithdrawnStyles: styles}, nil)
}
