package localapi

import (
	"context"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

func (s *Server) newServiceHandler(maxRequestBytes int) (path string, handler http.Handler) {
	// Compression costs more than it saves inside a studio, and would hold a second copy of a large response.
	return apiv1connect.NewAgentServiceHandler(&agentService{s},
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompressMinBytes(math.MaxInt), connect.WithInterceptors(interceptor{s}))
}

func (s *Server) newRouter() http.Handler {
	mux := http.NewServeMux()
	addRoute := func(pattern string, handler http.Handler) { mux.Handle(pattern, s.requireAccount(handler)) }
	addRoute(s.newServiceHandler(maxSmallRequestBytes))
	_, drawHandler := s.newServiceHandler(maxDrawRequestBytes)
	addRoute(apiv1connect.AgentServiceDrawProcedure, s.queueLargeRequests(drawHandler))
	addRoute(s.compute.NewExecutorHandler())
	addRoute("POST "+workspaceFilesPath, http.HandlerFunc(s.uploadFile))
	addRoute("GET "+workspaceFilesPath+"/{id}", http.HandlerFunc(s.downloadFile))
	mux.Handle("GET "+agentclient.ProofPath, agentclient.NewProofHandler(s.accounts.FindProofKey))
	mux.Handle("/", web.NewHandler())
	return requireOwnOrigin(endIdleTransfers(mux))
}

// Serve returns once the agent has stopped and every request has ended.
func (s *Server) Serve() {
	router, group := s.newRouter(), s.config.Group
	// Each request holds a read lock, so that the store is not closed under it.
	var requests sync.RWMutex
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !requests.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer requests.RUnlock()
			router.ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: transferIdleTimeout, IdleTimeout: 2 * time.Minute,
		// A browser ends its first handshakes with an alert until its user accepts the certificate.
		ErrorLog:    slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return group.GetContext() },
	}
	s.config.Logger.Info("the local API and the designer's page are listening", "url", s.GetURL(), "lan_urls", s.endpoints.listLANURLs())
	group.StartLoop(s.hook.Run)
	group.StartLoop(s.runEventLoop)
	group.StartLoop(s.backups.Run)
	for _, listener := range s.endpoints.listeners {
		group.StartLoop(func(context.Context) error { return server.Serve(listener) })
	}
	<-group.GetContext().Done()
	_ = os.Remove(agentclient.GetAddressPath(s.config.Home)) // A stale file gives a command a connection error.
	_ = server.Close()
	requests.Lock()
}
