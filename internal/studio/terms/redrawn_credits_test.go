package terms_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestKnownBugCreditsCountARedrawnSketchAgain(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	paris.completeMix("coats", listShares(0.25))
	require.Equal(t, paris.drawPhoto("coats", nil), paris.drawPhoto("coats", nil))
	studiotest.CallMethod(t, paris.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "coats"})
	coordinatortest.WaitUntil(t, "the export, which follows both sketches, is reported", func() bool { return lagos.getCredit().GetExportCount() == 1 })
	var violation error
	if sharePpm := lagos.getCredit().GetSketchSharePpm(); sharePpm != apiv1.PartsPerSketch/4 {
		violation = fmt.Errorf("one sketch with a share of 25%% is credited with %d ppm", sharePpm)
	}
	knownbug.ExpectFailure(t, "redrawn-credits", violation)
}
