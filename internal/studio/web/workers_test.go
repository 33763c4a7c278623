package web_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
)

func TestOwnerAllowsAndDeniesSketchesForAWorker(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	paris := enrollSyntheticStudio(t, startSyntheticCluster(t), "paris")
	paris.config.WorkerListenAddress = "127.0.0.1:0"
	paris.startAgent()
	_, err := paris.AddWorker(t.Context(), connect.NewRequest(&apiv1.WorkerSelector{Name: "desk-3"}))
	require.NoError(t, err)

	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "People")
	page.WaitForText(".workers li", "receives no real sketches")
	page.Click(".workers button", "Allow real sketches")
	page.Click("dialog button", "Allow")
	page.WaitForText(".workers li", "receives real sketches")
	page.CheckLayout("workers")
	page.Click(".workers button", "Deny real sketches")
	page.WaitForText(".workers li", "receives no real sketches")
}

func TestDelayedPermissionFromThePageUndoesNoDenial(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	paris := enrollSyntheticStudio(t, startSyntheticCluster(t), "paris")
	paris.config.WorkerListenAddress = "127.0.0.1:0"
	paris.startAgent()
	_, err := paris.AddWorker(t.Context(), connect.NewRequest(&apiv1.WorkerSelector{Name: "desk-3"}))
	require.NoError(t, err)

	page.Navigate(paris.getOwnerLink())
	page.Click("nav a", "People")
	browsertest.Evaluate[any](page, `((send) => (globalThis.fetch = async (url, options) => {
		if (url.endsWith("/SetWorkerPermission")) await new Promise((resolve) => (globalThis.deliverRequest = resolve));
		return send(url, options);
	}))(fetch), null`)
	page.Click(".workers button", "Allow real sketches")
	page.Click("dialog button", "Allow")
	page.WaitUntil("globalThis.deliverRequest !== undefined")
	_, err = paris.SetWorkerPermission(t.Context(), connect.NewRequest(&apiv1.WorkerPermission{Name: "desk-3"}))
	require.NoError(t, err)
	browsertest.Evaluate[any](page, "deliverRequest(), null")
	page.WaitForText("dialog", "has restricted something meanwhile")
	workers, err := paris.ListWorkers(t.Context(), connect.NewRequest(&apiv1.ListWorkersRequest{}))
	require.NoError(t, err)
	require.False(t, workers.Msg.GetWorkers()[0].GetAllowsSketches())
}
