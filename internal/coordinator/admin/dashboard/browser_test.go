package dashboard

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
)

func TestDashboardNamesWhoBlocksAMix(t *testing.T) {
	page := browsertest.OpenPage(t)
	definition, err := loadmodel.NewModel(2000)
	require.NoError(t, err)
	cluster := coordinatortest.StartCluster(t, 3, definition)
	cluster.EnrollStudio("lagos")
	_, err = cluster.Admin.Invite(t.Context(), "seoul", time.Hour)
	require.NoError(t, err)
	requester := cluster.EnrollStudio("paris").NewClient(t)
	_, err = requester.CreateMix(coordinatortest.NewContext(t), &apiv1.MixRequest{
		Id: "coats", Model: definition.GetManifest().GetName(), Designer: browsertest.Markup,
		Cohort: []*apiv1.Share{{Studio: "paris", WeightPpm: 500_000}, {Studio: "lagos", WeightPpm: 500_000}},
	})
	require.NoError(t, err)
	ctx, stopServer := context.WithCancel(t.Context())
	links := make(chan string, 1)
	var isPaused atomic.Bool
	resumed := make(chan struct{})
	getStatus := func(ctx context.Context, studioPage *apiv1.StudioPage) *admin.ClusterStatus {
		if isPaused.Load() {
			select {
			case <-resumed:
			case <-ctx.Done():
			}
		}
		studioPage.Size = 2
		return cluster.Admin.GetClusterStatusPage(ctx, studioPage)
	}
	var server sync.WaitGroup
	defer server.Wait()
	defer stopServer()
	server.Go(func() {
		defer close(links)
		if err := Serve(ctx, 0, getStatus, func(link string) { links <- link }); err != nil {
			t.Error(err)
		}
	})
	link := <-links

	page.Navigate(link)
	page.WaitForText("#summary", "3 of 3 nodes healthy")
	page.WaitForText("#mixes tr", "coats by "+browsertest.Markup)
	page.WaitForText("#mixes tr", "lagos (offline)")
	page.WaitForText("#studios tr", "lagosoffline1 mix: #1")
	page.WaitForText("#studios tr", "0none–")
	page.WaitForText("#studio-count", "of 2 online")
	page.WaitForCount("img", "", 0)
	page.WaitForText("main > :first-child li", "lagos (offline)")
	page.WaitForText("#blocked li", "requested by paris")
	page.Click("#next-studios", "")
	page.WaitForText("#studios tr", "seoulinvited")
	page.WaitForText("#mixes tr", "lagos (offline)")
	page.TypeInto("#studio-search", "PAR")
	page.WaitForText("#studios tr", "paris")
	page.WaitForCount("#studios tr", "", 1)
	page.WaitForText("#studios tr", "0none–")
	page.WaitForText("#studio-count", "of 2 online")
	require.True(t, browsertest.Evaluate[bool](page, `((cells, box) => {
		cells[2].textContent = "12 mixes: #1001 #1002 #1003 …";
		cells[8].textContent = "all (no export, at most 30% of a sketch, ends with a withdrawal); flats: lagos, seoul";
		[cells[9].textContent, cells[12].textContent] = ["v0.0.0-20270110-2f407166", "office-nas (in sync)"];
		cells[10].textContent = cells[13].textContent = "23 h 59 min ago";
		return box.scrollWidth <= box.clientWidth;
	})(document.querySelectorAll("#studios td"), document.getElementById("studios").closest(".table"))`), "a laptop shows every column")
	page.CheckLayout("dashboard")
	page.SetWidth(browsertest.PhoneWidth)
	page.WaitUntil(`innerWidth < 500 &&
		[...document.querySelectorAll(".table")].every((box) => box.scrollWidth <= box.clientWidth)`)

	_, err = cluster.Admin.RemoveStudio(coordinatortest.NewContext(t), "lagos")
	require.NoError(t, err)
	failed, err := requester.GetMix(coordinatortest.NewContext(t), 1)
	require.NoError(t, err)
	require.Contains(t, failed.GetStatus().GetReason(), "lagos")
	page.WaitForText("#ended-mixes tr", "failed"+failed.GetStatus().GetReason())

	isPaused.Store(true)
	cluster.StopNode("node-3")
	page.WaitForText("#staleness", "This data is stale")
	page.WaitForText("#summary", "Health unknown")
	close(resumed)
	page.WaitForText("#summary", "2 of 3 nodes healthy")
	page.WaitUntil(`document.getElementById("staleness").hidden`)
	page.WaitForText("#nodes .card", "node-3unreachable")
	cluster.StopNode("node-2")
	page.WaitForText("#warnings.outage li:first-child", "or if they are lost, run `sketchmix cluster recover`")
	page.WaitUntil(`document.title.startsWith("UNAVAILABLE")`)
	stopServer()
	page.WaitForText("#warnings", "sketchmix cluster dashboard")
}
