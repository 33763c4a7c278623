package studio

import (
	"errors"
	"strings"
	"testing"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestKnownBugLossOfTheLedgerIsNotReported(t *testing.T) {
	studio, omissions := restartWithout(t, "state")
	var violation error
	if !strings.Contains(omissions+studio.getStatus().String(), "ledger") {
		violation = errors.New("neither the status nor a backup names the lost ledger")
	}
	knownbug.ExpectFailure(t, "lost-ledger", violation)
}
