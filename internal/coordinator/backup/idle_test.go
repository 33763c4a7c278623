package backup

import (
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

type revisedSource struct {
	fakeSource
	lastMixNumber, readCount atomic.Uint64
}

func (s *revisedSource) GetRoster() *apiv1.Roster {
	s.readCount.Add(1)
	return &apiv1.Roster{AuditEventCount: s.auditEventCount.Load(), LastMixNumber: s.lastMixNumber.Load(), UnixMs: 1}
}

func (s *revisedSource) GetRosterRevision() string {
	return fmt.Sprint(s.auditEventCount.Load(), s.lastMixNumber.Load())
}

func TestRosterIsReadOnlyAfterAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &revisedSource{fakeSource: fakeSource{write: func(io.Writer) error { return nil }}}
		scheduler, home := newTestScheduler(t, source)
		go scheduler.writeRosters(t.Context())
		readAfter := func(duration time.Duration) *apiv1.Roster {
			time.Sleep(duration)
			synctest.Wait()
			roster, err := ReadRoster(filepath.Join(scheduler.schedule.Directory, "node"+rosterSuffix), home)
			require.NoError(t, err)
			return roster
		}
		readAfter(time.Hour)
		require.EqualValues(t, 1, source.readCount.Load())
		source.auditEventCount.Store(1)
		require.EqualValues(t, 1, readAfter(pollInterval).AuditEventCount)
		source.lastMixNumber.Store(7)
		require.EqualValues(t, 7, readAfter(rosterRefreshInterval).LastMixNumber)
		readAfter(time.Hour)
		require.EqualValues(t, 4, source.readCount.Load())
	})
}
