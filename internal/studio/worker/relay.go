package worker

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

var errTokenRevoked = errors.New("the agent refuses this worker: its token is revoked")

// RunRelay passes the calls of this machine's external trainers to the agent, until ctx ends or the token is revoked. It publishes a loopback
// address and a token in directory as an agent does in its home, so a trainer needs no change.
func RunRelay(ctx context.Context, config Config, directory string) error {
	dialer, err := newAgentDialer(config)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	token, addressPath := rand.Text(), agentclient.GetAddressPath(directory)
	if err := atomicfile.CreateDirectory(directory, 0o700); err != nil {
		return err
	} else if err := atomicfile.WriteFile(addressPath, fmt.Appendf(nil, "http://%s\n%s\n", listener.Addr(), token)); err != nil {
		return err
	}
	defer func() { _ = os.Remove(addressPath) }()
	ctx, cancel := context.WithCancelCause(ctx)
	transport := dialer.newTransport()
	defer transport.CloseIdleConnections()
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel(nil)
	poller.Go(func() { watchStandbyAddresses(ctx, transport) })
	server := &http.Server{Handler: routeTrainers(token, newAgentProxy(transport, config.Logger, cancel)), ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	config.Logger.Info("trainers can attach; set SKETCHMIX_HOME to the directory", "directory", directory)
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	} else if errors.Is(context.Cause(ctx), errTokenRevoked) {
		return errTokenRevoked
	}
	return nil
}

// routeTrainers admits only those who can read the published token, because every user of the machine reaches a loopback port.
func routeTrainers(token string, proxy http.Handler) http.Handler {
	router, tokenHash := http.NewServeMux(), agentclient.HashToken(token)
	router.Handle(agentclient.ProofPath, agentclient.NewProofHandler(func(keyID string) []byte {
		if keyID != agentclient.GetKeyID(tokenHash) {
			return nil
		}
		return tokenHash
	}))
	router.HandleFunc("/"+apiv1connect.ExecutorServiceName+"/", func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) == 1 {
			proxy.ServeHTTP(writer, request)
		} else {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnauthenticated, errors.New("the token is invalid")))
		}
	})
	return router
}

func newAgentProxy(transport *agentTransport, logger *slog.Logger, stopRelay context.CancelCauseFunc) http.Handler {
	return &httputil.ReverseProxy{
		Transport: transport, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host, request.Out.Host = "https", "agent", ""
			request.Out.Header.Del("Authorization")
			request.Out.Header.Set(workerport.TrainerHeader, "1")
		},
		ModifyResponse: func(response *http.Response) error {
			switch response.StatusCode {
			case http.StatusUnauthorized:
				stopRelay(errTokenRevoked)
			case http.StatusServiceUnavailable:
				time.AfterFunc(retryInterval/2, transport.CloseIdleConnections) // The home may no longer act as the agent.
			}
			return nil
		},
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, err))
		},
	}
}
