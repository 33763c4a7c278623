// Package coordinator assembles a coordinator node from its home directory: the replica, the studios' API and the
// administration API. Neither it nor its subpackages import image, data set or generator code.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/descriptors"
	"github.com/sketchmix/sketchmix/internal/common/logwriter"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/adminserver"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// Config configures a node.
type Config struct {
	// Home is a directory that `sketchmix cluster init`, `add`, `replace` or `restore` created.
	Home string
	// Models are registered unless the cluster has a model of the same name.
	Models []*apiv1.Model
	// RetiredModels are the names of the built-in models that this build cannot train. Their unfinished mixes fail.
	RetiredModels []string
	// Listen opens the client port and the peer port, given the address at which others reach each. Nil listens on
	// that port of all interfaces, or only on the address itself if it is a loopback address.
	Listen func(address string) (net.Listener, error)
	// ClientListenAddress and PeerListenAddress, if set, take precedence over Listen.
	ClientListenAddress, PeerListenAddress string
	// Backups has the default directory Home/backups.
	Backups backup.Schedule
	// Dial opens a TCP connection to a peer. Nil connects directly.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// WrapHandler, if set, sees every request to the client port. The audit of promise 5 records them with it.
	WrapHandler func(http.Handler) http.Handler
	Logger      *slog.Logger
	// Release is the version of this build.
	Release string
	// ShouldTuneHeap lets the node control the garbage collector of its process.
	ShouldTuneHeap bool
	// SupportedLevel, if set, holds a new cluster at that feature level. Tests of agents during an upgrade use it.
	SupportedLevel uint32
}

type node struct {
	config       Config
	credentials  *pki.Credentials
	stateMachine *server.StateMachine
	replica      *replica.Node
	server       *server.Server
	adminServer  *adminserver.Server
	backups      *backup.Scheduler
	// knownMembership is the content of the home's membership file.
	knownMembership replica.KnownMembership
	// addressChanges are those with which replica resolves the members' addresses in this run.
	addressChanges []pki.AddressChange
	// statusChanged holds a value while a change of the replica's status has not been handled.
	statusChanged chan struct{}
}

// Run runs a node until ctx ends, when it transfers its leadership and returns nil, or until a fatal error.
func Run(ctx context.Context, config Config) error {
	return explainFullDisk(runNode(ctx, config), config.Home)
}

func explainFullDisk(err error, home string) error {
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("the disk of %s is full; free some space and start the node again, which keeps its data: %w", home, err)
	}
	return err
}

func runNode(ctx context.Context, config Config) error {
	credentials, err := pki.OpenRoleCredentials(config.Home, pki.RoleNode)
	if err != nil {
		return err
	}
	name, nodes := credentials.GetIdentity().Name, credentials.GetProfile().Nodes
	index := slices.IndexFunc(nodes, func(member pki.Node) bool { return member.Name == name })
	if index < 0 {
		return fmt.Errorf("the profile in %s does not list node %q: create a new home with `sketchmix cluster replace`",
			pki.GetIdentityDirectory(config.Home), name)
	}
	config.Logger = config.Logger.With("node", name)
	if err := checkOwnRevocation(credentials); err != nil {
		return err
	}
	clientListener, err := config.openPort(config.ClientListenAddress, nodes[index].ClientAddress)
	if err != nil {
		return fmt.Errorf("open the client port of node %q; check that the node is not running already: %w", name, err)
	}
	defer clientListener.Close()
	clientListener = descriptors.LimitListener(rpc.PaceListener(clientListener),
		func() int { return descriptors.GetBudget().ClientCount }, config.Logger)
	peerListener, err := config.openPort(config.PeerListenAddress, nodes[index].PeerAddress)
	if err != nil {
		return fmt.Errorf("open the peer port of node %q: %w", name, err)
	}
	defer peerListener.Close()
	if err := initializeBackupMemory(config); err != nil {
		config.Logger.Warn("cannot store the backup directory in the home", "error", err)
	}

	n := &node{
		config: config, credentials: credentials, stateMachine: server.NewStateMachine(), statusChanged: make(chan struct{}, 1),
	}
	if err := n.openReplica(revocableListener{Listener: peerListener, credentials: credentials}); err != nil {
		return err
	}
	config.Logger.Info("started", "release", config.Release, "client_address", clientListener.Addr().String(),
		"peer_address", peerListener.Addr().String(), "certificate_expiry", credentials.GetExpiry())
	return n.serveClients(ctx, clientListener)
}

func (n *node) openReplica(listener net.Listener) (err error) {
	var seeds []replica.Peer
	profile := n.credentials.GetProfile()
	n.addressChanges = profile.AddressChanges
	for _, member := range profile.Nodes {
		seeds = append(seeds, replica.Peer(member))
	}
	if n.knownMembership, err = readKnownMembership(n.config.Home); err != nil {
		return err
	}
	n.replica, err = replica.Open(replica.Config{
		KnownMembership: n.knownMembership,
		Name:            n.credentials.GetIdentity().Name,
		DataDirectory:   pki.GetStateDirectory(n.config.Home),
		Seeds:           seeds,
		Listener:        listener,
		Dial:            n.dialPeer,
		ServerTLS:       n.credentials.GetServerTLS(),
		GetClientTLS:    n.credentials.GetNodeClientTLS,
		GetPeerName:     pki.GetNodeName,
		StateMachine:    n.stateMachine,
		CanLoadState:    n.stateMachine.CanLoadState,
		GetWitnesses:    n.getWitnesses,
		Logger:          n.config.Logger,
		ResolvePeer:     func(peer replica.Peer) replica.Peer { return replica.Peer(profile.ResolveNode(pki.Node(peer))) },
		OnStatusChange: func(replica.Status) {
			select {
			case n.statusChanged <- struct{}{}:
			default:
			}
		},
	})
	return err
}

func (n *node) serveClients(ctx context.Context, listener net.Listener) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "sketchmix_dropped_log_lines_total", Help: "Log lines that standard error did not accept."},
		func() float64 { return float64(logwriter.Stderr.GetDroppedLineCount()) }))
	n.server = server.New(server.Config{
		Node: n.replica, StateMachine: n.stateMachine, Logger: n.config.Logger, Registerer: registry, SupportedLevel: n.config.SupportedLevel,
	})
	n.backups = n.newBackupScheduler()
	initialized := make(chan struct{})
	mux := http.NewServeMux()
	n.server.Register(mux)
	n.adminServer = adminserver.New(adminserver.Config{
		Credentials: n.credentials, Node: n.replica, StateMachine: n.stateMachine, Proposer: n.server,
		Initialized: initialized, Registry: registry, Logger: n.config.Logger, Release: n.config.Release,
		AddTaskStatus: n.addTaskStatus,
	})
	n.adminServer.Register(mux)
	httpServer := &http.Server{
		Handler: mux, TLSConfig: n.credentials.GetAnnouncingServerTLS(n.getAnnouncement),
		ErrorLog: slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelInfo),
	}
	if n.config.WrapHandler != nil {
		httpServer.Handler = n.config.WrapHandler(mux)
	}

	group, groupCtx := errgroup.WithContext(ctx)
	startTask := func(name string, run func(context.Context) error) {
		group.Go(func() error {
			if err := run(groupCtx); err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, http.ErrServerClosed) {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	startTask("replica", n.replica.Run)
	startTask("server", n.server.Run)
	startTask("backups", n.backups.Run)
	startTask("revocation", n.watchRevocations)
	startTask("replicate revocations", n.runRevocationReplication)
	startTask("announce the restore", n.announceRestore)
	startTask("witnesses", n.adminServer.RunWitnessSteps)
	startTask("heap", n.tuneHeap)
	startTask("client port", func(context.Context) error { return server.ServeTLS(httpServer, listener) })
	startTask("shutdown", func(ctx context.Context) error {
		n.storeMembers(ctx)
		_ = httpServer.Close() // Sessions never end by themselves; their clients move to another node.
		return nil
	})
	startTask("register the built-in models", func(ctx context.Context) error {
		return n.updateModels(ctx, sync.OnceFunc(func() { close(initialized) }))
	})
	return group.Wait()
}

// storeMembers keeps the profile's nodes current until ctx ends, so that a node that loses its state finds its peers.
func (n *node) storeMembers(ctx context.Context) {
	for {
		select {
		case <-n.statusChanged:
		case <-ctx.Done():
			return
		}
		status := n.replica.GetStatus()
		n.storeKnownMembership(status)
		var nodes []pki.Node
		for _, member := range status.Members {
			nodes = append(nodes, pki.Node(member.Peer))
		}
		slices.SortFunc(nodes, func(left, right pki.Node) int { return strings.Compare(left.Name, right.Name) })
		isMember := slices.ContainsFunc(nodes, func(member pki.Node) bool { return member.Name == status.Name })
		if !status.CanServe || !isMember {
			continue
		}
		if err := storeProfileNodes(n.credentials, nodes, n.addressChanges); err != nil {
			n.config.Logger.Warn("cannot store the members in the profile", "error", err)
		}
	}
}

// storeProfileNodes stores nodes, which were resolved with addressChanges, unless `cluster move` has since stored other addresses.
func storeProfileNodes(credentials *pki.Credentials, nodes []pki.Node, addressChanges []pki.AddressChange) error {
	needsUpdate := func(profile pki.Profile) bool {
		return slices.Equal(profile.AddressChanges, addressChanges) && !slices.Equal(profile.Nodes, nodes)
	}
	if !needsUpdate(credentials.GetProfile()) {
		return nil
	}
	return credentials.UpdateProfile(func(profile *pki.Profile) {
		if needsUpdate(*profile) { // The profile can change until the home is locked.
			profile.Nodes = nodes
		}
	})
}
