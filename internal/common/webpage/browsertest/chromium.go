package browsertest

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// chromium is a driver that speaks the DevTools protocol.
type chromium struct{ ctx context.Context }

func startChromium(t *testing.T, downloadDirectory string) driver {
	executable, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("chromium is not on PATH")
	}
	require.NoError(t, err, "CI=true requires chromium on PATH")
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(executable), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
	})
	allocatorCtx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocatorCtx)
	var consoleReader sync.WaitGroup
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		consoleReader.Wait()
	})
	messages := chromedp.Console(ctx)
	consoleReader.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			// The source "network" reports each refused request, which tests cause deliberately.
			if message.IsException() || (message.Type == "error" && message.Source != "network") {
				t.Errorf("browser console: %s (%s:%d)", message.Text, message.URL, message.Line+1)
			}
		}
	})
	_, err = chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{
		Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: downloadDirectory,
	})
	require.NoError(t, err)
	return chromium{ctx}
}

func runAction[T any](tab chromium, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(tab.ctx, stepTimeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (c chromium) runStep(step chromedp.Action[chromedp.Void]) error {
	_, err := runAction(c, step)
	return err
}

func (c chromium) evaluateString(expression string) (string, error) {
	return runAction(c, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise))
}

func (c chromium) loadURL(url string) error { return c.runStep(chromedp.Navigate(url)) }

func (c chromium) setWidth(width int64) error {
	return c.runStep(chromedp.EmulateViewport(width, viewportHeight))
}

func (c chromium) clickPoint(x, y int) error {
	return c.runStep(chromedp.MouseClickXY(float64(x), float64(y)))
}

func (c chromium) dragPointer(pointerType string, points [][2]int) (err error) {
	ctx, cancel := context.WithTimeout(c.ctx, stepTimeout)
	defer cancel()
	for index := 0; index <= len(points) && err == nil; index++ {
		point := points[min(index, len(points)-1)]
		x, y := float64(point[0]), float64(point[1])
		mouse := input.DispatchMouseEventParams{Type: "mouseMoved", X: x, Y: y, Button: "left", Buttons: 1}
		touch := input.DispatchTouchEventParams{Type: "touchMove", TouchPoints: []*input.TouchPoint{{X: x, Y: y}}}
		switch index {
		case 0:
			mouse.Type, mouse.ClickCount, touch.Type = "mousePressed", 1, "touchStart"
		case len(points):
			mouse.Type, mouse.Buttons, touch.Type, touch.TouchPoints = "mouseReleased", 0, "touchEnd", []*input.TouchPoint{}
		}
		if pointerType == "touch" {
			_, err = chromedp.Call(ctx, input.DispatchTouchEvent, touch)
		} else {
			_, err = chromedp.Call(ctx, input.DispatchMouseEvent, mouse)
		}
	}
	return err
}

func (c chromium) pressKeys(keys string) error { return c.runStep(chromedp.KeyEvent(keys)) }

func (c chromium) chooseFiles(selector string, paths []string) error {
	return c.runStep(chromedp.SetUploadFiles(chromedp.CSS(selector), paths))
}

func (c chromium) captureScreenshot() ([]byte, error) {
	return runAction(c, chromedp.FullScreenshot(100))
}
