package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/admin"
)

func TestPrintedAssertionAboutEarlierRecoveriesMatchesTheDocument(t *testing.T) {
	const assertion = "other administrator's home, and no earlier release, has started a recovery that reached none of these survivors. " +
		"A node that was empty then or since does not count."
	var output strings.Builder
	require.NoError(t, writeRecoveryPlan(&output, &admin.RecoveryPlan{}))
	require.Contains(t, output.String(), assertion)
	document, err := os.ReadFile("../../docs/fault-tolerance.md")
	require.NoError(t, err)
	require.Contains(t, strings.Join(strings.Fields(string(document)), " "), assertion)
}
