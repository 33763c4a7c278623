package ablation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/gan"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

func TestBlendWithALargeOwnSharePassesOrIsPoor(t *testing.T) {
	config, _ := gan.GetConfig(gan.DefaultModelName)
	cohort := synthetic.Mix{
		Studios:     []synthetic.Studio{synthetic.NewStudio(1, 4), synthetic.NewStudio(1, 0)},
		FamilyNames: []string{"hatched", "plain"}, Weights: []float64{0.9, 0.1},
	}
	results, _, err := runTrial(t.Context(), config, cohort, 1, variants[:1])
	require.NoError(t, err)
	var violation error
	if blendError := results[0].score.Regional.BlendError; results[0].isConverged && blendError >= passingError {
		violation = fmt.Errorf("the blend's error is %.2f with a good verdict, expected less than %.2f", blendError, passingError)
	}
	knownbug.ExpectFailure(t, "K5", violation)
}
