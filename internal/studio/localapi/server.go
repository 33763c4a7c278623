// Package localapi serves the agent's API and page to the studio's designers and owners.
package localapi

import (
	"log/slog"
	"net"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
	"github.com/sketchmix/sketchmix/internal/studio/ledger"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// Config holds the settings and dependencies of a Server.
type Config struct {
	Home, Studio string
	// ListenAddress is a loopback address. Empty selects a free port.
	ListenAddress string
	// LANListenAddress, if set, is also served, with TLS.
	LANListenAddress string
	// IsSimulated enables AgentService.SetStalled.
	IsSimulated bool

	Group *lifecycle.Group
	// Store is only read. Mix records are changed through Mixes.
	Store  *store.Store
	Ledger *ledger.Ledger
	Client *client.Client
	// ByteCounts is the traffic with the coordinator.
	ByteCounts *client.ByteCounts
	Compute    *compute.Engine
	Consent    *consent.Registry
	Mixes      *mixes.Runner
	Logger     *slog.Logger
}

// Server is the local API. Its fields do not change after Listen.
type Server struct {
	config   Config
	studio   string
	store    *store.Store
	ledger   *ledger.Ledger
	client   *client.Client
	compute  *compute.Engine
	consent  *consent.Registry
	mixes    *mixes.Runner
	logger   *slog.Logger
	accounts *account.Registry
	listener net.Listener
	lan      lanEndpoint
}

// agentService is the server as an apiv1connect.AgentServiceHandler.
type agentService struct{ *Server }

// Listen reads the accounts and opens the listeners. The caller must call Serve, which closes them.
func Listen(config Config) (*Server, error) {
	accounts, err := account.Open(config.Home)
	if err != nil {
		return nil, err
	}
	server := &Server{
		config: config, studio: config.Studio, store: config.Store, ledger: config.Ledger, client: config.Client,
		compute: config.Compute, consent: config.Consent, mixes: config.Mixes, logger: config.Logger, accounts: accounts,
	}
	return server, server.openListeners()
}

func (s *Server) isRequester(spec *apiv1.MixSpec) bool { return spec.GetRequester() == s.studio }
