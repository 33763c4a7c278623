package studio

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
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

func TestAbsentStyleOfAPartnerLimitsTheDefaultModel(t *testing.T) {
	large := newTestModel(t, "large", time.Hour)
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), large)
	requester, member := studios[0], studios[1]
	source, err := simdata.ParseDrawnData("1:0:64:32")
	require.NoError(t, err)
	config := &requester.config
	config.Data, config.Models, config.PreparedModels = source, append(config.Models, config.Models[0]), nil
	config.Models[1].Definition, config.Models[1].ImageSize = large, 2*testImageSize
	directory := member.useDefaultAndNamedStyle()
	startAgents(studios...)
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	require.EqualValues(t, testImageSize, member.listPublishedImageSizes("mounted")["anna"])

	require.NoError(t, os.Rename(filepath.Join(directory, "styles", "anna"), filepath.Join(t.TempDir(), "unmounted")))
	coordinatortest.WaitUntil(t, "only the default style is offered", func() bool {
		partners := callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()
		return len(partners[0].GetProfile().GetStyles()) == 1
	})
	request := &apiv1.CreateLocalMixRequest{Weights: []*apiv1.StudioWeight{{Studio: "b", Style: "anna"}}}
	created := callAgent(requester, requester.api.CreateMix, request) // Unlike PlanMix, it accepts live rounds with an absent style.
	require.Equal(t, testModelName, created.GetMix().GetSpec().GetRequest().GetModel())
}
