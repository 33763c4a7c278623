// Package adminserver serves a node's administration and identity services, and its metrics and health endpoints.
package adminserver

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// leaderTimeout bounds a read or a proposal whose leader is lost during the call, so that the client tries another node.
	leaderTimeout = 20 * time.Second
	// identityBodyTimeout bounds the wait for a request of a caller that has not proved a registered key yet.
	identityBodyTimeout = 10 * time.Second

	maxAdminRequestBytes    = replica.MaxCommandBytes
	maxIdentityRequestBytes = 128 << 10 // holds a consent that lists 1,000 studios
)

// Config configures a Server.
type Config struct {
	Credentials  *pki.Credentials
	Node         *replica.Node
	StateMachine *server.StateMachine
	// Proposer replicates commands.
	Proposer *server.Server
	// Initialized is closed once the node's built-in models are registered.
	Initialized <-chan struct{}
	Registry    *prometheus.Registry
	Logger      *slog.Logger
	// Release is the version of this build.
	Release string
	// AddTaskStatus fills the fields that describe the node's background tasks.
	AddTaskStatus func(*apiv1.NodeStatus)
}

// Server implements AdminService and IdentityService.
type Server struct {
	config         Config
	endedMixes     endedMixCounter
	auditIndex     state.AuditIndex
	servedRoster   servedRoster
	rosterRevision delayedRevision
}

// New returns a server and registers its metrics.
func New(config Config) *Server {
	s := &Server{config: config}
	config.Registry.MustRegister(statusCollector{s})
	return s
}

// Register adds the server's routes to mux, each restricted to its roles.
func (s *Server) Register(mux *http.ServeMux) {
	path, handler := apiv1connect.NewAdminServiceHandler(s)
	handler = s.requireRole(http.MaxBytesHandler(handler, maxAdminRequestBytes), pki.RoleAdmin)
	mux.Handle(path, handler)
	mux.Handle(apiv1connect.AdminServiceGetBackupProcedure, limitWriteTime(handler, backupWriteTimeout))
	_, handler = apiv1connect.NewIdentityServiceHandler(s, connect.WithReadMaxBytes(maxIdentityRequestBytes))
	handler = limitCallRate(limitBodyTime(http.MaxBytesHandler(handler, maxIdentityRequestBytes)))
	mux.Handle(apiv1connect.IdentityServiceEnrollProcedure, s.requireRole(handler, pki.RoleInvitation))
	mux.Handle(apiv1connect.IdentityServiceRenewCertificateProcedure, s.requireRole(handler, pki.RoleRenewal))
	path, handler = apiv1connect.NewGenerationServiceHandler(s, connect.WithReadMaxBytes(maxIdentityRequestBytes))
	mux.Handle(path, s.requireRole(limitCallRate(limitBodyTime(http.MaxBytesHandler(handler, maxIdentityRequestBytes))), pki.RoleStudio))
	for pattern, handler := range map[string]http.Handler{
		"GET /metrics": promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{}),
		"GET /healthz": http.HandlerFunc(serveHealth),
		"GET /readyz":  http.HandlerFunc(s.serveReadiness),
	} {
		mux.Handle(pattern, s.requireRole(handler, pki.RoleAdmin, pki.RoleMonitor))
	}
	mux.Handle("GET /debug/pprof/", s.requireRole(http.HandlerFunc(pprof.Index), pki.RoleAdmin))
	mux.Handle("GET /debug/pprof/profile", s.requireRole(http.HandlerFunc(pprof.Profile), pki.RoleAdmin))
}

// limitBodyTime exists because the server has no ReadTimeout, which would end the sessions.
func limitBodyTime(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(identityBodyTimeout))
		next.ServeHTTP(writer, request)
	})
}

type identityKey struct{}

// requireRole refuses a caller with another role before the body is read, and stores the caller for getCaller. It also
// refuses one whose certificate has been revoked or has expired since its handshake, and ends its call at that moment.
func (s *Server) requireRole(next http.Handler, roles ...pki.Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := pki.GetIdentity(request.TLS)
		if err == nil && !slices.Contains(roles, identity.Role) {
			err = fmt.Errorf("the certificate has role %q, and %s requires one of %q", identity.Role, request.URL.Path, roles)
		}
		ctx := request.Context()
		if err == nil {
			var release func()
			ctx, release = s.watchCaller(ctx, identity, request.TLS.PeerCertificates[0].NotAfter)
			defer release()
			err = context.Cause(ctx)
		}
		if err != nil {
			refusal := apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "%v", err)
			_ = connect.NewErrorWriter().Write(writer, request, rpc.EncodeRefusal(refusal))
			return
		}
		defer interruptBody(ctx, writer)()
		request = request.WithContext(context.WithValue(ctx, identityKey{}, identity))
		request.Body = revocableBody{ReadCloser: request.Body, ctx: ctx}
		next.ServeHTTP(writer, request)
	})
}

func getCaller(ctx context.Context) pki.Identity { return ctx.Value(identityKey{}).(pki.Identity) }

// checkServing fails at once on a node that cannot answer, so that the client tries another.
func (s *Server) checkServing() error {
	status := s.config.Node.GetStatus()
	switch {
	case status.Wait.Cause != "":
		return fmt.Errorf("node %q %s: %s", status.Name, status.Wait.Description, status.Wait.Remedy)
	case !s.config.Proposer.CanServe():
		return fmt.Errorf("node %q has no leader or has not caught up", status.Name)
	}
	select {
	case <-s.config.Initialized:
		return nil
	default:
		return fmt.Errorf("node %q is registering the built-in models", status.Name)
	}
}

// proposeCommand replicates command. A refusal is returned as the error.
func (s *Server) proposeCommand(ctx context.Context, command *statepb.Command) (state.Result, error) {
	if err := s.checkServing(); err != nil {
		return state.Result{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	result, err := s.config.Proposer.Propose(ctx, command)
	if err == nil && result.Refusal != nil {
		err = result.Refusal
	}
	return result, err
}

func (s *Server) waitLinearizable(ctx context.Context) error {
	if err := s.checkServing(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	if err := s.config.Node.WaitLinearizable(ctx); err != nil {
		return err
	}
	_, err := s.checkCaller(ctx)
	return err
}

// readState calls read with a state that includes every command committed before the call.
func (s *Server) readState(ctx context.Context, read func(*state.Machine, kv.Reader) error) error {
	if err := s.waitLinearizable(ctx); err != nil {
		return err
	}
	return s.config.StateMachine.View(read)
}

// readListing is readState for a read that calls state.YieldLock.
func (s *Server) readListing(ctx context.Context, read func(*state.Machine, kv.Reader) error) error {
	if err := s.waitLinearizable(ctx); err != nil {
		return err
	}
	return s.config.StateMachine.ViewYielding(read)
}

func buildResponse[Message any](message *Message, err error) (*connect.Response[Message], error) {
	if err != nil {
		return nil, encodeError(err)
	}
	return connect.NewResponse(message), nil
}

// encodeError makes every error other than a refusal one that the client repeats on another node.
func encodeError(err error) error {
	if refusal := apiv1.FindRefusal(err); refusal != nil {
		return rpc.EncodeRefusal(refusal)
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

func refuseInvalid(err error) error {
	if err == nil {
		return nil
	}
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, "%v", err)
}
