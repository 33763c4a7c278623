package browsertest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"
)

// firefoxPreferences keeps the browser off the network, and makes it save downloads in a directory without asking.
const firefoxPreferences = `user_pref("network.dns.disabled", true);
user_pref("network.proxy.type", 0);
user_pref("browser.download.folderList", 2);
user_pref("browser.download.alwaysOpenPanel", false);
user_pref("browser.download.viewableInternally.enabledTypes", "");
user_pref("browser.download.dir", %s);
`

// webDriverKeys translates package kb's special keys.
var webDriverKeys = map[string]string{
	kb.Tab: "\ue004", kb.Enter: "\ue006", kb.Escape: "\ue00c", kb.PageUp: "\ue00e", kb.End: "\ue010", kb.Home: "\ue011",
	kb.ArrowLeft: "\ue012", kb.Backspace: "\ue003",
}

type object = map[string]any

// firefox is a driver that speaks WebDriver BiDi.
type firefox struct {
	t          *testing.T
	connection *websocket.Conn
	tab        string
}

func startFirefox(t *testing.T, executable, downloadDirectory string) driver {
	profile := t.TempDir()
	preferences := fmt.Appendf(nil, firefoxPreferences, quoteString(downloadDirectory))
	require.NoError(t, os.WriteFile(filepath.Join(profile, "user.js"), preferences, 0o600))
	process := exec.Command(executable, "--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0")
	require.NoError(t, process.Start())
	browser := &firefox{t: t}
	t.Cleanup(func() {
		if browser.connection == nil || browser.callMethod("browser.close", object{}, nil) != nil {
			_ = process.Process.Kill()
		} else {
			_ = browser.connection.CloseNow()
		}
		_ = process.Wait()
	})
	var server struct {
		Port int `json:"ws_port"`
	}
	require.Eventually(t, func() bool {
		published, _ := os.ReadFile(filepath.Join(profile, "WebDriverBiDiServer.json"))
		return json.Unmarshal(published, &server) == nil
	}, stepTimeout, pollInterval)
	connection, _, err := websocket.Dial(t.Context(), fmt.Sprintf("ws://127.0.0.1:%d/session", server.Port), nil)
	require.NoError(t, err)
	connection.SetReadLimit(-1)
	browser.connection = connection
	capabilities := object{"alwaysMatch": object{"acceptInsecureCerts": true}}
	require.NoError(t, browser.callMethod("session.new", object{"capabilities": capabilities}, nil))
	require.NoError(t, browser.callMethod("session.subscribe", object{"events": []string{"log.entryAdded"}}, nil))
	var tab struct{ Context string }
	require.NoError(t, browser.callMethod("browsingContext.create", object{"type": "tab"}, &tab))
	browser.tab = tab.Context
	return browser
}

// callMethod sends one command and decodes its result, unless result is nil. It reports the errors that the page has logged.
func (f *firefox) callMethod(method string, parameters object, result any) error {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	err := wsjson.Write(ctx, f.connection, object{"id": 1, "method": method, "params": parameters})
	for err == nil {
		message := struct {
			Type, Message string
			Result        any
			Params        struct{ Level, Text string }
		}{Result: result}
		switch err = wsjson.Read(ctx, f.connection, &message); {
		case message.Type == "success":
			return err
		case message.Type == "error":
			return fmt.Errorf("%s: %s", method, message.Message)
		case message.Params.Level == "error":
			f.t.Errorf("browser console: %s", message.Params.Text)
		}
	}
	return err
}

func (f *firefox) evaluateExpression(expression string) (object, error) {
	var response struct {
		Result           object
		ExceptionDetails *struct{ Text string }
	}
	err := f.callMethod("script.evaluate",
		object{"expression": expression, "target": object{"context": f.tab}, "awaitPromise": true}, &response)
	if response.ExceptionDetails != nil {
		err = errors.New(response.ExceptionDetails.Text)
	}
	return response.Result, err
}

func (f *firefox) evaluateString(expression string) (string, error) {
	result, err := f.evaluateExpression(expression)
	value, _ := result["value"].(string)
	return value, err
}

func (f *firefox) loadURL(url string) error {
	return f.callMethod("browsingContext.navigate", object{"context": f.tab, "url": url, "wait": "complete"}, nil)
}

func (f *firefox) setWidth(width int64) error {
	viewport := object{"width": width, "height": viewportHeight}
	return f.callMethod("browsingContext.setViewport", object{"context": f.tab, "viewport": viewport}, nil)
}

func (f *firefox) performActions(device string, actions ...object) error {
	source := object{"type": device, "id": device, "actions": actions}
	return f.callMethod("input.performActions", object{"context": f.tab, "actions": []object{source}}, nil)
}

func (f *firefox) clickPoint(x, y int) error {
	return f.performActions("pointer",
		object{"type": "pointerMove", "x": x, "y": y}, object{"type": "pointerDown", "button": 0},
		object{"type": "pointerUp", "button": 0})
}

func (f *firefox) dragPointer(pointerType string, points [][2]int) error {
	var actions []object
	for index, point := range points {
		if actions = append(actions, object{"type": "pointerMove", "x": point[0], "y": point[1]}); index == 0 {
			actions = append(actions, object{"type": "pointerDown", "button": 0})
		}
	}
	source := object{"type": "pointer", "id": pointerType, "parameters": object{"pointerType": pointerType},
		"actions": append(actions, object{"type": "pointerUp", "button": 0})}
	return f.callMethod("input.performActions", object{"context": f.tab, "actions": []object{source}}, nil)
}

func (f *firefox) pressKeys(keys string) error {
	var actions []object
	for _, character := range keys {
		value := cmp.Or(webDriverKeys[string(character)], string(character))
		actions = append(actions, object{"type": "keyDown", "value": value}, object{"type": "keyUp", "value": value})
	}
	return f.performActions("key", actions...)
}

func (f *firefox) chooseFiles(selector string, paths []string) error {
	element, err := f.evaluateExpression("document.querySelector(" + quoteString(selector) + ")")
	if err != nil {
		return err
	}
	return f.callMethod("input.setFiles",
		object{"context": f.tab, "element": object{"sharedId": element["sharedId"]}, "files": paths}, nil)
}

func (f *firefox) captureScreenshot() ([]byte, error) {
	var screenshot struct{ Data []byte }
	err := f.callMethod("browsingContext.captureScreenshot", object{"context": f.tab, "origin": "document"}, &screenshot)
	return screenshot.Data, err
}
