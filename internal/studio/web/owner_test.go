package web_test

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp/kb"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func startSyntheticCluster(t *testing.T) *coordinatortest.Cluster {
	definition, err := loadmodel.NewModel(2000)
	require.NoError(t, err)
	return coordinatortest.StartCluster(t, 1, definition)
}

func TestOwnerControlsTheUseOfTheStudiosStyle(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	cluster := startSyntheticCluster(t)
	paris, lagos := enrollSyntheticStudio(t, cluster, "paris").startAgent(), enrollSyntheticStudio(t, cluster, "lagos").startAgent()
	cluster.EnrollStudio(strings.Repeat("long-name", 7))

	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "Our style")
	require.NotContains(t, browsertest.Evaluate[string](page, "location.href"), "token")
	page.WaitForText(".empty", "No other studio has used your style")
	page.Click("label", "Only the studios I choose")
	page.Click("button", "Save")
	page.WaitForText("[role=alert]", "Choose at least one studio")
	page.Click("label", "lagos")
	page.Click("label", "Ask me before each mix")
	saveApprovalRequirement(page, paris)
	sharing := paris.getStatus().GetSharing()
	require.Equal(t, []any{false, []string{"lagos"}, true},
		[]any{sharing.GetIsSharedWithAll(), sharing.GetStudios(), sharing.GetRequiresApproval()})

	designer := agentclient.New(lagos.URL, lagos.addDesigner(markup))
	createSyntheticMix(t, designer, "approved", "paris")
	createSyntheticMix(t, designer, "vetoed", "paris")
	page.WaitForText("nav", "2 to approve")
	page.WaitForCount(".style-use", markup, 2)
	page.WaitForCount(".style-use", "lagos\u00a050% · paris\u00a050%", 2)
	page.CheckLayout("sharing")
	page.Click("button", "Veto")
	page.Click("dialog button", "Veto")
	page.WaitForText(".style-use:first-child", "its owner vetoed the mix")
	page.Click("button", "Approve")
	page.WaitForText("dialog", "Approve mix #1 of lagos?")
	require.False(t, browsertest.Evaluate[bool](page, `document.querySelector("dialog .primary")
		.dispatchEvent(new MouseEvent("click", { detail: 2, cancelable: true }))`), "the second click of a double click confirms")
	page.Click("dialog button", "Approve")
	page.WaitForText(".style-use:last-child", "Sent: the style")
	page.WaitForText(".style-use:last-child", "Ready")
	page.WaitForText(".style-use:first-child", "Nothing was sent")
	page.WaitForCount("nav .count", "to approve", 0)

	page.Click("nav a", "What has left")
	page.WaitForText("tr", "lagosDefault styleCan draw in it1")
	page.WaitForText("tr", "Mix #1")
	page.CheckLayout("records")
	page.Click("nav a", "Activity")
	page.WaitForCount("li", "waits for your approval", 2)
	page.CheckLayout("events")
	page.Click("nav a", "Our styles")
	createSyntheticMix(t, designer, "forbidden", "paris")
	createSyntheticMix(t, designer, "vetoed-offline", "paris")
	page.WaitForText("nav", "2 to approve")

	cluster.StopNode("node-1")
	page.WaitForText(".banner", "not connected to the consortium")
	page.WaitForCount(".style-use", "", 4)
	page.Click("button", "Veto")
	page.Click("dialog button", "Veto")
	page.WaitForText(".style-use:first-child", "already enforces the veto")
	page.WaitForCount("dialog", "", 0)
	page.Click("label", "No other studio")
	page.Click("button", "Save")
	page.WaitForText("dialog", "would leave #3 of lagos.")
	page.Click("dialog button", "Save and leave")
	page.WaitForText("#toast", "in force in your studio")
	require.Empty(t, paris.getStatus().GetSharing().GetStudios())
}

// readFingerprint returns the fingerprint that a browser shows for url.
func readFingerprint(t *testing.T, url string) string {
	connection, err := tls.Dial("tcp", strings.TrimPrefix(url, "https://"), &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	defer connection.Close()
	return fmt.Sprintf("% X", sha256.Sum256(connection.ConnectionState().PeerCertificates[0].Raw))
}

// requireSignOut requires that the token which the page has stored stops working.
func requireSignOut(t *testing.T, page *browsertest.Page) {
	token := browsertest.Evaluate[string](page, `localStorage.getItem("sketchmix-token")`)
	page.Click("button", "Sign out")
	page.WaitForText("button", "Sign in")
	require.Zero(t, browsertest.Evaluate[int](page, "localStorage.length"))
	page.TypeInto("[name=token]", token+kb.Enter)
	page.WaitForText("[role=alert]", "belongs to no account")
}

func TestOwnerGivesADesignerALinkThatWorksOverTLSUntilRemoval(t *testing.T) {
	t.Parallel()
	ownerPage := browsertest.OpenPage(t)
	cluster := startSyntheticCluster(t)
	cluster.EnrollStudio("lagos")
	paris := enrollSyntheticStudio(t, cluster, "paris")
	paris.config.LANListenAddress = "127.0.0.1:0"
	lanURL := paris.startAgent().getStatus().GetPageUrls()[0]
	fingerprint := readFingerprint(t, lanURL)
	createSyntheticMix(t, paris, "of-the-owner", "lagos")

	ownerPage.Navigate(paris.getOwnerLink())
	ownerPage.Click("nav a", "People")
	ownerPage.TypeInto("[name=name]", markup+kb.Enter)
	ownerPage.WaitForText(".invitation", fingerprint)
	ownerPage.WaitForText(".accounts li", markup)
	ownerPage.CheckLayout("people")
	link := browsertest.Evaluate[string](ownerPage, `document.querySelector(".invitation input").value`)
	require.True(t, strings.HasPrefix(link, lanURL+"/#token="), link)

	page := browsertest.OpenPage(t)
	page.Navigate(link)
	page.WaitForText(".account", markup)
	requireSignOut(t, page)
	page.Navigate(link)
	page.Click(".mix-row", "of-the-owner")
	page.WaitForText("h2", "Waiting for lagos")
	page.WaitForCount("button", "Cancel mix", 0)
	page.Navigate(lanURL + "/#/sharing")
	page.WaitForText("h1", "Your line")

	ownerPage.Click(".accounts button", "Remove")
	ownerPage.Click("dialog button", "Remove")
	page.WaitForText("button", "Sign in")

	ownerPage.Click("nav a", "Mixes")
	ownerPage.Click(".mix-row", "of-the-owner")
	ownerPage.Click("button", "Cancel mix")
	ownerPage.PressKeys(kb.Escape)
	ownerPage.WaitForCount("button", "Finish without", 0) // No partner would remain.
	ownerPage.Click("button", "Cancel mix")
	ownerPage.Click("dialog button", "Cancel mix")
	ownerPage.WaitForText(".mix-view .state", "Cancelled")
	ownerPage.Click("button", "Try again")
	ownerPage.Click("dialog button", "Start mixing")
	ownerPage.WaitForCount(".mix-row", "of-the-owner", 2)
	requireSignOut(t, ownerPage)
}

func TestListenersRefuseAForeignOrigin(t *testing.T) {
	t.Parallel()
	paris := enrollSyntheticStudio(t, startSyntheticCluster(t), "paris")
	paris.config.LANListenAddress = "127.0.0.1:0"
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
		DisableKeepAlives: true}}
	urls := paris.startAgent().getStatus().GetPageUrls()
	require.Len(t, urls, 2)
	for _, url := range urls {
		for origin, expected := range map[string]int{url: http.StatusOK, "https://other.example": http.StatusForbidden} {
			request, err := http.NewRequest(http.MethodGet, url, nil)
			require.NoError(t, err)
			request.Header.Set("Origin", origin)
			response, err := client.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, "%s with origin %s", url, origin)
			require.Equal(t, expected == http.StatusOK,
				strings.Contains(response.Header.Get("Content-Security-Policy"), "default-src 'none'"))
		}
	}
}

// storeEndedMixes fills the store of the stopped agent of paris with mixes named "Look 1" and so on. The last one's blend is unverified.
func storeEndedMixes(t *testing.T, home string, count int) {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	mixes, err := store.Open(vfs.Default, store.GetDirectory(home), store.FormatOwner(credentials), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for number := 1; number <= count; number++ {
		request := &apiv1.MixRequest{
			Id: fmt.Sprint("id-", number), Model: syntheticModel, Designer: "maria",
			Cohort: []*apiv1.Share{{Studio: "paris", WeightPpm: 500_000}, {Studio: "lagos", WeightPpm: 500_000}},
		}
		status := &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_CANCELLED, Reason: "cancelled by paris",
			Members: []*apiv1.MemberStatus{{}, {}}}
		mix := &apiv1.Mix{Spec: &apiv1.MixSpec{Number: uint64(number), Request: request}, Status: status}
		require.NoError(t, mixes.PutMix(&storepb.MixRecord{Mix: mix, Name: fmt.Sprint("Look ", number), IsBlendUnverified: number == count}))
	}
	require.NoError(t, mixes.Sync())
	require.NoError(t, mixes.Close())
}

func TestPageFindsOneOf10000MixesAndStoresNoLastingToken(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	paris := enrollSyntheticStudio(t, startSyntheticCluster(t), "paris")
	storeEndedMixes(t, paris.config.Home, 10_000)

	page.Navigate(paris.startAgent().getOwnerLink())
	page.WaitForText("aside li:first-child", "Look 10000")
	page.WaitForCount(".mix-row", "", 25)
	page.WaitForText("aside li:first-child .state", ", unverified")
	page.WaitForCount(".mix-row", "unverified", 1)
	page.CheckLayout("list")
	page.Click("button", "Older")
	page.WaitForText("aside li:first-child", "Look 9975")
	page.Click("button", "Newer")
	page.WaitForText("aside li:first-child", "Look 10000")
	page.Click("button", "Mine")
	page.WaitForText("aside", "You have not started a mix yet")
	page.Click("button", "All")
	page.TypeInto("aside input", "LÓOK 999")
	page.WaitUntil(`document.querySelector("aside li:only-child strong").textContent === "Look 999"`)
	page.TypeInto("aside input", "#123")
	page.WaitForText("aside li:only-child", "Look 123") // "#1" and "#12" also find one mix.
	page.Click("aside li:last-child a", "")
	page.WaitForText("h1", "Look 123")

	paris.Stop()
	page.WaitForText(".banner", "is not answering")
	page.WaitForText("h1", "Look 123")
	storedToken := browsertest.Evaluate[string](page, `localStorage.getItem("sketchmix-token")`)
	require.NotEmpty(t, storedToken)
	_, err := agentclient.New(paris.startAgent().URL, storedToken).GetStatus(t.Context(),
		connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	page.Navigate(paris.getOwnerLink())
	page.TypeInto("aside input", "<b>")
	page.WaitForText("aside", "No mix matches “<b>”")
}

func TestRecordsNameAHolderWhoseMixesAreLost(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	paris := enrollSyntheticStudio(t, startSyntheticCluster(t), "paris")
	credentials, err := pki.OpenCredentials(paris.config.Home)
	require.NoError(t, err)
	records, err := store.Open(vfs.Default, store.GetDirectory(paris.config.Home), store.FormatOwner(credentials), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, records.AddStyleHolders([]string{"osaka", "lagos"}))
	require.NoError(t, records.Close())

	page.Navigate(paris.startAgent().getOwnerLink())
	page.Click("nav a", "What has left")
	page.WaitForText("[role=status]", "One of your styles is also held by lagos, osaka. "+
		"Records of their mixes may be lost, so they may hold styles that are not listed here.")
	page.WaitForCount("[role=status]", "No other studio has received", 0)
}
