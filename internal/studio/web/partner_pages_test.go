package web_test

import (
	"fmt"
	"testing"

	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
)

func TestPagesSearchAndPageThroughPartners(t *testing.T) {
	t.Parallel()
	page, cluster := browsertest.OpenPage(t), startSyntheticCluster(t)
	for index := range 52 {
		cluster.EnrollStudio(fmt.Sprintf("studio-%02d", index))
	}
	page.Navigate(enrollSyntheticStudio(t, cluster, "paris").startAgent().getOwnerLink())
	page.Click("a", "New mix")
	page.WaitForCount(".partner", "studio-", 50)
	page.Click(".partner", "studio-03")
	page.Click(".partner-pager button", "Next")
	page.WaitForCount(".partner", "studio-", 3)
	page.Click(".partner", "studio-51")
	page.TypeInto("[aria-label='Find a style']", "IO-49")
	page.WaitForText(".partner", "studio-49")
	page.WaitForCount(".partner:has(:checked)", "", 2)
	page.WaitForCount(".partner", "studio-", 3)

	page.Click("a", "Our styles")
	page.Click(".choice", "Only the studios I choose")
	page.Click(".studio-choices label", "studio-03")
	page.TypeInto("[aria-label='Find a studio']", "51")
	page.WaitForCount(".studio-choices label", "", 2)
	page.WaitForText(".studio-choices label:has(:checked)", "studio-03")
	page.CheckLayout("studio-search")
}
