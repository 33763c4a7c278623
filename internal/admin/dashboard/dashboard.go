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
	"net/http"
	"sync/atomic"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/webpage"
)

//go:embed static
var staticFiles embed.FS

// NewHandler returns the dashboard's handler, and the path of the link that opens it once.
func NewHandler(getStatus func(context.Context) *admin.ClusterStatus) (handler http.Handler, linkPath string) {
	linkToken, sessionToken := rand.Text(), rand.Text()
	var isLinkUsed atomic.Bool
	mux := webpage.NewServeMux(staticFiles)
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
	return webpage.AddSecurityHeaders(mux), "/#" + linkToken
}

func hasToken(request *http.Request, token string) bool {
	return subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) == 1
}
