package policy

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

var testStyles, testPartners = []string{"", "flats", "maria"}, []string{"b", "c", "d"}

func drawSharing(t *rapid.T) *apiv1.Sharing {
	sharing := &apiv1.Sharing{ForbidsPrivateRequests: rapid.Bool().Draw(t, "forbids")}
	for _, style := range rapid.SliceOfN(rapid.SampledFrom(testStyles), 0, 4).Draw(t, "styles") {
		ReplaceStyle(sharing, style, &apiv1.Sharing{
			IsSharedWithAll: rapid.Bool().Draw(t, "all"), RequiresApproval: rapid.Bool().Draw(t, "approval"),
			Studios: rapid.SliceOfN(rapid.SampledFrom(testPartners), 0, 4).Draw(t, "studios"),
		})
	}
	return sharing
}

func TestIntersectionAllowsExactlyTheMixesThatBothConsentsAllow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second, style := drawSharing(t), drawSharing(t), rapid.SampledFrom(testStyles).Draw(t, "style")
		cohort := []*apiv1.Share{{Studio: "a", Style: style}}
		for _, partner := range testPartners[:rapid.IntRange(1, 3).Draw(t, "partner count")] {
			cohort = append(cohort, &apiv1.Share{Studio: partner})
		}
		spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: rapid.Permutation(cohort).Draw(t, "cohort")}}
		isAllowed := func(sharing *apiv1.Sharing) bool {
			return (&Policy{Input: Input{Studio: "a"}}).DecideMixUnder(sharing, spec).Refusal == ""
		}
		requiresApproval := func(sharing *apiv1.Sharing) bool { return sharing.FindStyle(style).GetRequiresApproval() }
		common := apiv1.IntersectSharing(first, second)
		isForbidden := first.GetForbidsPrivateRequests() || second.GetForbidsPrivateRequests()
		first.ForbidsPrivateRequests, second.ForbidsPrivateRequests = isForbidden, isForbidden // Either one's policy applies.
		require.Equal(t, isAllowed(first) && isAllowed(second), isAllowed(common))
		require.Equal(t, requiresApproval(first) || requiresApproval(second), requiresApproval(common))
	})
}

func TestNamedStyleIsPrivateAlthoughTheDefaultStyleIsShared(t *testing.T) {
	spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "b"}, {Studio: "a", Style: "maria"}}}}
	require.NotEmpty(t, (&Policy{Input: Input{Studio: "a"}}).DecideMixUnder(&apiv1.Sharing{IsSharedWithAll: true}, spec).Refusal)
}

// The agent compares the consents of all pairs of styles. A linear search for each would exceed the timeout of `go test`.
func TestConsentOfAStyleIsFoundInConstantTime(t *testing.T) {
	const styleCount, lookupCount = 100_000, 2_000_000
	current := &Policy{Sharing: &apiv1.Sharing{}}
	for index := range styleCount {
		current.Sharing.Styles = append(current.Sharing.Styles, &apiv1.StyleSharing{Style: strconv.Itoa(index), Sharing: &apiv1.Sharing{}})
	}
	for index := range lookupCount {
		if named := current.Sharing.Styles[index%styleCount]; current.GetConsent(named.GetStyle()).Sharing != named.GetSharing() {
			t.Fatalf("GetConsent(%q) has the sharing of another style", named.GetStyle())
		}
	}
	require.Same(t, current.Sharing, current.GetConsent("").Sharing)
	require.Nil(t, current.GetConsent("absent").Sharing)
}
