package backup

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

type removalSource struct {
	fakeSource
	removalUnixMs int64
}

func (s *removalSource) GetRoster() *apiv1.Roster {
	return &apiv1.Roster{Histories: map[string]*apiv1.StudioHistory{"removed": {RemovalUnixMs: s.removalUnixMs}}}
}

// The backups of this source are empty, so each attempt to erase from one ends in a warning.
func TestEachErasureOrRemovalIsHandledOnceAlsoAcrossARestart(t *testing.T) {
	for name, change := range map[string]func(*removalSource){
		"counted erasure":            func(source *removalSource) { source.erasureCount.Add(1) },
		"removal at feature level 1": func(source *removalSource) { source.removalUnixMs++ },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := &removalSource{}
				source.write = func(io.Writer) error { return io.ErrClosedPipe }
				first, _ := newTestScheduler(t, source)
				restartScheduler := func() (erasureErr error) {
					scheduler := NewScheduler(first.schedule, first.credentials, source, first.logger)
					runScheduler(t, scheduler, 2*testInterval+5*time.Second)
					return scheduler.erasureErr
				}
				change(source)
				require.NoError(t, restartScheduler())
				source.write = func(io.Writer) error { return nil }
				for range 2 {
					require.NoError(t, restartScheduler(), "a restart repeats no erasure")
				}
				change(source)
				require.Error(t, restartScheduler())
			})
		})
	}
}
