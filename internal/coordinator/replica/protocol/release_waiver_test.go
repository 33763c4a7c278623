package protocol

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// A waiver has let b and the suspended c write without a. Release 178d49d stores no record of a waiver, and begins no epoch.
func TestKnownBugWaiverOfAReleaseLeavesNoEvidence(t *testing.T) {
	records, survivor := buildWaiverRecords(t, "bc", Position{2, 20}, "abC"), buildSummary("a", Position{2, 20}, "abC")
	require.NotEmpty(t, requirePlan(t, records, survivor).Risks)
	var violation error
	if len(requirePlan(t, nil, survivor).Risks) == 0 {
		violation = errors.New("without the waiver's record, the plan claims that a has every write")
	}
	knownbug.ExpectFailure(t, "release-waiver", violation)
}
