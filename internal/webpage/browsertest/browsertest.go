// Package browsertest drives a page in headless Chromium, as a user would.
package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// Markup is a name that raises an exception, or shows other text, if a page parses it as HTML.
const Markup = `<img src=x onerror="throw 1"><b>&amp;'`

// Viewport widths in CSS pixels.
const (
	LaptopWidth = 1280
	PhoneWidth  = 375
)

const (
	// stepTimeout only ends a test that would otherwise hang.
	stepTimeout          = 2 * time.Minute
	pollInterval         = 20 * time.Millisecond
	height               = 800
	maxClickAttemptCount = 10
)

// Page is a tab of its own browser. Each method fails the test on an error.
type Page struct {
	t                 *testing.T
	ctx               context.Context
	downloadDirectory string
}

// OpenPage starts a browser that stops with the test. Without chromium on PATH the test is skipped, or fails if CI=true.
// The test also fails on an uncaught exception and on a violation of the Content-Security-Policy.
func OpenPage(t *testing.T, options ...chromedp.ExecAllocatorOption) *Page {
	executable, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("chromium is not on PATH")
	}
	require.NoError(t, err, "CI=true requires chromium on PATH")
	page := &Page{t: t, downloadDirectory: t.TempDir()}
	options = slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options, []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(executable), chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
	})
	allocatorCtx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocatorCtx)
	page.ctx = ctx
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
			// The source "network" reports each refused request, which tests cause on purpose.
			if message.IsException() || (message.Type == "error" && message.Source != "network") {
				t.Errorf("browser console: %s (%s:%d)", message.Text, message.URL, message.Line+1)
			}
		}
	})
	_, err = chromedp.CallBrowser(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{
		Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: page.downloadDirectory,
	})
	require.NoError(t, err)
	page.SetWidth(LaptopWidth)
	return page
}

func runAction[T any](page *Page, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(page.ctx, stepTimeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (p *Page) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	_, err := runAction(p, chromedp.Steps(steps...))
	require.NoError(p.t, err)
}

// quoteString returns text as a JavaScript literal.
func quoteString(text string) string {
	literal, _ := json.Marshal(text) // cannot fail for a string
	return string(literal)
}

// formatQuery returns an expression for the visible elements that match selector and contain text.
func formatQuery(selector, text string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(%s)].filter((element) => element.checkVisibility() && element.textContent.includes(%s))`,
		quoteString(selector), quoteString(text))
}

// Evaluate returns the value of a JavaScript expression. It awaits a promise.
func Evaluate[T any](page *Page, expression string) T {
	page.t.Helper()
	value, err := runAction(page, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	require.NoError(page.t, err, expression)
	return value
}

// WaitUntil waits until a JavaScript expression is truthy, also across a reload.
func (p *Page) WaitUntil(expression string) {
	p.t.Helper()
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(pollInterval) {
		isTrue, err := runAction(p, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if isTrue {
			return
		}
		if time.Now().After(deadline) || p.t.Failed() {
			p.t.Fatalf("waiting until %s (last error: %v); the page shows:\n%s", expression, err, Evaluate[string](p, "document.body.innerText"))
		}
	}
}

// Navigate loads url as a new document, also if it differs from the current one only in its fragment.
func (p *Page) Navigate(url string) {
	p.t.Helper()
	p.runSteps(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
}

// SetWidth resizes the viewport.
func (p *Page) SetWidth(width int64) { p.runSteps(chromedp.EmulateViewport(width, height)) }

// WaitForText waits for a visible element that matches selector and contains text.
func (p *Page) WaitForText(selector, text string) {
	p.t.Helper()
	p.WaitUntil(formatQuery(selector, text) + ".length")
}

// WaitForCount waits until exactly count visible elements match selector and contain text.
func (p *Page) WaitForCount(selector, text string, count int) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf("%s.length === %d", formatQuery(selector, text), count))
}

// Click waits until the first element as in WaitForText is enabled and not covered, and clicks it with the mouse. If a
// response moves the element before the click arrives, that click is suppressed and repeated at the new position.
func (p *Page) Click(selector, text string) {
	p.t.Helper()
	for range maxClickAttemptCount {
		p.WaitUntil(fmt.Sprintf(`((element) => {
			element.scrollIntoView({ block: "center", inline: "center" });
			const box = element.getBoundingClientRect();
			globalThis.plannedClick = { element, point: [box.x + box.width / 2, box.y + box.height / 2], hasMissed: true };
			return !element.disabled && !element.ariaBusy && element.contains(document.elementFromPoint(...plannedClick.point));
		})(%s[0])`, formatQuery(selector, text)))
		point := Evaluate[[2]float64](p, `addEventListener("click", (event) => {
			plannedClick.hasMissed &&= !plannedClick.element.contains(event.target);
			if (plannedClick.hasMissed) event.preventDefault(), event.stopImmediatePropagation();
		}, { capture: true, once: true }), plannedClick.point`)
		p.runSteps(chromedp.MouseClickXY(point[0], point[1]))
		// An error means that the click has replaced the document.
		if hasMissed, _ := runAction(p, chromedp.Evaluate[bool]("plannedClick.hasMissed")); !hasMissed {
			return
		}
	}
	p.t.Fatalf("%d clicks missed %s with text %q", maxClickAttemptCount, selector, text)
}

// PressKeys sends keys to the focused element. Package kb names the special keys.
func (p *Page) PressKeys(keys string) {
	p.t.Helper()
	p.runSteps(chromedp.KeyEvent(keys))
}

// TypeInto focuses the first visible input that matches selector, selects its text and sends keys.
func (p *Page) TypeInto(selector, keys string) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf(`((input) => (input.focus(), input.select(), document.activeElement === input))(%s[0])`, formatQuery(selector, "")))
	p.PressKeys(keys)
}

// ChooseFiles answers the file input that matches selector.
func (p *Page) ChooseFiles(selector string, paths ...string) {
	p.t.Helper()
	p.runSteps(chromedp.SetUploadFiles(chromedp.CSS(selector), paths))
}

// ReadDownload waits for the download of a file with this name, and returns its content.
func (p *Page) ReadDownload(name string) (content []byte) {
	p.t.Helper()
	require.Eventually(p.t, func() bool {
		content, _ = os.ReadFile(filepath.Join(p.downloadDirectory, name)) // The file is absent or empty until it is complete.
		return len(content) > 0
	}, stepTimeout, pollInterval, "download of %q", name)
	return content
}

// CheckLayout requires that, at both widths, the page does not scroll sideways and every visible control has an
// accessible name. If the variable SCREENSHOT_DIRECTORY is set, it also saves the page there as NAME-WIDTH.png.
func (p *Page) CheckLayout(name string) {
	p.t.Helper()
	for _, width := range []int64{PhoneWidth, LaptopWidth} {
		p.SetWidth(width)
		p.WaitUntil(fmt.Sprintf("innerWidth === %d", width))
		if directory := os.Getenv("SCREENSHOT_DIRECTORY"); directory != "" {
			screenshot, err := runAction(p, chromedp.FullScreenshot(100))
			require.NoError(p.t, err)
			require.NoError(p.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.png", name, width)), screenshot, 0o644))
		}
		require.LessOrEqual(p.t, Evaluate[int64](p, "document.documentElement.scrollWidth"), width, "width of view %q", name)
		require.Empty(p.t, Evaluate[[]string](p, formatQuery("a, button, input, select", "")+
			`.filter((control) => !(control.innerText || control.ariaLabel || control.labels?.length || control.hasAttribute("aria-labelledby")))`+
			`.map((control) => control.outerHTML)`), "controls without a name in view %q", name)
	}
}
