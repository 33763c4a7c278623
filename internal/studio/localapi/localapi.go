package localapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

// maxRequestBytes allows for the base64 encoding of the photos in a JSON request.
const maxRequestBytes = drawing.MaxPhotoBytes*4/3 + 1<<20

// designerProcedures are the calls that need no owner. Any other call does, including one that is added later.
var designerProcedures = map[string]bool{
	apiv1connect.AgentServiceGetStatusProcedure:        true,
	apiv1connect.AgentServiceCreateMixProcedure:        true,
	apiv1connect.AgentServiceGetMixProcedure:           true,
	apiv1connect.AgentServiceListMixesProcedure:        true,
	apiv1connect.AgentServiceWatchMixesProcedure:       true,
	apiv1connect.AgentServiceCancelMixProcedure:        true,
	apiv1connect.AgentServiceFinishMixProcedure:        true,
	apiv1connect.AgentServiceRenameMixProcedure:        true,
	apiv1connect.AgentServiceDeleteMixProcedure:        true,
	apiv1connect.AgentServiceExportGeneratorProcedure:  true,
	apiv1connect.AgentServiceDrawProcedure:             true,
	apiv1connect.AgentServiceListPartnersProcedure:     true,
	apiv1connect.AgentServiceListSamplePhotosProcedure: true,
	apiv1connect.AgentServiceListModelsProcedure:       true,
	apiv1connect.AgentServiceGetSessionTokenProcedure:  true,
}

type accountKey struct{}

// getAccount returns the caller of a request.
func getAccount(ctx context.Context) *apiv1.Account {
	caller, _ := ctx.Value(accountKey{}).(*apiv1.Account)
	return caller
}

func isOwner(caller *apiv1.Account) bool {
	return caller.GetRole() == apiv1.AccountRole_ACCOUNT_ROLE_OWNER
}

// isOwnOrigin refuses the requests of another site's page. Without TLS, only the Host header reveals DNS rebinding.
func isOwnOrigin(request *http.Request) bool {
	origin := request.Header.Get("Origin")
	if request.TLS != nil {
		return origin == "" || origin == "https://"+request.Host
	}
	return agentclient.IsLoopbackHost(request.Host) && (origin == "" || origin == "http://"+request.Host)
}

// GetURL returns the URL of the local API.
func (s *Server) GetURL() string { return "http://" + s.listener.Addr().String() }

// Serve returns once the agent has stopped and every request has ended.
func (s *Server) Serve() {
	path, service := apiv1connect.NewAgentServiceHandler(&agentService{s},
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithInterceptors(rpc.RefusalEncoder{}, viewSyncer{s}))
	mux := http.NewServeMux()
	mux.Handle(path, s.requireAccount(service))
	mux.Handle("/", web.NewHandler())
	path, service = s.compute.NewExecutorHandler()
	mux.Handle(path, s.requireAccount(service))
	// Each request holds a read lock, so that the store is not closed under it.
	var requests sync.RWMutex
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !requests.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer requests.RUnlock()
			if !isOwnOrigin(request) {
				http.Error(writer, "the local API accepts only its own Origin and, without TLS, a loopback Host header", http.StatusForbidden)
				return
			}
			mux.ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		// A browser ends its first handshakes with an alert until its user accepts the certificate.
		ErrorLog:    slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return s.config.Group.GetContext() },
	}
	s.logger.Info("the local API and the designer's page are listening", "url", s.GetURL(), "lan_urls", s.lan.urls)
	if s.lan.listener != nil {
		s.config.Group.StartLoop(func(context.Context) error { return server.Serve(s.lan.listener) })
	}
	s.config.Group.StartLoop(func(context.Context) error { return server.Serve(s.listener) })
	<-s.config.Group.GetContext().Done()
	_ = os.Remove(agentclient.GetAddressPath(s.config.Home)) // A stale file gives a command a connection error.
	_ = server.Close()
	requests.Lock()
}

func (s *Server) authenticateCaller(header http.Header) (*apiv1.Account, error) {
	if caller := s.accounts.FindAccount(strings.TrimPrefix(header.Get("Authorization"), "Bearer ")); caller != nil {
		return caller, nil
	}
	return nil, connect.NewError(connect.CodeUnauthenticated,
		errors.New("the token belongs to no account; the studio's owner creates one with `sketchmix studio account add`"))
}

// requireAccount authenticates and authorizes a request before its body is read.
func (s *Server) requireAccount(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, err := s.authenticateCaller(request.Header)
		switch {
		case err != nil:
			_ = errorWriter.Write(writer, request, err)
		case !isOwner(caller) && !designerProcedures[request.URL.Path]:
			_ = errorWriter.Write(writer, request, rpc.EncodeRefusal(newOwnerRefusal(caller, "do this")))
		default:
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), accountKey{}, caller)))
		}
	})
}

func newOwnerRefusal(caller *apiv1.Account, action string) *apiv1.Refusal {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "account %q is a designer, and only an owner may %s", caller.GetName(), action)
}
