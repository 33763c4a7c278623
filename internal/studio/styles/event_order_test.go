package styles

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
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

func TestKnownBugAdmissionIsStoredBeforeItsEvent(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		var violation error
		if !f.isReportedFirst(eventPairsShared, func() { f.writeDirectory(".", "main", "added") }) {
			violation = errors.New("a crash after the admission would lose its event")
		}
		knownbug.ExpectFailure(t, "pairs-shared-event", violation)
	})
}
