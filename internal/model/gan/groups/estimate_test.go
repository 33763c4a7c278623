package groups

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateIsRoundedToItsSamplingError(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ memberCount, sampleCount, pairCount, expected int }{
		{131, 203, 203, 131},
		{151, 256, 500, 300},
		{105, 256, 500, 200},
		{10, 256, 20_000, 800},
		{246, 256, 20_000, 19_200},
	} {
		require.Equal(t, c.expected, EstimatePairCount(c.memberCount, c.sampleCount, c.pairCount), "%+v", c)
	}
}
