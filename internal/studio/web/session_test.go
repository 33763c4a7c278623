package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

// openWaitingMix signs a new designer in, shows a mix that waits for an offline partner, and returns the designer's token.
func openWaitingMix(t *testing.T) (*browsertest.Page, *testStudio, string) {
	page := browsertest.OpenPage(t)
	cluster := startSyntheticCluster(t)
	cluster.EnrollStudio("lagos")
	paris := enrollSyntheticStudio(t, cluster, "paris").startAgent()
	createSyntheticMix(t, paris, "coats", "lagos")
	token := paris.addDesigner("alice")
	page.Navigate(web.FormatSignInLink(paris.URL, token))
	page.Click(".mix-row", "coats")
	page.WaitForText("button", "Add photos")
	return page, paris, token
}

// startHeldUploads adds count photos. None is sent until the test calls releaseUploads() in the page.
func startHeldUploads(t *testing.T, page *browsertest.Page, count int) {
	browsertest.Evaluate[any](page, `((prototype, send) => {
		globalThis.heldUploads = [];
		prototype.send = function (body) { heldUploads.push(() => send.call(this, body)); };
		globalThis.releaseUploads = () => (prototype.send = send, heldUploads.forEach((sendUpload) => sendUpload()));
	})(XMLHttpRequest.prototype, XMLHttpRequest.prototype.send)`)
	var paths []string
	for index := range count {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprintf("photo-%d.jpg", index)))
		require.NoError(t, os.WriteFile(paths[index], encodePhoto(t, index), 0o644))
	}
	page.ChooseFiles("input[type=file]", paths...)
	page.WaitUntil("heldUploads.length")
}

func (s *testStudio) listFiles(token string) []*apiv1.WorkspaceFile {
	return studiotest.CallMethod(s.t, agentclient.New(s.URL, token).GetWorkspace, &apiv1.GetWorkspaceRequest{}).GetFiles()
}

func TestTabKeepsItsAccountWhenAnotherTabSignsIn(t *testing.T) {
	t.Parallel()
	page, paris, aliceToken := openWaitingMix(t)
	bobToken := paris.addDesigner("bob")
	startHeldUploads(t, page, 5)
	// A tab gets no event for its own write, so it stays as after a refused reload.
	browsertest.Evaluate[any](page, fmt.Sprintf(`(localStorage.setItem("sketchmix-token", %q), releaseUploads())`, bobToken))
	page.WaitUntil(waitForUploadsExpression)
	require.Empty(t, paris.listFiles(bobToken))
	require.Len(t, paris.listFiles(aliceToken), 5)

	studiotest.CallMethod(t, paris.RemoveAccount, &apiv1.Account{Name: "alice"})
	page.WaitForText(".account", "bob")
}

func TestRefusedLinkShowsTheAccountThatIsStillSignedIn(t *testing.T) {
	t.Parallel()
	page, paris, _ := openWaitingMix(t)
	page.Navigate(web.FormatSignInLink(paris.URL, "EXPIRED"))
	page.WaitForText("[role=alert]", "belongs to no account")
	require.Contains(t, browsertest.Evaluate[string](page, "document.body.innerText"), "still signed in as alice")
	page.WaitForText(".account", "alice")
}
