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
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

//go:embed static
var staticFiles embed.FS

const studioPageSize = 100

// StatusFunc is admin.Client.GetClusterStatusPage.
type StatusFunc = func(context.Context, *apiv1.StudioPage) *admin.ClusterStatus

// Serve serves the dashboard on a loopback port, or on any for 0, until ctx ends. It first calls reportLink with the
// link that opens the dashboard once.
func Serve(
	ctx context.Context, port uint16, getStatus StatusFunc, reportLink func(string),
) error {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return fmt.Errorf("%w; pass another --port", err)
	}
	handler, linkPath := newHandler(getStatus)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	reportLink(fmt.Sprintf("http://%s%s", listener.Addr(), linkPath))
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// newHandler returns the dashboard's handler, and the path of the link that opens it once.
func newHandler(getStatus StatusFunc) (handler http.Handler, linkPath string) {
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
		page := &apiv1.StudioPage{Search: request.FormValue("search"), After: request.FormValue("after"), Size: studioPageSize}
		_ = json.NewEncoder(writer).Encode(getStatus(request.Context(), page))
	})
	return webpage.AddSecurityHeaders(mux), "/#" + linkToken
}

func hasToken(request *http.Request, token string) bool {
	return subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) == 1
}
