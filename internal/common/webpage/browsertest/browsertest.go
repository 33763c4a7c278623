// Package browsertest drives a page in headless Chromium or Firefox, as a user would.
package browsertest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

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
	viewportHeight       = 800
	maxClickAttemptCount = 10
)

// driver controls one tab of a browser.
type driver interface {
	// evaluateString awaits a promise.
	evaluateString(expression string) (string, error)
	loadURL(url string) error
	setWidth(width int64) error
	clickPoint(x, y int) error
	dragPointer(pointerType string, points [][2]int) error
	pressKeys(keys string) error
	chooseFiles(selector string, paths []string) error
	captureScreenshot() ([]byte, error)
}

// Page is a tab of its own browser. Each method fails the test on an error.
type Page struct {
	t                 *testing.T
	driver            driver
	downloadDirectory string
}

// OpenPage starts a browser that accepts any certificate and stops with the test. The test fails on an uncaught exception, and
// in Chromium on a violation of the Content-Security-Policy.
//
// If the variable FIREFOX names an executable, that is the browser. Otherwise, without chromium on PATH the test is skipped, or
// fails if CI=true.
func OpenPage(t *testing.T) *Page {
	page := &Page{t: t, downloadDirectory: t.TempDir()}
	if executable := os.Getenv("FIREFOX"); executable != "" {
		page.driver = startFirefox(t, executable, page.downloadDirectory)
	} else {
		page.driver = startChromium(t, page.downloadDirectory)
	}
	page.SetWidth(LaptopWidth)
	return page
}

// countEvaluation precedes each evaluation. It makes the timer that removes a toast after 7 s also wait for 50 further evaluations,
// so that a test sees the toast however long the host delays it. The page's request timeout of 45 s never expires, so that a slow
// response fails no step before stepTimeout.
const countEvaluation = `if (!globalThis.evaluationCount) {
	const [startTimer, createTimeoutSignal] = [setTimeout, AbortSignal.timeout.bind(AbortSignal)];
	AbortSignal.timeout = (delayMs) => (delayMs === 45000 ? new AbortController().signal : createTimeoutSignal(delayMs));
	globalThis.setTimeout = (callback, delayMs, ...rest) => {
		if (delayMs !== 7000) return startTimer(callback, delayMs, ...rest);
		const [dueTime, dueCount] = [performance.now() + delayMs, evaluationCount + 50];
		const timer = setInterval(() => performance.now() >= dueTime && evaluationCount >= dueCount && (clearInterval(timer), callback()), 100);
		return timer;
	};
}
globalThis.evaluationCount = (globalThis.evaluationCount ?? 0) + 1;`

func tryEvaluate[T any](page *Page, expression string) (value T, err error) {
	encoded, err := page.driver.evaluateString(countEvaluation + "(async () => JSON.stringify((await (" + expression + ")) ?? null))()")
	if err == nil {
		err = json.Unmarshal([]byte(encoded), &value)
	}
	return value, err
}

// quoteString returns text as a JavaScript literal.
func quoteString(text string) string {
	literal, _ := json.Marshal(text) // cannot fail for a string
	return string(literal)
}

// formatQuery returns an expression for the visible elements that match selector and contain text.
func formatQuery(selector, text string) string {
	return fmt.Sprintf(`[...document.querySelectorAll(%s)]
		.filter((element) => element.checkVisibility() && element.textContent.includes(%s))`,
		quoteString(selector), quoteString(text))
}

// Evaluate returns the value of a JavaScript expression. It awaits a promise.
func Evaluate[T any](page *Page, expression string) T {
	page.t.Helper()
	value, err := tryEvaluate[T](page, expression)
	require.NoError(page.t, err, expression)
	return value
}

// WaitUntil waits until a JavaScript expression is truthy, also across a reload.
func (p *Page) WaitUntil(expression string) {
	p.t.Helper()
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(pollInterval) {
		isTrue, err := tryEvaluate[bool](p, "Boolean("+expression+")")
		if isTrue {
			return
		}
		if time.Now().After(deadline) || p.t.Failed() {
			p.t.Fatalf("waiting until %s (last error: %v); the page shows:\n%s",
				expression, err, Evaluate[string](p, "document.body.innerText"))
		}
	}
}

// Navigate loads url as a new document, also if it differs from the current one only in its fragment.
func (p *Page) Navigate(url string) {
	p.t.Helper()
	require.NoError(p.t, errors.Join(p.driver.loadURL("about:blank"), p.driver.loadURL(url)))
}

// SetWidth resizes the viewport.
func (p *Page) SetWidth(width int64) { require.NoError(p.t, p.driver.setWidth(width)) }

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
			globalThis.plannedClick = { element, point: [box.x + box.width / 2, box.y + box.height / 2].map(Math.round), hasMissed: true };
			return !(element.control ?? element).matches(":disabled") && !element.ariaBusy &&
				element.contains(document.elementFromPoint(...plannedClick.point));
		})(%s[0])`, formatQuery(selector, text)))
		point := Evaluate[[2]int](p, `addEventListener("click", (event) => {
			plannedClick.hasMissed &&= !plannedClick.element.contains(event.target);
			if (plannedClick.hasMissed) event.preventDefault(), event.stopImmediatePropagation();
		}, { capture: true, once: true }), plannedClick.point`)
		require.NoError(p.t, p.driver.clickPoint(point[0], point[1]))
		// An error means that the click has replaced the document.
		if hasMissed, _ := tryEvaluate[bool](p, "plannedClick.hasMissed"); !hasMissed {
			return
		}
	}
	p.t.Fatalf("%d clicks missed %s with text %q", maxClickAttemptCount, selector, text)
}

// DragPointer presses a "mouse" or "touch" pointer at the first of points, moves it through the others and releases it. The points
// are in CSS pixels of the viewport.
func (p *Page) DragPointer(pointerType string, points ...[2]int) {
	p.t.Helper()
	require.NoError(p.t, p.driver.dragPointer(pointerType, points))
}

// PressKeys sends keys to the focused element. Package kb names the special keys.
func (p *Page) PressKeys(keys string) {
	p.t.Helper()
	require.NoError(p.t, p.driver.pressKeys(keys))
}

// TypeInto focuses the first visible input that matches selector, selects its text and sends keys.
func (p *Page) TypeInto(selector, keys string) {
	p.t.Helper()
	p.WaitUntil(fmt.Sprintf(`((input) => (input.focus(), input.select(), document.activeElement === input))(%s[0])`,
		formatQuery(selector, "")))
	p.PressKeys(keys)
}

// ChooseFiles answers the file input that matches selector.
func (p *Page) ChooseFiles(selector string, paths ...string) {
	p.t.Helper()
	require.NoError(p.t, p.driver.chooseFiles(selector, paths))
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
		p.WaitUntil(fmt.Sprintf("(scrollTo(0, 0), innerWidth === %d)", width))
		if directory := os.Getenv("SCREENSHOT_DIRECTORY"); directory != "" {
			screenshot, err := p.driver.captureScreenshot()
			require.NoError(p.t, err)
			require.NoError(p.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.png", name, width)), screenshot, 0o644))
		}
		require.LessOrEqual(p.t, Evaluate[int64](p, "document.documentElement.scrollWidth"), width, "width of view %q", name)
		require.Empty(p.t, Evaluate[[]string](p, formatQuery("a, button, input, select", "")+
			`.filter((control) => !(control.innerText || control.ariaLabel || control.labels?.length ||`+
			` control.hasAttribute("aria-labelledby")))`+
			`.map((control) => control.outerHTML)`), "controls without a name in view %q", name)
	}
}
