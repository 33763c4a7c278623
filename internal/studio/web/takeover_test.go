package web_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

func TestOpenPageFollowsATakeover(t *testing.T) {
	t.Parallel()
	for name, selectURL := range map[string]func(laptop, desk *studiotest.Agent) string{
		"LAN port of the agent":        func(laptop, _ *studiotest.Agent) string { return laptop.WaitForStandby().GetPageUrls()[0] },
		"LAN port of a sleeping agent": func(laptop, _ *studiotest.Agent) string { return laptop.WaitForStandby().GetPageUrls()[0] },
		"loopback port of the standby": func(_, desk *studiotest.Agent) string { return desk.URL },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			page, cluster := browsertest.OpenPage(t), startSyntheticCluster(t)
			cluster.EnrollStudio("lagos")
			paris := enrollSyntheticStudio(t, cluster, "paris")
			paris.Agent = studiotest.StartHome(t, paris.config)
			paris.config.Home = paris.JoinStandby(t.TempDir())
			desk := studiotest.StartHome(t, paris.config)
			paris.WaitForStandby()
			createSyntheticMix(t, paris, "coats", "lagos")
			token := studiotest.CallMethod(t, paris.AddAccount, &apiv1.Account{Name: "alice", Role: apiv1.AccountRole_ACCOUNT_ROLE_OWNER}).GetToken()
			page.Navigate(web.FormatSignInLink(selectURL(paris.Agent, desk), token))
			page.Click(".mix-row", "coats")
			page.Click("button", "Rename")
			browsertest.Evaluate[any](page, "globalThis.isFirstLoad = true")

			if name == "LAN port of a sleeping agent" {
				browsertest.Evaluate[any](page, `((send) => globalThis.fetch = (url, init) => !url.startsWith(location.origin) ? send(url, init)
					: new Promise((_, reject) => init.signal.addEventListener("abort", reject)))(fetch), true`)
			}
			paris.Stop()
			desk.WaitForStatus("the takeover", func(status *apiv1.AgentStatus) bool { return status.GetStandby().GetAgentName() == "desk" })
			page.TypeInto("dialog input", "Spring coats"+kb.Enter)
			page.WaitForText("h1", "Spring coats")
			require.True(t, browsertest.Evaluate[bool](page, `isFirstLoad && document.getElementById("takeover-notice").hidden`))
			require.Equal(t, "Spring coats", studiotest.CallMethod(t, desk.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetName())

			if desk.Stop(); name == "LAN port of the agent" {
				page.WaitForText("#takeover-notice a", "https://127.0.0.1:")
			}
		})
	}
}
