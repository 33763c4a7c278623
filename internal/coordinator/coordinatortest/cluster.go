// Package coordinatortest runs a real cluster inside a test's process, on loopback with mTLS.
package coordinatortest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// Timeout bounds each operation. It is generous, because it only ends a test that would otherwise hang.
const Timeout = 2 * time.Minute

// Cluster is a running cluster. Its nodes are named node-1, node-2 and so on. It stops when the test ends.
type Cluster struct {
	// Directory holds the home of each node and of the administrator.
	Directory string
	Nodes     []pki.Node
	Admin     *admin.Client
	// ConfigureNode, if set, changes the configuration of each node that starts later.
	ConfigureNode func(name string, config *coordinator.Config)

	t testing.TB
	// config lacks the fields that StartNode sets.
	config coordinator.Config

	mutex     sync.Mutex            // guards the maps
	ports     map[string]*port      // by address
	stopFuncs map[string]func()     // by the name of a running node
	exits     map[string]chan error // by node name
	// removedNames holds the nodes that may exit with replica.ErrRemoved.
	removedNames sync.Map
}

// Studio is an enrolled studio.
type Studio struct {
	Home        string
	Credentials *pki.Credentials
	// Config connects to the cluster as the studio.
	Config client.Config
}

// StartCluster starts nodeCount nodes with the given built-in models, and returns once all of them serve.
func StartCluster(t testing.TB, nodeCount int, models ...*apiv1.Model) *Cluster {
	t.Helper()
	return StartConfiguredCluster(t, nodeCount, coordinator.Config{Models: models})
}

// StartConfiguredCluster is StartCluster for nodes with config, whose Home, Listen, Logger and Release it sets.
func StartConfiguredCluster(t testing.TB, nodeCount int, config coordinator.Config) *Cluster {
	t.Helper()
	c := &Cluster{Directory: t.TempDir(), t: t, config: config, ports: map[string]*port{}, stopFuncs: map[string]func(){}}
	c.exits = map[string]chan error{}
	t.Cleanup(c.stopAll)
	for i := range nodeCount {
		c.Nodes = append(c.Nodes, c.ReserveNode(fmt.Sprintf("node-%d", i+1)))
	}
	_, err := admin.InitCluster(c.Directory, c.Nodes)
	require.NoError(t, err)
	c.Admin, err = admin.NewClient(c.GetHome(admin.AdminHomeName), nil)
	require.NoError(t, err)
	t.Cleanup(c.Admin.Close)
	for _, node := range c.Nodes {
		c.StartNode(node.Name)
	}
	for _, node := range c.Nodes {
		c.WaitUntilServing(node.Name)
	}
	return c
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition in the test's goroutine, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for ctx := NewContext(t); !condition(); {
		require.NoError(t, clock.Sleep(ctx, 10*time.Millisecond), "waiting until %s", description)
	}
}

// GetHome returns the home of the named node, or of the administrator for admin.AdminHomeName.
func (c *Cluster) GetHome(name string) string { return filepath.Join(c.Directory, name) }

// ReserveNode returns the addresses of a new node. Its ports stay reserved until the test ends.
func (c *Cluster) ReserveNode(name string) pki.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var addresses [2]string
	for i := range addresses {
		reserved := reservePort(c.t)
		addresses[i] = reserved.listener.Addr().String()
		c.ports[addresses[i]] = reserved
	}
	return pki.Node{Name: name, ClientAddress: addresses[0], PeerAddress: addresses[1]}
}

// StartNode starts the node whose home is GetHome(name), and does not wait for it.
func (c *Cluster) StartNode(name string) {
	ctx, cancel := context.WithCancel(context.Background())
	logger := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	stopped := make(chan error, 1)
	config := c.config
	config.Home, config.Listen, config.Logger, config.Release = c.GetHome(name), c.openListener, logger, "test"
	if c.ConfigureNode != nil {
		c.ConfigureNode(name, &config)
	}
	go func() {
		defer close(stopped)
		stopped <- coordinator.Run(ctx, config)
	}()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.exits[name] = stopped
	c.stopFuncs[name] = func() {
		cancel()
		_, isRemoved := c.removedNames.LoadAndDelete(name)
		if err := <-stopped; !isRemoved || !errors.Is(err, replica.ErrRemoved) && !errors.Is(err, pki.ErrRevoked) {
			assert.NoError(c.t, err, "node %q", name)
		}
	}
}

// StopNode stops a running node as SIGTERM would, and waits for it.
func (c *Cluster) StopNode(name string) {
	c.mutex.Lock()
	stop := c.stopFuncs[name]
	delete(c.stopFuncs, name)
	c.mutex.Unlock()
	stop()
}

// StopRemovedNode is StopNode for a node that may have exited already, because the test has removed it.
func (c *Cluster) StopRemovedNode(name string) {
	c.removedNames.Store(name, true)
	c.StopNode(name)
}

// WaitForExit returns the error with which the named node stops by itself.
func (c *Cluster) WaitForExit(name string) error {
	c.mutex.Lock()
	stopped := c.exits[name]
	c.mutex.Unlock()
	select {
	case err := <-stopped:
		return err
	case <-time.After(Timeout):
		return fmt.Errorf("node %q is still running after %s", name, Timeout)
	}
}

// WaitUntilServing returns once the named node has caught up and is in contact with a leader.
func (c *Cluster) WaitUntilServing(name string) {
	c.t.Helper()
	ctx := NewContext(c.t)
	require.EventuallyWithT(c.t, func(collector *assert.CollectT) {
		status, err := c.Admin.GetNodeStatus(ctx, name)
		require.NoError(collector, err)
		require.True(collector, status.GetCanServe(), "node %q has role %q and awaits %v", name, status.GetRole(), status.GetAwaitedNodes())
	}, Timeout, 20*time.Millisecond)
}

// EnrollStudio invites and joins a studio that shares its style with all.
func (c *Cluster) EnrollStudio(studio string) *Studio {
	c.t.Helper()
	ctx, home := NewContext(c.t), c.t.TempDir()
	invitation, err := c.Admin.InviteAgain(ctx, studio, time.Hour)
	require.NoError(c.t, err)
	request := enrollment.JoinRequest{Token: invitation.Token, Home: home, Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
	credentials, err := enrollment.Join(ctx, request)
	require.NoError(c.t, err)
	token, err := pki.ParseToken(invitation.Token)
	require.NoError(c.t, err)
	require.NoError(c.t, enrollment.FinishJoin(ctx, request, token, credentials))
	return &Studio{
		Home: home, Credentials: credentials,
		Config: client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()},
	}
}

// NewClient returns a client of the studio that is closed when the test ends.
func (s *Studio) NewClient(t testing.TB) *client.Client {
	t.Helper()
	studioClient, err := client.New(s.Config)
	require.NoError(t, err)
	t.Cleanup(studioClient.Close)
	return studioClient
}

func (c *Cluster) openListener(address string) (net.Listener, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ports[address].openListener(), nil
}

func (c *Cluster) stopAll() {
	c.mutex.Lock()
	stopFuncs := c.stopFuncs
	c.stopFuncs = nil
	c.mutex.Unlock()
	var group sync.WaitGroup
	for _, stop := range stopFuncs {
		group.Go(stop)
	}
	group.Wait()
}
