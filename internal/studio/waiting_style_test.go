package studio

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestNarrowerSharingAcceptsNoPairsAfterAJoin(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	studio.useDefaultAndNamedStyle()
	published := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: 7}}}
	require.NoError(t, styles.StoreExpectedRevisions(studio.config.Home, &apiv1.Sharing{IsSharedWithAll: true}, published))
	path := filepath.Join(pki.GetIdentityDirectory(studio.config.Home), "expected-revisions.json")
	studio.startAgent()
	request := &apiv1.SetLocalSharingRequest{}
	for _, request.Sharing = range []*apiv1.Sharing{
		{Studios: []string{"b", "c"}}, {Studios: []string{"b"}}, {Studios: []string{"b"}, RequiresApproval: true},
	} {
		callAgent(studio, studio.api.SetSharing, request)
		require.FileExists(t, path)
	}
	callAgent(studio, studio.api.SetSharing, request)
	require.NoFileExists(t, path)
}
