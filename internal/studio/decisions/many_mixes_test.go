package decisions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func TestWithdrawalFromManyMixesFitsTheReserveAndIsPermanent(t *testing.T) {
	log := newFakeCoordinator(&apiv1.Sharing{}).joinLog("key", nil)
	require.NoError(t, log.connectSession())
	require.NoError(t, log.shareWith("a"))
	var live []policy.LiveMix
	for index := range 2000 {
		spec := buildMixUpload("a").Mix
		spec.GenesisHash = fmt.Appendf(nil, "%032d", index)
		live = append(live, policy.LiveMix{Spec: spec})
	}
	log.config.ListLiveMixes = func() []policy.LiveMix { return live }
	withdrawal := &policypb.Record{Sharing: []*apiv1.StyleSharing{{Sharing: &apiv1.Sharing{}}}}
	require.NoError(t, log.Restrict(withdrawal))
	require.Len(t, withdrawal.GetMixes(), maxReservedMixCount)
	require.NoError(t, log.connectSession())
	require.NoError(t, log.shareWith("a"))
	require.Empty(t, log.GetPolicy().DecideMix(buildMixUpload("a").Mix).Refusal)
	for _, mix := range live {
		require.NotEmpty(t, log.GetPolicy().DecideMix(mix.Spec).Refusal)
	}
}
