//go:build unix

package upgrade

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func runCommand(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
	return string(output)
}

// cluster is a consortium whose nodes are processes.
type cluster struct {
	t         *testing.T
	directory string
	nodes     []pki.Node
	processes map[string]*process.Process
	admin     *admin.Client
	// dial ignores the address in a cluster of one node, because a fixture holds that of an earlier run.
	dial client.DialFunc
}

func initCluster(t *testing.T, binary string, nodeCount int) *cluster {
	ports, err := process.ReservePortBlock()
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	c := &cluster{t: t, directory: t.TempDir(), processes: map[string]*process.Process{}}
	arguments := []string{"cluster", "init", "--output", c.directory}
	for i := range nodeCount {
		node := pki.Node{
			Name:          fmt.Sprint("node-", i+1),
			ClientAddress: process.FormatLoopbackAddress(ports.Ports[2*i]),
			PeerAddress:   process.FormatLoopbackAddress(ports.Ports[2*i+1]),
		}
		c.nodes = append(c.nodes, node)
		arguments = append(arguments, fmt.Sprintf("--node=%s=%s:%d", node.Name, node.ClientAddress, ports.Ports[2*i+1]))
	}
	runCommand(t, c.directory, binary, arguments...)
	c.dial = func(ctx context.Context, address string) (net.Conn, error) {
		if nodeCount == 1 {
			address = c.nodes[0].ClientAddress
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	c.admin, err = admin.NewClient(c.getPath(admin.AdminHomeName), c.dial)
	require.NoError(t, err)
	t.Cleanup(c.admin.Close)
	return c
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

// restartProcess kills the process with the named home, if there is one, and starts binary there.
func (c *cluster) restartProcess(name, binary string, arguments ...string) {
	if previous := c.processes[name]; previous != nil {
		previous.Kill()
	}
	c.processes[name] = process.New(process.Config{
		Name: name, Executable: binary, Arguments: append(arguments, "--home", c.getPath(name)), LogPath: c.getPath(name + ".log"),
		Environment: []string{"HOME=" + c.directory}, OnUnexpectedExit: func(err error) { c.t.Error(err) },
	})
	require.NoError(c.t, c.processes[name].Start())
	c.t.Cleanup(c.processes[name].Kill)
}

func (c *cluster) restartNodes(binary string, nodes ...pki.Node) {
	for _, node := range nodes {
		c.restartProcess(node.Name, binary, "coordinator", "run")
	}
	for _, node := range c.nodes {
		coordinatortest.WaitUntil(c.t, node.Name+" serves as a voter", func() bool {
			status, _ := c.admin.GetNodeStatus(coordinatortest.NewContext(c.t), node.Name)
			return status.GetCanServe() && (status.GetRole() == "leader" || status.GetRole() == "follower")
		})
	}
}

func (c *cluster) waitForHighestLevel() {
	coordinatortest.WaitUntil(c.t, "the cluster has the highest feature level", func() bool {
		overview, _ := c.admin.GetOverview(coordinatortest.NewContext(c.t))
		return overview.GetFeatureLevel() == apiv1.MaxFeatureLevel
	})
}

func (c *cluster) enrollStudio(id string) *pki.Credentials {
	ctx := coordinatortest.NewContext(c.t)
	invitation, err := c.admin.InviteAgain(ctx, id, time.Hour)
	require.NoError(c.t, err)
	credentials, err := enrollment.Join(ctx, enrollment.JoinRequest{
		Token: invitation.Token, Home: c.getPath(id), Sharing: &apiv1.Sharing{IsSharedWithAll: true}, Dial: c.dial,
	})
	require.NoError(c.t, err)
	return credentials
}

func (c *cluster) startClient(id string, observer client.Observer) *client.Client {
	credentials := c.enrollStudio(id)
	started, err := client.New(client.Config{
		Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS(), Dial: c.dial, Observer: observer,
	})
	require.NoError(c.t, err)
	c.t.Cleanup(started.Close)
	return started
}

// registerModel registers a model with enough rounds for a checkpoint.
func (c *cluster) registerModel() *model.Layout {
	definition, err := loadmodel.NewModel(300)
	require.NoError(c.t, err)
	definition.Manifest.Name, definition.Manifest.Phases[0].RoundCount = "long", 40
	require.NoError(c.t, c.admin.RegisterModel(coordinatortest.NewContext(c.t), definition))
	layout, err := model.NewLayout(definition)
	require.NoError(c.t, err)
	return layout
}

var cohortIDs = []string{"paris", "lagos"}

// cohort uploads for the studios of cohortIDs.
type cohort struct {
	clients []*client.Client
	layout  *model.Layout
}

func (c cohort) createMix(ctx context.Context, id string, headKey []byte) (*apiv1.MixSpec, error) {
	created, err := c.clients[0].CreateMix(ctx, &apiv1.MixRequest{
		Id: id, Model: c.layout.GetManifest().GetName(), HeadKey: headKey,
		Cohort: []*apiv1.Share{{Studio: cohortIDs[0], WeightPpm: 1}, {Studio: cohortIDs[1], WeightPpm: 1}},
	})
	return created.GetSpec(), err
}

// uploadDeltas uploads the mix's next deltaCount deltas, or all that it lacks, and returns its status.
func (c cohort) uploadDeltas(ctx context.Context, number uint64, deltaCount int) (*apiv1.MixStatus, error) {
	for ; ; deltaCount-- {
		mix, err := c.clients[0].GetMix(ctx, number)
		status, index := mix.GetStatus(), 0
		if err != nil || deltaCount == 0 || status.GetHasFinishedRounds() {
			return status, err
		}
		if status.GetMembers()[0].GetRole() == apiv1.MemberRole_MEMBER_ROLE_DELIVERED {
			index = 1
		}
		header := &apiv1.DeltaHeader{Mix: number, Round: status.GetRound(), BaseVersion: status.GetVersion(), Phase: status.GetPhase()}
		payload := loadmodel.GenerateDelta(c.layout, header.Phase, number<<32+uint64(header.Round)<<1+uint64(index))
		if err := c.clients[index].UploadDelta(ctx, header, payload); err != nil {
			return nil, err
		}
	}
}

// finishMix also lets both studios download the versions.
func (c cohort) finishMix(ctx context.Context, spec *apiv1.MixSpec) error {
	for known := (client.KnownMix{Mix: spec.GetNumber()}); ; {
		status, err := c.uploadDeltas(ctx, known.Mix, 10)
		for _, reader := range c.clients {
			if err == nil {
				err = reader.GetVersions(ctx, known, func(*apiv1.GetVersionsResponse) error { return nil })
			}
		}
		if known.Version = status.GetVersion(); err != nil {
			return err
		} else if status.GetHasFinishedRounds() {
			_, err = c.clients[0].CompleteMix(ctx, &apiv1.CompleteMixRequest{Mix: known.Mix, Version: known.Version, MemberCount: 2})
			return err
		}
	}
}
