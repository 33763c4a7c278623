package apiv1

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var (
	testStudios = []string{"a", "b", "c"}
	testStyles  = []string{"", "ink", "wash"}
)

func drawStyleSharing(t *rapid.T) *Sharing {
	return &Sharing{
		IsSharedWithAll: rapid.Bool().Draw(t, "all"), RequiresApproval: rapid.Bool().Draw(t, "approval"),
		Studios: rapid.SliceOfN(rapid.SampledFrom(testStudios), 0, 4).Draw(t, "studios"),
	}
}

// drawSharing may list a style twice, or the default style by name.
func drawSharing(t *rapid.T) *Sharing {
	sharing := drawStyleSharing(t)
	for _, style := range rapid.SliceOfN(rapid.SampledFrom(testStyles), 0, 4).Draw(t, "styles") {
		sharing.Styles = append(sharing.Styles, &StyleSharing{Style: style, Sharing: drawStyleSharing(t)})
	}
	return sharing
}

func TestIntersectionAllowsWhatBothConsentsAllow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := drawSharing(t), drawSharing(t)
		common := IntersectSharing(first, second)
		for _, style := range testStyles {
			left, right, result := first.FindStyle(style), second.FindStyle(style), common.FindStyle(style)
			require.Equal(t, left.GetRequiresApproval() || right.GetRequiresApproval(), result.GetRequiresApproval())
			for _, studio := range append([]string{"unlisted"}, testStudios...) {
				require.Equal(t, left.IsSharedWith(studio) && right.IsSharedWith(studio), result.IsSharedWith(studio))
			}
		}
	})
}

// With quadratic time, this test takes hours.
func TestIntersectionOfVeryLargeConsentsEnds(t *testing.T) {
	const entryCount = 500_000
	large, shared := new(Sharing), &Sharing{IsSharedWithAll: true}
	for index := range entryCount {
		name := fmt.Sprintf("n%06d", index)
		large.Studios, large.Styles = append(large.Studios, name), append(large.Styles, &StyleSharing{Style: name, Sharing: shared})
	}
	common := IntersectSharing(large, large)
	require.Len(t, common.Studios, entryCount)
	require.Len(t, common.Styles, entryCount)
}
