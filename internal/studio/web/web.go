// Package web serves the designer's page. The page is static: it holds no data, and calls AgentService as JSON with
// the token of the account that has signed in.
package web

import (
	"embed"
	"net/http"

	"github.com/sketchmix/sketchmix/internal/webpage"
)

//go:embed static
var staticFiles embed.FS

// NewHandler returns the handler of the page's files.
func NewHandler() http.Handler { return webpage.AddSecurityHeaders(webpage.NewServeMux(staticFiles)) }

// FormatSignInLink returns a link that signs in with token. A browser does not send the fragment to the server.
func FormatSignInLink(pageURL, token string) string { return pageURL + "/#token=" + token }
