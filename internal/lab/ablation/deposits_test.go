package ablation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func TestDepositMixLearnsThePartnerAndNeedsTheAverage(t *testing.T) {
	t.Parallel()
	config, _ := gan.GetConfig("sketch16-v3")
	config.MaxPairCount, config.SampleCount, config.TeacherStepCount, config.CriticRunCount = 256, 256, 800, 2
	cohort := synthetic.Mix{
		Studios:     []synthetic.Studio{synthetic.NewStudio(1, 0), synthetic.NewStudio(1, 4)},
		FamilyNames: []string{"plain", "hatched"}, Weights: []float64{0.5, 0.5},
	}
	selected, err := selectVariants(config, []string{"zeroed-deltas", "unaveraged", "reused"})
	require.NoError(t, err)
	results, _, err := runTrial(t.Context(), config, cohort, 1, selected)
	require.NoError(t, err)
	method, zeroed, unaveraged, reused := results[0], results[1], results[2], results[3]
	require.True(t, method.isConverged)
	require.Less(t, method.score.Spectral.BlendError, passingError)
	require.Less(t, method.uploadBytesPerMember, 12_000.0)
	require.Greater(t, zeroed.detailError, 1.05*method.detailError)
	require.InEpsilon(t, unaveraged.detailError, method.detailError, 0.1)
	require.InDelta(t, method.detailError, reused.detailError, 1e-9, "the earlier mix is the default one")

	_, err = selectVariants(config, []string{"no-rounds"})
	require.ErrorContains(t, err, "those of model sketch16-v3")
}
