package localapi

// A Gateway belongs to the process, so that its ports and sessions, and with them open pages, outlast a change of the home's role.

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

const (
	// backendTimeout is how long a request waits for the home to become the agent or to reach it. It covers a restart of the agent.
	backendTimeout = 2 * time.Second
	// abortDelay is how long a cancelled request may take to answer that it was not executed.
	abortDelay = 100 * time.Millisecond
)

// GatewayConfig configures a Gateway.
type GatewayConfig struct {
	Home string
	// ListenAddress is a loopback address. Empty selects a free port.
	ListenAddress string
	// GetPeer returns the studio's other home, or nil.
	GetPeer func() *apiv1.StudioHome
	// ExplainMissingAgent, if set, returns why neither home will become the agent by itself, or "".
	ExplainMissingAgent func(context.Context) string
	Logger              *slog.Logger
}

// Gateway serves the page, and passes each request of the API to the home's agent or, in a standby, to the other home.
type Gateway struct {
	config GatewayConfig
	endpoints
	tokens *account.ProcessTokens
	server *http.Server
	// cancelRequests also ends those with an unread body, for which the server does not notice a closed connection.
	cancelRequests context.CancelFunc
	// getKeyDigest returns the SHA-256 of the latest LAN key, in hexadecimal. A home's standby has the same.
	getKeyDigest func() string
	// startOnce defers the first connection to the first backend, for which a client waits in the kernel's queue.
	startOnce sync.Once
	// homeHandler is set in a standby.
	homeHandler atomic.Pointer[http.Handler]

	mutex   sync.Mutex // guards the fields below
	backend *backend
	// changed is closed and replaced with backend.
	changed chan struct{}
	// findProofKey is that of the latest role.
	findProofKey func(keyID string) []byte
}

// backend handles the requests of one role.
type backend struct {
	ctx     context.Context
	handler http.Handler
	// Each request holds a read lock, so that the store is not closed under it.
	requests sync.RWMutex
}

// NewGateway returns a gateway that listens from the beginning of its first role until Close.
func NewGateway(config GatewayConfig) *Gateway {
	g := &Gateway{config: config, tokens: account.NewProcessTokens(config.Home), changed: make(chan struct{})}
	openIdentity := sync.OnceValues(func() (func() *pki.LANIdentity, error) {
		identity, err := pki.OpenLANIdentity(config.Home)
		return followRotations(config.Home, identity), err
	})
	g.getKeyDigest = func() string {
		selectIdentity, err := openIdentity()
		if err != nil {
			return "unknown" // The worker port reports the error.
		}
		return fmt.Sprintf("%x", selectIdentity().HashPublicKey())
	}
	mux := http.NewServeMux()
	mux.Handle("GET "+agentclient.ProofPath, agentclient.NewProofHandler(func(keyID string) []byte {
		g.mutex.Lock()
		findProofKey := g.findProofKey
		g.mutex.Unlock()
		return findProofKey(keyID)
	}))
	mux.Handle("POST "+agentclient.HomeServicePrefix+"/", http.StripPrefix(agentclient.HomeServicePrefix, http.HandlerFunc(g.serveHome)))
	page := web.NewHandler(g.listPeerURLs)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost || strings.HasPrefix(request.URL.Path, workspaceFilesPath) {
			g.serveAPI(writer, request)
		} else {
			page.ServeHTTP(writer, request)
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	g.cancelRequests = cancel
	g.server = &http.Server{
		BaseContext: func(net.Listener) context.Context { return ctx },
		Handler:     g.requireStudioOrigin(endIdleTransfers(mux)), ReadHeaderTimeout: transferIdleTimeout, IdleTimeout: 2 * time.Minute,
		// A browser ends its first handshakes with an alert until its user accepts the certificate.
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			if secure, isTLS := connection.(*tls.Conn); isTLS {
				connection = secure.NetConn() // Closing a TLS connection writes to a peer that may not read.
			}
			return context.WithValue(ctx, closerKey{}, connection)
		},
	}
	return g
}

type closerKey struct{}

// beginRole requires the home's lock. Its first successful call opens the listeners, also one with TLS if lanAddress is set, and publishes the
// loopback URL and a token of the owner.
func (g *Gateway) beginRole(lanAddress string, findProofKey func(keyID string) []byte) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.findProofKey = findProofKey; g.listeners != nil {
		return nil
	}
	err := g.listenOnLoopback(g.config.ListenAddress)
	if err == nil && lanAddress != "" {
		if err = g.listenOnLAN(g.config.Home, lanAddress, g.config.Logger); err != nil {
			err = fmt.Errorf("--lan-listen is %q: %w", lanAddress, err)
		}
	}
	if err != nil {
		g.closeListeners()
		g.endpoints = endpoints{} // The next call begins again.
		return err
	}
	return atomicfile.WriteFile(agentclient.GetAddressPath(g.config.Home), g.formatAddress())
}

func (g *Gateway) formatAddress() []byte {
	return fmt.Appendf(nil, "%s\n%s\n", g.apiURL, g.tokens.GetPublishedToken())
}

func (g *Gateway) startServing() {
	g.startOnce.Do(func() {
		g.config.Logger.Info("the local API and the designer's page are listening", "url", g.apiURL, "lan_urls", g.listLANURLs())
		for _, listener := range g.listeners {
			go func() {
				if err := g.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
					g.config.Logger.Error("the local API has stopped listening", "address", listener.Addr(), "error", err)
				}
			}()
		}
	})
}

// Close closes the listeners and their connections.
func (g *Gateway) Close() {
	path := agentclient.GetAddressPath(g.config.Home)
	if published, _ := os.ReadFile(path); slices.Equal(published, g.formatAddress()) {
		_ = os.Remove(path) // A stale file gives a command a connection error.
	}
	_ = g.server.Close()
	g.cancelRequests()
	g.closeListeners()
}

func (g *Gateway) closeListeners() {
	for _, listener := range g.listeners {
		_ = listener.Close()
	}
}

func (g *Gateway) setBackend(next *backend) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	close(g.changed)
	g.backend, g.changed = next, make(chan struct{})
}

// serveBackend passes the requests to handler until ctx ends, and returns once each of them has ended.
func (g *Gateway) serveBackend(ctx context.Context, handler http.Handler) {
	current := &backend{ctx: ctx, handler: handler}
	g.setBackend(current)
	g.startServing()
	<-ctx.Done()
	g.setBackend(nil)
	current.requests.Lock()
}

// acquireBackend waits up to backendTimeout, also for an agent that was off and may just be starting.
// The caller releases the read lock of requests.
func (g *Gateway) acquireBackend(ctx context.Context) (*backend, error) {
	for timeout := time.After(backendTimeout); ; {
		g.mutex.Lock()
		current, changed := g.backend, g.changed
		g.mutex.Unlock()
		if current != nil && current.ctx.Err() == nil && current.requests.TryRLock() {
			return current, nil
		}
		select {
		case <-changed:
			continue
		case <-timeout:
		case <-ctx.Done():
		}
		return nil, g.newMissingAgentError(ctx)
	}
}

// newMissingAgentError lets the client wait only for an agent that can come.
func (g *Gateway) newMissingAgentError(ctx context.Context) error {
	if g.config.ExplainMissingAgent != nil {
		if explanation := g.config.ExplainMissingAgent(ctx); explanation != "" {
			return apiv1.NewAgentError(codeAgentOff, "%s", explanation)
		}
	}
	return apiv1.NewAgentError(codeNotActing, "this home is not the studio's agent, and cannot reach it; a takeover needs the coordinator")
}

func (g *Gateway) serveAPI(writer http.ResponseWriter, request *http.Request) {
	if g.config.GetPeer() != nil {
		writer.Header().Set(agentclient.HomesHeader, strings.Join(slices.Concat([]string{g.getKeyDigest()}, g.listLANURLs(), g.listPeerURLs()), " "))
	}
	g.passToBackend(writer, request)
}

// passToBackend aborts a request when its backend ends, unless its response says so, so that the client gets no error that only the abort has caused.
func (g *Gateway) passToBackend(writer http.ResponseWriter, request *http.Request) {
	current, err := g.acquireBackend(request.Context())
	if err != nil {
		writeError(writer, request, err)
		return
	}
	defer current.requests.RUnlock()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	hasReturned := make(chan struct{})
	stop := context.AfterFunc(current.ctx, func() {
		cancel()
		select {
		case <-hasReturned:
		case <-time.After(abortDelay):
			if connection, isOwn := ctx.Value(closerKey{}).(net.Conn); isOwn { // The worker port closes its own.
				_ = connection.Close()
			}
		}
	})
	defer func() {
		if close(hasReturned); !stop() && writer.Header().Get(agentclient.NotActingHeader) == "" {
			panic(http.ErrAbortHandler)
		}
	}()
	current.handler.ServeHTTP(writer, request.WithContext(ctx))
}

func (g *Gateway) listPeerURLs() []string {
	return formatHTTPSURLs(g.config.GetPeer().GetPageAddresses())
}

// requireStudioOrigin refuses the requests of any page but those of the studio's homes. Without TLS, only the Host header reveals DNS
// rebinding.
func (g *Gateway) requireStudioOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		origin, ownOrigin := request.Header.Get("Origin"), "http://"+request.Host
		if request.TLS != nil {
			ownOrigin = "https://" + request.Host
		}
		isForeign := origin != "" && origin != ownOrigin
		if (isForeign && (request.TLS == nil || !slices.Contains(g.listPeerURLs(), origin))) || (request.TLS == nil && !agentclient.IsLoopbackHost(request.Host)) {
			http.Error(writer, "the local API accepts only its own Origin and, without TLS, a loopback Host header", http.StatusForbidden)
			return
		}
		if isForeign {
			writer.Header().Set("Access-Control-Allow-Origin", origin)
			writer.Header().Set("Access-Control-Expose-Headers", "*")
			if request.Method == http.MethodOptions {
				writer.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+agentclient.RestrictionTagHeader)
				writer.Header().Set("Access-Control-Max-Age", "600")
				return
			}
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), entryKey{}, entry{Origin: ownOrigin, endpoints: &g.endpoints})))
	})
}
