package consortium

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/lab/sim/shaper"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// statusTimeout bounds a status call to a process that may be paused.
const statusTimeout = 2 * time.Second

// Node is a coordinator node.
type Node struct{ Member }

// MeasureDiskBytes returns the total size of the files in the node's home.
func (n *Node) MeasureDiskBytes() int64 {
	var sizeBytes int64
	// The node deletes files during the walk, so errors are expected and count as 0 bytes.
	_ = filepath.WalkDir(n.Home, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				sizeBytes += info.Size()
			}
		}
		return nil
	})
	return sizeBytes
}

func (c *Consortium) startNodes(ctx, networkCtx context.Context) error {
	clusterDirectory := filepath.Join(c.config.StateDirectory, "cluster")
	var addresses []pki.Node
	for i := range c.config.Scenario.CoordinatorNodes {
		name := "node-" + strconv.Itoa(i)
		node := &Node{}
		node.initializeMember(scenario.NodePrefix+strconv.Itoa(i), name, filepath.Join(clusterDirectory, name), shaper.Link{})
		c.Nodes = append(c.Nodes, node)
		clientAddress, peerAddress := process.FormatLoopbackAddress(c.ports.Ports[2*i]), process.FormatLoopbackAddress(c.ports.Ports[2*i+1])
		addresses = append(addresses, pki.Node{Name: name, ClientAddress: clientAddress, PeerAddress: peerAddress})
		c.network.Destinations[clientAddress], c.network.Destinations[peerAddress] = node.Host, node.Host
	}
	if _, err := admin.InitCluster(clusterDirectory, addresses); err != nil {
		return err
	}
	for _, node := range c.Nodes {
		if err := c.startProcess(networkCtx, &node.Member, filepath.Join("coordinator", node.Name), []string{"coordinator", "run"}); err != nil {
			return err
		}
	}
	var err error
	if c.Admin, err = admin.NewClient(filepath.Join(clusterDirectory, admin.AdminHomeName), nil); err != nil {
		return err
	}
	if err := clock.RetryUntilSuccess(ctx, RetryInterval, func() error { return c.checkNodesServe(ctx) }); err != nil {
		return err
	}
	return c.configureCluster(ctx)
}

func (c *Consortium) checkNodesServe(ctx context.Context) error {
	for i, status := range c.getNodeStatuses(ctx) {
		if !status.GetCanServe() {
			return fmt.Errorf("%s does not serve", c.Nodes[i].Target)
		}
	}
	return nil
}

// getNodeStatuses returns each node's own status, or nil for a node that has an active fault or does not answer.
func (c *Consortium) getNodeStatuses(ctx context.Context) []*apiv1.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]*apiv1.NodeStatus, len(c.Nodes))
	var group sync.WaitGroup
	for i, node := range c.Nodes {
		if !node.hasActiveFault() {
			group.Go(func() { statuses[i], _ = c.Admin.GetNodeStatus(ctx, node.Name) })
		}
	}
	group.Wait()
	return statuses
}

// GetTerm returns the highest Raft term among the healthy nodes, or 0 if none answers.
func (c *Consortium) GetTerm(ctx context.Context) uint64 {
	var term uint64
	for _, status := range c.getNodeStatuses(ctx) {
		term = max(term, status.GetTerm())
	}
	return term
}

// findHealthyNode returns the serving node with the given role and the highest term. Among followers it takes turns,
// because a node that has just had a fault has no studios, and another fault on it would test nothing.
func (c *Consortium) findHealthyNode(ctx context.Context, role string) (*Node, error) {
	var found *Node
	var term uint64
	statuses, firstIndex := c.getNodeStatuses(ctx), int(c.nextNodeIndex.Load())
	for offset := range statuses {
		i := (firstIndex + offset) % len(statuses)
		if status := statuses[i]; status.GetCanServe() && status.GetRole() == role && status.GetTerm() > term {
			found, term = c.Nodes[i], status.GetTerm()
			c.nextNodeIndex.Store(int64(i + 1))
		}
	}
	if found == nil {
		return nil, fmt.Errorf("no healthy node is a %s", role)
	}
	return found, nil
}

// ListMixes returns the coordinator's record of every mix.
func (c *Consortium) ListMixes(ctx context.Context) ([]*apiv1.Mix, error) {
	var mixes []*apiv1.Mix
	for afterMix := uint64(0); ; afterMix = mixes[len(mixes)-1].GetSpec().GetNumber() {
		page, err := c.Admin.ListMixes(ctx, afterMix)
		if err != nil || len(page) == 0 {
			return mixes, err
		}
		mixes = append(mixes, page...)
	}
}
