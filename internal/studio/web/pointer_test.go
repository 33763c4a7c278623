package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestNewRequestMovesNoRowUnderThePointer(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	cluster := startSyntheticCluster(t)
	paris, lagos := enrollSyntheticStudio(t, cluster, "paris").startAgent(), enrollSyntheticStudio(t, cluster, "lagos").startAgent()
	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our style")
	page.Click("label", "Ask me before each mix")
	saveApprovalRequirement(page, paris)
	designer := agentclient.New(lagos.URL, lagos.addDesigner("maria"))
	createSyntheticMix(t, designer, "first", "paris")
	page.Click(".style-use bdi", "maria")

	// The list that shows the cancellation of the first mix also has the second.
	createSyntheticMix(t, designer, "second", "paris")
	page.WaitForText("nav", "2 to approve")
	studiotest.CallMethod(t, designer.CancelMix, &apiv1.MixSelector{Mix: "first"})
	page.WaitForText(".style-use", "Cancelled")
	require.Equal(t, 1, browsertest.Evaluate[int](page, `document.querySelectorAll(".style-use").length`))
	page.Click("nav a", "Our style")
	page.WaitForCount(".style-use", "maria", 2)
}
