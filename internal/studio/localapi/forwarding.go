package localapi

// This file passes the requests that a standby receives to the agent's worker port.

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/url"
	"sync/atomic"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// ForwardedPrefix precedes the path of a forwarded request at the agent's worker port.
	ForwardedPrefix = "/mirror/api"
	// entryHeader holds the entry of a forwarded request, as JSON.
	entryHeader = "Sketchmix-Entry"
)

// entry describes the home at which a request has arrived.
type entry struct {
	Origin string `json:"origin"`
	// The page's URLs and its certificate's fingerprint are read from endpoints, unless the request was forwarded.
	PageURLs    []string `json:"page_urls"`
	Fingerprint string   `json:"fingerprint"`
	endpoints   *endpoints
}

type entryKey struct{}

// getOrigin returns the origin at which a request has arrived.
func getOrigin(ctx context.Context) string {
	arrived, _ := ctx.Value(entryKey{}).(entry)
	return arrived.Origin
}

func isForwarded(ctx context.Context) bool {
	arrived, _ := ctx.Value(entryKey{}).(entry)
	return arrived.endpoints == nil
}

func getEntry(ctx context.Context) entry {
	arrived, _ := ctx.Value(entryKey{}).(entry)
	if arrived.endpoints != nil {
		arrived.PageURLs, arrived.Fingerprint = arrived.endpoints.listPageURLs(), arrived.endpoints.getLANFingerprint()
	}
	return arrived
}

// ServeForwarded handles a request of the authenticated standby. The request still needs its own token.
func (s *Server) ServeForwarded(writer http.ResponseWriter, request *http.Request) {
	var arrived entry
	if err := json.Unmarshal([]byte(request.Header.Get(entryHeader)), &arrived); err != nil {
		writeError(writer, request, apiv1.NewInvalidRequest("the header %s is invalid: %v", entryHeader, err))
		return
	}
	writer.Header().Set(agentclient.ForwardedHeader, "1")
	http.StripPrefix(ForwardedPrefix, endIdleTransfers(http.HandlerFunc(s.gateway.passToBackend))).
		ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), entryKey{}, arrived)))
}

// Forwarder is the role of a Gateway in a standby.
type Forwarder struct {
	gateway *Gateway
	tables  *records.Store
	// calls has the forwarded calls of this process's sessions, whose end the agent cannot see.
	calls callRegistry
}

// BeginForwarding makes g answer as the standby whose replica is tables. The caller holds the home's lock.
func (g *Gateway) BeginForwarding(lanAddress string, tables *records.Store) (*Forwarder, error) {
	forwarder := &Forwarder{gateway: g, tables: tables}
	err := g.beginRole(lanAddress, func(keyID string) []byte {
		accounts, err := account.OpenReplica(tables, g.tokens)
		if err != nil {
			g.config.Logger.Warn("cannot read the accounts", "error", err)
			return nil
		}
		return accounts.FindProofKey(keyID)
	})
	if err == nil {
		g.startServing()
	}
	return forwarder, err
}

// ForwardRequests passes the requests to the agent at baseURL until ctx ends. Each has a connection of its own: on that of the
// replication, a large body that waits for a confirmation would block that confirmation. None is reused, so that a request is sent only
// to an agent that has just answered a handshake, and does not wait in a socket while this machine sleeps or the link is down.
func (f *Forwarder) ForwardRequests(ctx context.Context, config *tls.Config, baseURL string) {
	transport := &http.Transport{TLSClientConfig: config, DialContext: agentclient.NewDiscardingDialer(0), DisableKeepAlives: true, DisableCompression: true}
	target, _ := url.Parse(baseURL + ForwardedPrefix) // The client has connected to it.
	proxy := &httputil.ReverseProxy{
		Transport: transport, FlushInterval: -1, ErrorLog: slog.NewLogLogger(f.gateway.config.Logger.Handler(), slog.LevelDebug),
		Rewrite: func(request *httputil.ProxyRequest) {
			arrived, _ := json.Marshal(getEntry(request.In.Context())) // It cannot fail for strings.
			request.SetURL(target)
			request.Out.Header.Set(entryHeader, string(arrived))
			request.Out.Header.Set("Authorization", "Bearer "+f.gateway.tokens.ResolveToken(getBearerToken(request.In.Header)))
		},
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
			if request.Context().Value(connectionKey{}).(*atomic.Bool).Load() {
				panic(http.ErrAbortHandler) // The outcome is unknown.
			}
			writeError(writer, request, apiv1.NewAgentError(codeNotActing, "the standby cannot reach the agent: %v", err))
		},
	}
	sessions := f.newSessionHandler()
	f.gateway.serveBackend(ctx, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, pattern := sessions.Handler(request); pattern != "" && f.usesTransientSession(request) {
			sessions.ServeHTTP(writer, request)
			return
		}
		if token := getBearerToken(request.Header); f.gateway.tokens.ResolveToken(token) != token {
			ctx, unregister := f.calls.registerCall(request.Context(), token)
			defer unregister()
			request = request.WithContext(ctx)
		}
		hasConnection := new(atomic.Bool)
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnection.Store(true) }}
		proxy.ServeHTTP(writer, request.WithContext(httptrace.WithClientTrace(context.WithValue(request.Context(), connectionKey{}, hasConnection), trace)))
	}))
}

type connectionKey struct{}

// usesTransientSession reports whether a request to open or close a session concerns one of this process.
func (f *Forwarder) usesTransientSession(request *http.Request) bool {
	token := getBearerToken(request.Header)
	return f.gateway.tokens.ResolveToken(token) != token || (request.TLS == nil && request.URL.Path == apiv1connect.AgentServiceGetSessionTokenProcedure)
}

// newSessionHandler opens and closes the sessions of this process. The agent still checks each use of one.
func (f *Forwarder) newSessionHandler() *http.ServeMux {
	mux, limit := http.NewServeMux(), connect.WithReadMaxBytes(maxSmallRequestBytes)
	mux.Handle(apiv1connect.AgentServiceGetSessionTokenProcedure, connect.NewUnaryHandler(apiv1connect.AgentServiceGetSessionTokenProcedure,
		func(_ context.Context, request *connect.Request[apiv1.GetSessionTokenRequest]) (*connect.Response[apiv1.GetSessionTokenResponse], error) {
			response := &apiv1.GetSessionTokenResponse{}
			accounts, err := account.OpenReplica(f.tables, f.gateway.tokens)
			if err == nil {
				response.Token, err = accounts.OpenSession(getBearerToken(request.Header()), false)
			}
			return buildResponse(response, encodeError(err))
		}, limit))
	mux.Handle(apiv1connect.AgentServiceSignOutProcedure, connect.NewUnaryHandler(apiv1connect.AgentServiceSignOutProcedure,
		func(ctx context.Context, request *connect.Request[apiv1.SignOutRequest]) (*emptyResponse, error) {
			accounts, err := account.OpenReplica(f.tables, f.gateway.tokens)
			if err == nil {
				err = accounts.CloseSession(getBearerToken(request.Header()))
				f.calls.endInvalidCalls(ctx, accounts)
			}
			return buildResponse(&apiv1.EmptyResponse{}, encodeError(err))
		}, limit))
	return mux
}
