package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func TestStatusCountsThePlannedRoundsOfEachMix(t *testing.T) {
	manifest := &apiv1.Manifest{
		Tensors: []*apiv1.Tensor{{Name: "trunk"}, {Name: "head", Kind: apiv1.TensorKind_TENSOR_KIND_PER_MEMBER}},
		Phases:  []*apiv1.Phase{{RoundCount: 20, Tensors: []string{"trunk"}}, {RoundCount: 3, Tensors: []string{"head"}}},
	}
	for expected, request := range map[uint32]*apiv1.MixRequest{
		23: {}, 21: {HeadKey: []byte{1}}, 5: {HeadKey: []byte{1}, RoundCount: 4},
	} {
		overview := &apiv1.Overview{
			Manifests: []*apiv1.Manifest{manifest}, LiveMixes: []*apiv1.Mix{{Spec: &apiv1.MixSpec{Request: request}}},
		}
		require.Equal(t, expected, admin.SummarizeOverview(overview).LiveMixes[0].PlannedRoundCount)
	}
}

func TestStatusShowsTheConsentOfNamedStyles(t *testing.T) {
	sharing := &apiv1.Sharing{Styles: []*apiv1.StyleSharing{{Style: "ink", Sharing: &apiv1.Sharing{IsSharedWithAll: true}}}}
	status := admin.SummarizeOverview(&apiv1.Overview{Studios: []*apiv1.Studio{{Id: "a", Sharing: sharing}}})
	require.Equal(t, "none; ink: all", status.Studios[0].Sharing)
}
