package consent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestChangeOfOneStyleWidensNoOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		previous, remote, changed := drawSharing(t), drawSharing(t), rapid.SampledFrom(testStyles).Draw(t, "style")
		next := proto.CloneOf(previous)
		ReplaceStyle(next, changed, drawSharing(t))
		pending := findChoices(previous, next)
		require.True(t, isEquivalent(next, pending.mergeSharing(next, previous)), "a coordinator in step gets the whole change")

		merged, common := pending.mergeSharing(next, remote), intersectSharing(previous, remote)
		require.True(t, isEquivalent(merged, intersectSharing(merged, next)), "the result allows nothing that the agent forbids")
		ReplaceStyle(common, changed, merged.FindStyle(changed))
		require.True(t, isEquivalent(merged, common))
	})
}

func TestEnrollmentKeepsOnlyPendingChoicesOfNamedStyles(t *testing.T) {
	for content, isShared := range map[string]bool{
		"": true, `{"format_version": 2, "lists": ["flats"]}`: true, `{"format_version": 2}`: false, "\x00": false,
	} {
		home, held := t.TempDir(), &apiv1.Sharing{}
		ReplaceStyle(held, "flats", &apiv1.Sharing{IsSharedWithAll: true})
		require.NoError(t, os.Mkdir(filepath.Dir(getPendingSharingPath(home)), 0o700))
		require.NoError(t, os.WriteFile(getPendingSharingPath(home), []byte(content), 0o600))
		merged, err := MergeEnrolledSharing(home, held, &apiv1.Sharing{Studios: []string{"b"}})
		require.NoError(t, err)
		require.Equal(t, isShared, !IsPrivate(merged, "flats"), "pending file %q", content)
		require.Equal(t, []string{"b"}, merged.GetStudios())
	}
}
