package localapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestInvalidCohortIsRefused(t *testing.T) {
	for expected, weights := range map[string][]*apiv1.StudioWeight{
		"0 other studios":       {{Studio: "a"}},
		"named twice":           {{Studio: "b"}, {Studio: "b"}},
		"the weight of c is 0":  {{Studio: "b", Weight: 1}, {Studio: "c"}},
		"the weight of b is -1": {{Studio: "b", Weight: -1}},
	} {
		_, err := buildCohort("a", weights)
		require.ErrorContains(t, err, expected)
	}
}
