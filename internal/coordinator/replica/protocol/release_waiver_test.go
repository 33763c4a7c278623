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

// Another home's Replacement, which c has accepted and then missed, lets a and b write alone.
func TestKnownBugAcceptedReplacementLeavesNoEvidence(t *testing.T) {
	first := requirePlan(t, nil, buildSummaries("abc", Position{2, 20}, "abcdef")...)
	require.NotNil(t, first.Replacement)
	survivors := buildSummaries("cdef", Position{2, 20}, "abcdef")
	survivors[0].AcceptedTerm = first.Term
	require.NotEmpty(t, requirePlan(t, []RecoveryRecord{first.BuildRecord(first.CreationTime)}, survivors...).Risks)
	var violation error
	if len(requirePlan(t, nil, survivors...).Risks) == 0 {
		violation = errors.New("without the Replacement's record, the plan claims that the survivors have every write")
	}
	knownbug.ExpectFailure(t, "accepted-replacement", violation)
}
