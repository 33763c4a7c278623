package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOutdatedMixOffersDrawingOnlyWithAGenerator(t *testing.T) {
	for _, generator := range []*apiv1.GeneratorInfo{nil, {}} {
		var output strings.Builder
		require.NoError(t, printMixStatus(&output, &apiv1.LocalMix{IsOutdated: true, Generator: generator}))
		require.Contains(t, output.String(), "sketchmix mix refresh")
		require.Equal(t, generator != nil, strings.Contains(output.String(), "draw with it"))
	}
}
