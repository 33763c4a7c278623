package partners

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestKeptStyleOfAKilledAgentIsFound(t *testing.T) {
	directories, err := filepath.Glob("testdata/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	mix := &apiv1.Mix{
		Spec:   &apiv1.MixSpec{Number: 2, Request: &apiv1.MixRequest{Model: "sketch16-v3", Cohort: []*apiv1.Share{{}, {Studio: "lagos"}}}},
		Status: &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{}, {}}},
	}
	for _, directory := range directories {
		restarted, key := newCache(t.TempDir()), newStyleKey(mix, 1)
		require.NoError(t, os.CopyFS(restarted.directory, os.DirFS(directory)))
		download := restarted.readFile(key.fileName).GetDownload()
		require.Equal(t, model.Digest(slices.Concat(download.GetDelta(), download.GetSealedHead())), download.GetDeposit().GetDigest())
		key.revision, key.ancestryDigest = download.GetDeposit().GetStyleRevision(), download.GetDeposit().GetAncestryDigest()
		kept, source := restarted.acquireSource(key, newFlight(mix.GetSpec(), nil), false, func(*flight) bool { return true })
		require.EqualValues(t, 1, source.originMix)
		require.NotEmpty(t, kept.GetGenerator())
		require.NotEmpty(t, kept.GetSources())
	}
}
