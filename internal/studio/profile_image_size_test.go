package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// listPublishedImageSizes returns, by style, the image sizes in the first profile that has description.
func (s *testStudio) listPublishedImageSizes(description string) map[string]uint32 {
	callAgent(s, s.api.UpdatePolicy, &apiv1.StudioPolicy{Description: &description})
	var profile *apiv1.StudioProfile
	coordinatortest.WaitUntil(s.t, "the profile is published", func() bool {
		catalog, err := s.agent.client.ListPartners(s.ctx)
		profile = catalog.GetProfile()
		return err == nil && profile.GetDescription() == description
	})
	imageSizes := map[string]uint32{}
	for _, style := range profile.GetStyles() {
		imageSizes[style.GetStyle()] = style.GetImageSize()
	}
	return imageSizes
}

func TestProfileKeepsTheImageSizesAfterARestartWithoutData(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	directory := studio.useDefaultAndNamedStyle()
	startAgents(studio)
	callAgent(studio, studio.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	expected := map[string]uint32{"": testImageSize, "anna": testImageSize}
	require.Equal(t, expected, studio.listPublishedImageSizes("mounted"))

	studio.stopAgent()
	require.NoError(t, os.Rename(directory, filepath.Join(t.TempDir(), "unmounted")))
	studio.startAgent()
	require.Equal(t, expected, studio.listPublishedImageSizes("missing directory"))

	studio.stopAgent()
	require.NoError(t, os.Mkdir(directory, 0o700))
	studio.startAgent()
	require.Equal(t, expected, studio.listPublishedImageSizes("empty mount point"))
}
