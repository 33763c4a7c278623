package workerport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/sketchmix/sketchmix/internal/common/descriptors"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// streamWindowBytes bounds the unread part of a request's body.
const streamWindowBytes = 1 << 20

// HandlerSelector returns the handler of a caller that is no worker, or nil.
type HandlerSelector func(*tls.ConnectionState) http.Handler

// Listener accepts workers over mutual TLS.
type Listener struct {
	// SelectPeerHandler, if it is set before Serve, admits the studio's standby.
	SelectPeerHandler HandlerSelector
	// ListRotatedKeySeeds, which may be replaced before Serve and NewToken, returns one seed for each removed home, oldest first.
	ListRotatedKeySeeds func() [][]byte

	listener net.Listener
	identity *pki.LANIdentity
	// getHomeCertificate returns the result of pki.CertifyHomeKey.
	getHomeCertificate func() (*tls.Certificate, error)
	// host is as the owner gave it.
	host string
}

// Listen opens the worker port of the agent in home.
func Listen(home, address string) (*Listener, error) {
	identity, err := pki.OpenLANIdentity(home)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--worker-listen is %q, expected a free address such as :7461: %w", address, err)
	}
	host, _, _ := net.SplitHostPort(address) // Listen has parsed it.
	return &Listener{
		listener: listener, identity: identity, host: host, ListRotatedKeySeeds: func() [][]byte { return nil },
		getHomeCertificate: sync.OnceValues(func() (*tls.Certificate, error) { return pki.CertifyHomeKey(home) }),
	}, nil
}

// Close releases the port.
func (l *Listener) Close() { _ = l.listener.Close() }

func (l *Listener) getPort() string { return strconv.Itoa(l.listener.Addr().(*net.TCPAddr).Port) }

// NewToken returns a token that holds every address under which workers may reach the listener, and then standbyAddresses.
// It pins a key that no removed home has.
func (l *Listener) NewToken(studio string, standbyAddresses []string) (pki.WorkerToken, error) {
	latest, err := l.identity.SelectLatest(l.ListRotatedKeySeeds())
	if err != nil {
		return pki.WorkerToken{}, err
	}
	return latest.NewWorkerToken(studio, append(l.ListAddresses(), standbyAddresses...)), nil
}

// ListAddresses returns every HOST:PORT under which other machines may reach the listener.
func (l *Listener) ListAddresses() []string {
	bound, hosts := l.listener.Addr().(*net.TCPAddr), []string{l.host}
	if bound.IP.IsUnspecified() {
		hosts = append(pki.ListLANHosts(), "127.0.0.1")
	}
	for i, host := range hosts {
		hosts[i] = net.JoinHostPort(host, l.getPort())
	}
	return hosts
}

type connectionKey struct{}

// GetWorkerName returns the worker that made a request, or "" for a request that came through another listener.
func GetWorkerName(ctx context.Context) string {
	if connection, isWorker := ctx.Value(connectionKey{}).(*connectionState); isWorker {
		return connection.workerName
	}
	return ""
}

// GetDisconnectSignal returns a channel that is closed with the connection of a worker's request.
func GetDisconnectSignal(ctx context.Context) <-chan struct{} {
	return ctx.Value(connectionKey{}).(*connectionState).closed
}

// newHTTP2Config is for one connection that carries all calls of a worker, at most 2 for each of its 1,024 slots. Its window exceeds one
// stream's window per slot, so that results that wait for memory block no other request.
func newHTTP2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		SendPingTimeout: 30 * time.Second, MaxConcurrentStreams: 4096,
		MaxReceiveBufferPerStream: streamWindowBytes, MaxReceiveBufferPerConnection: 1025 * streamWindowBytes,
	}
}

// Serve passes the requests of the registry's workers to handler until ctx ends.
func (l *Listener) Serve(ctx context.Context, registry *Registry, handler http.Handler, logger *slog.Logger) error {
	// The registry closes the TCP connection, because closing a TLS connection writes to a peer that may not read.
	getTCPConnection := func(connection net.Conn) net.Conn { return connection.(*tls.Conn).NetConn() }
	if discovery, err := net.ListenPacket("udp4", net.JoinHostPort(l.host, l.getPort())); err != nil {
		logger.Warn("workers cannot find this agent if its address changes", "error", err)
	} else {
		defer func() { _ = discovery.Close() }()
		go answerDiscovery(discovery)
	}
	tlsConfig := l.identity.GetWorkerTLS()
	tlsConfig.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if strings.HasSuffix(hello.ServerName, pki.HomeKeySuffix) {
			return l.getHomeCertificate()
		}
		return l.identity.SelectCertificate(hello.ServerName, l.ListRotatedKeySeeds())
	}
	server := &http.Server{
		Handler: l.routeCallers(requireWorker(registry, l.announceRotatedKey(handler))), TLSConfig: tlsConfig,
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, HTTP2: newHTTP2Config(),
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, registry.addConnection(getTCPConnection(connection)))
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				registry.removeConnection(getTCPConnection(connection))
			}
		},
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	logger.Info("worker port is listening", "address", l.listener.Addr())
	return server.ServeTLS(descriptors.LimitLANListener(l.listener, logger), "", "")
}

func (l *Listener) announceRotatedKey(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		seeds := l.ListRotatedKeySeeds()
		if latest, err := l.identity.SelectLatest(seeds); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		} else if len(seeds) > 0 {
			writer.Header().Set(RotatedKeyHeader, fmt.Sprint(len(seeds), " ", latest.FormatPin()))
		}
		next.ServeHTTP(writer, request)
	})
}

func (l *Listener) routeCallers(workerHandler http.Handler) http.Handler {
	if l.SelectPeerHandler == nil {
		return workerHandler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if peerHandler := l.SelectPeerHandler(request.TLS); peerHandler != nil {
			peerHandler.ServeHTTP(writer, request)
		} else {
			workerHandler.ServeHTTP(writer, request)
		}
	})
}

// requireWorker authenticates a request before its body is read. An unknown key passes the handshake, so that a revoked
// worker learns why it is refused.
func requireWorker(registry *Registry, next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, _ := pki.GetIdentity(request.TLS) // The handshake requires a certificate.
		if !registry.admitConnection(request.Context().Value(connectionKey{}).(*connectionState), identity.KeyFingerprint) {
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnauthenticated,
				errors.New("the token is revoked; the studio's owner creates a new one with `sketchmix studio worker add`")))
			return
		}
		next.ServeHTTP(writer, request)
	})
}
