package terms_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestCreditsCountAPagesSketchOnce(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	paris.completeMix("coats", listShares(0.25))
	drawInPage := func(seed uint64, format *apiv1.SketchFormat) {
		request := connect.NewRequest(&apiv1.DrawRequest{Mix: "coats", Photos: [][]byte{paris.photo}, Seed: seed, Format: format})
		request.Header().Set("Sec-Fetch-Mode", "cors")
		_, err := paris.Draw(t.Context(), request)
		require.NoError(t, err)
	}
	drawInPage(0, nil)
	drawInPage(0, &apiv1.SketchFormat{IsSvg: true})
	drawInPage(1, nil)
	paris.drawPhoto("coats", nil)
	paris.drawPhoto("coats", nil)
	studiotest.CallMethod(t, paris.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "coats"})
	coordinatortest.WaitUntil(t, "the export, which follows the sketches, is reported", func() bool { return lagos.getCredit().GetExportCount() == 1 })
	require.EqualValues(t, apiv1.PartsPerSketch, lagos.getCredit().GetSketchSharePpm(), "two sketches of the page and two of a program, each with 25%")
}
