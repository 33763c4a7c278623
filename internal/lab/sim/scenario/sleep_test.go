package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedStudiosRequestOnlyWhileAwake(t *testing.T) {
	t.Parallel()
	config := GeneratorConfig{Seed: 3, NodeCount: 3, StudioCount: 100, MixCount: 750, WindowSeconds: 300, DaySeconds: 150}
	generated, err := GenerateScenario(config)
	require.NoError(t, err)
	asleepSeconds := map[string]float64{}
	for _, pause := range generated.Faults {
		endSeconds := pause.AtSeconds + *pause.DurationSeconds
		asleepSeconds[pause.Target] += min(endSeconds, config.WindowSeconds) - pause.AtSeconds
		for _, mix := range generated.Mixes {
			require.False(t, mix.Requester == pause.Target && mix.AtSeconds >= pause.AtSeconds && mix.AtSeconds <= endSeconds)
		}
	}
	require.Len(t, asleepSeconds, 55)
	for _, seconds := range asleepSeconds {
		require.InDelta(t, 180, seconds, 2)
	}
	config.DaySeconds = 0.001
	_, err = GenerateScenario(config)
	require.ErrorContains(t, err, "the day has 0.001 s")
}
