// Package dashboard serves the administrator's status page to a browser on the same machine.
//
// The link that opens the page holds a single-use token in its fragment. The page exchanges it for a session token,
// which it sends in a header. A cookie would also reach every other server on the loopback address.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"sync/atomic"

	"github.com/sketchmix/sketchmix/internal/admin"
)

//go:embed static
var staticFiles embed.FS

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'"

// NewHandler returns the dashboard's handler, and the path of the link that opens it once.
func NewHandler(getStatus func(context.Context) *admin.ClusterStatus) (handler http.Handler, linkPath string) {
	linkToken, sessionToken := rand.Text(), rand.Text()
	var isLinkUsed atomic.Bool
	files, _ := fs.Sub(staticFiles, "static") // cannot fail for a valid name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("POST /session", func(writer http.ResponseWriter, request *http.Request) {
		if !hasToken(request, linkToken) || isLinkUsed.Swap(true) {
			http.Error(writer, "the link is invalid or has been used", http.StatusUnauthorized)
			return
		}
		_, _ = io.WriteString(writer, sessionToken)
	})
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, request *http.Request) {
		if !hasToken(request, sessionToken) {
			http.Error(writer, "the session token is invalid", http.StatusUnauthorized)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(getStatus(request.Context()))
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	}), "/#" + linkToken
}

func hasToken(request *http.Request, token string) bool {
	return subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) == 1
}
