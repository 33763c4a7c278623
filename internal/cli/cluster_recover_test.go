package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func TestRecoveryWarningNamesWhatMayBeLost(t *testing.T) {
	var output strings.Builder
	plan := &admin.RecoveryPlan{}
	require.NoError(t, writeRecoveryPlan(&output, plan))
	require.NotContains(t, output.String(), "WARNING")
	plan.Risks = []string{"the lost nodes were a majority"}
	require.NoError(t, writeRecoveryPlan(&output, plan))
	for _, expected := range []string{"WILL BE LOST", "joins of studios", "revocations", "sharing decisions", "Unfinished mixes fail"} {
		require.Contains(t, output.String(), expected)
	}
}

func TestUnchangedProgressIsRepeatedAfterAnInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		printProgress := newProgressPrinter(&output)
		for _, message := range []string{"a", "b", "b", "b"} {
			printProgress(message)
			time.Sleep(recoveryProgressInterval / 2)
		}
		require.Equal(t, "a\nb\nb\n", output.String())
	})
}
