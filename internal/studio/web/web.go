// Package web serves the designer's page. The page is static: it holds no data, and calls AgentService as JSON with
// the token of the account that has signed in.
package web

import (
	"embed"
	"net/http"
	"text/template"

	"github.com/sketchmix/sketchmix/internal/common/webpage"
)

var (
	//go:embed static
	staticFiles embed.FS
	//go:embed templates
	templateFiles embed.FS
)

// NewHandler returns the handler of the page's files. The page may also call the origins that listOtherOrigins returns.
func NewHandler(listOtherOrigins func() []string) http.Handler {
	// The templates only include each other, and take no data.
	document := template.Must(template.ParseFS(templateFiles, "templates/*.html"))
	mux := webpage.NewServeMux(staticFiles)
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		_ = document.ExecuteTemplate(writer, "index.html", nil) // It fails only if the client has disconnected.
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		webpage.AddSecurityHeaders(mux, listOtherOrigins()...).ServeHTTP(writer, request)
	})
}

// FormatSignInLink returns a link that signs in with token. A browser does not send the fragment to the server.
func FormatSignInLink(pageURL, token string) string { return pageURL + "/#token=" + token }
