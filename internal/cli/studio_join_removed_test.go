package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

func TestKnownBugNewHomeOfARemovedStudioSharesOtherPairs(t *testing.T) {
	cluster, data := coordinatortest.StartCluster(t, 1), t.TempDir()
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(2, 16)))
	lostClient := cluster.EnrollStudio("studio-a").NewClient(t)
	require.NoError(t, lostClient.SetProfile(t.Context(), &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: 7}}}))
	_, err := cluster.Admin.RemoveStudio(t.Context(), "studio-a")
	require.NoError(t, err)
	administrator, owner := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, t.TempDir()}
	owner.requireSuccess("studio", "join", administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all")
	owner.startAgent("--data", data)
	var violation error
	coordinatortest.WaitUntil(t, "the first import has ended", func() bool {
		list := owner.requireSuccess("studio", "style", "list")
		if strings.Contains(list, "has 2 distinct sketches") {
			violation = errors.New("the shared style uses pairs that the lost home may have held back")
		}
		return violation != nil || strings.Contains(list, "does not know which were held back")
	})
	knownbug.ExpectFailure(t, "lost-holds", violation)
}
