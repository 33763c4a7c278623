package styles

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
)

// isReportedFirst reports whether the event of kind precedes the storage of the change that addPairs causes.
func (f *fixture) isReportedFirst(kind string, addPairs func()) bool {
	var stateAtEvent *membership.State
	f.stateMutex.Lock()
	f.onEvent = func(reportedKind string) {
		if reportedKind == kind {
			stateAtEvent = f.decisions.GetPolicy().Membership
		}
	}
	f.stateMutex.Unlock()
	addPairs()
	f.advanceToNextScan()
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	require.NotNil(f.t, stateAtEvent, "there is no event %s", kind)
	return stateAtEvent != f.decisions.GetPolicy().Membership
}

func TestHoldIsReportedBeforeItIsStored(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		require.True(t, f.isReportedFirst(eventPairsHeld, func() {
			for _, side := range []string{"photos", "sketches"} {
				f.rewriteFile(side+"/client/secret-0.png", side+"/main/secret-9.png", func(content []byte) []byte { return content })
			}
		}))
	})
}

// lossyCoordinator loses the answer to a widening, and then answers nothing while isDown is set.
type lossyCoordinator struct {
	decisions.Coordinator
	isDown, isCommitted atomic.Bool
}

func (c *lossyCoordinator) GetCommitPoint(ctx context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	if c.isDown.Load() && c.isCommitted.Load() {
		return nil, io.ErrUnexpectedEOF
	}
	return c.Coordinator.GetCommitPoint(ctx, known)
}

func (c *lossyCoordinator) CommitDecisions(
	ctx context.Context, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest,
) (*apiv1.CommitPoint, error) {
	point, err := c.Coordinator.CommitDecisions(ctx, base, request)
	if c.isDown.Load() && request.GetIsWidening() {
		c.isCommitted.Store(true)
		return nil, io.ErrUnexpectedEOF
	}
	return point, err
}

func TestAdmissionIsReportedOnceAfterALostAnswerAndARestart(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		f.stopLibrary()
		coordinator := &lossyCoordinator{Coordinator: f.coordinator}
		var err error
		f.decisions, err = decisions.Open(decisions.Config{Studio: "own", Store: f.records, Coordinator: coordinator, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		f.setOffline(false)
		takeAdmissionEvents := func() []string {
			f.advanceToNextScan()
			return slices.DeleteFunc(f.takeEvents(), func(event string) bool { return !strings.HasPrefix(event, eventPairsShared) })
		}
		f.takeEvents()

		coordinator.isDown.Store(true)
		f.writeDirectory(".", "main", "added")
		for _, name := range []string{"added-1.png", "added-2.png"} { // Several pairs can be decoded, and so admitted, separately.
			f.removeFiles("photos/main/" + name)
			f.removeFiles("sketches/main/" + name)
		}
		f.restartLibrary()
		require.Empty(t, takeAdmissionEvents())
		require.True(t, coordinator.isCommitted.Load())
		f.stopLibrary()
		coordinator.isDown.Store(false)
		require.NoError(t, f.decisions.Synchronize(t.Context()))
		f.restartLibrary()
		require.Len(t, takeAdmissionEvents(), 1)
		f.restartLibrary()
		require.Empty(t, takeAdmissionEvents())
	})
}
