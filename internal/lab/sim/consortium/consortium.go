// Package consortium runs a scenario's coordinator nodes and studio agents as child processes behind shaped links,
// and injects faults into them.
package consortium

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/lab/sim/shaper"
)

const (
	// AbsenceTimeout is the time after which the simulated cluster drops a member that a mix waits for.
	AbsenceTimeout = 5 * time.Minute
	// RetryInterval separates the attempts of a call to a process that may be down.
	RetryInterval = 25 * time.Millisecond
	// maxConcurrentEnrollments bounds the open connections during setup.
	maxConcurrentEnrollments = 16
)

// Config describes a consortium. All paths are absolute.
type Config struct {
	Scenario *scenario.Scenario
	// Executable is the sketchmix binary.
	Executable string
	// StateDirectory receives the homes and the history files. LogDirectory receives one log per process.
	StateDirectory, LogDirectory string
	// DataDirectory holds one data set per studio ID. If it is empty, the data is drawn from the scenario's seed.
	DataDirectory string
	// Model is the built-in model of all mixes. If it is empty, each requester chooses the one that suits its data.
	Model string
	// DrawnImageSize is the size of drawn data, in pixels.
	DrawnImageSize int
	// SyntheticDeltaBytes, if positive, replaces training with synthetic deltas of that size.
	SyntheticDeltaBytes int
	Executors           Executors
	// IsCold ends the setup before the agents train their deposits.
	IsCold bool
	// AgentArguments are added to the command line of each agent.
	AgentArguments []string
	// TrainingCacheDirectory, if set, keeps the one-time training of each data set for other studios and later runs.
	TrainingCacheDirectory string
	// OnFailure is called when a process exits unexpectedly.
	OnFailure func(error)
}

// Consortium is a set of running processes.
type Consortium struct {
	Nodes []*Node
	// Studios are in the order of the scenario.
	Studios []*Studio
	// Admin connects to the nodes directly, without a shaped link.
	Admin *admin.Client
	// Manifest is that of the mixes' model, or of one studio's if their data suits different ones.
	Manifest *apiv1.Manifest

	config      Config
	ports       *process.PortBlock
	network     *shaper.Network
	stopNetwork context.CancelFunc
	// nextNodeIndex is where findHealthyNode begins its search.
	nextNodeIndex atomic.Int64
	// workerPorts is by studio index, and empty without workers.
	workerPorts      []int
	workerPortBlocks []*process.PortBlock
}

// Start returns once every node serves and every agent is ready for EndSetup. After an error, no process is left running.
func Start(ctx context.Context, config Config) (*Consortium, error) {
	ports, err := process.ReservePortBlock()
	if err != nil {
		return nil, err
	}
	networkCtx, stopNetwork := context.WithCancel(context.WithoutCancel(ctx))
	c := &Consortium{config: config, ports: ports, network: shaper.NewNetwork(), stopNetwork: stopNetwork}
	if err = c.startNodes(ctx, networkCtx); err == nil {
		err = c.setUpStudios(ctx, networkCtx)
	}
	if err == nil {
		err = c.startExecutors(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Stop kills all processes and waits for their exit. It may be called again.
func (c *Consortium) Stop() {
	var group sync.WaitGroup
	for _, member := range c.listMembers() {
		if member.process != nil {
			group.Go(member.process.Kill)
		}
	}
	for _, studio := range c.Studios {
		for _, executor := range slices.Concat(studio.Workers, studio.trainers) {
			group.Go(executor.Kill)
		}
	}
	group.Wait()
	if c.Admin != nil {
		c.Admin.Close()
	}
	c.stopNetwork()
	c.network.WaitUntilStopped()
	for _, block := range append(c.workerPortBlocks, c.ports) {
		block.Release()
	}
}

// GetRequestedModel returns the model that a request must name, or "" if the requester chooses it.
func (c *Consortium) GetRequestedModel() string {
	if c.config.SyntheticDeltaBytes > 0 || c.config.Executors.ExternalModel != nil {
		return c.Manifest.GetName()
	}
	return c.config.Model
}

// FindStudio returns the studio with the given scenario ID, or nil.
func (c *Consortium) FindStudio(id string) *Studio {
	if index := c.config.Scenario.FindStudio(id); index >= 0 {
		return c.Studios[index]
	}
	return nil
}

func (c *Consortium) listMembers() []*Member {
	var members []*Member
	for _, node := range c.Nodes {
		members = append(members, &node.Member)
	}
	for _, studio := range c.Studios {
		members = append(members, &studio.Member)
	}
	return members
}

// configureCluster sets the simulation's settings and selects its model.
func (c *Consortium) configureCluster(ctx context.Context) error {
	if _, err := c.Admin.UpdateSettings(ctx, &apiv1.Settings{AbsenceTimeoutMs: uint64(AbsenceTimeout.Milliseconds())}); err != nil {
		return fmt.Errorf("set the absence timeout: %w", err)
	}
	if c.config.SyntheticDeltaBytes == 0 {
		return nil
	}
	synthetic, err := loadmodel.NewModel(c.config.SyntheticDeltaBytes)
	if err != nil {
		return err
	}
	c.Manifest = synthetic.GetManifest()
	return c.Admin.RegisterModel(ctx, synthetic)
}

func (c *Consortium) selectDefaultModel(ctx context.Context, enabledModels []string) error {
	overview, err := c.Admin.GetOverview(ctx)
	if err != nil {
		return err
	}
	for _, manifest := range overview.GetManifests() {
		if slices.Index(enabledModels, manifest.GetName()) == 0 {
			c.Manifest = manifest
			return nil
		}
	}
	return fmt.Errorf("the cluster lacks the first of the agents' models %q", enabledModels)
}

// assignStudioNames returns the ID under which each studio enrolls: its scenario ID if that is a valid studio ID,
// and otherwise an unused one.
func assignStudioNames(studios []scenario.Studio) []string {
	isUsed := map[string]bool{}
	for _, studio := range studios {
		isUsed[studio.ID] = true
	}
	names := make([]string, len(studios))
	for i, studio := range studios {
		names[i] = studio.ID
		if admin.ValidateStudioID(studio.ID) == nil {
			continue
		}
		for number := i + 1; isUsed[names[i]]; number++ {
			names[i] = fmt.Sprintf("studio-%02d", number)
		}
		isUsed[names[i]] = true
	}
	return names
}

// startProcess starts member behind its own proxy. arguments lacks --home and --proxy.
func (c *Consortium) startProcess(networkCtx context.Context, member *Member, logName string, arguments []string, variables ...string) error {
	proxyURL, err := c.network.StartProxy(networkCtx, member.Host)
	if err != nil {
		return err
	}
	command := slices.Concat([]string{c.config.Executable}, arguments, []string{"--home", member.Home, "--proxy", proxyURL})
	if member.process, err = c.newProcess(member.Target, logName, command, variables...); err != nil {
		return err
	}
	return member.process.Start()
}

// newProcess returns a process that is not running, and empties its log.
func (c *Consortium) newProcess(name, logName string, command []string, variables ...string) (*process.Process, error) {
	logPath := filepath.Join(c.config.LogDirectory, logName+".log")
	if err := os.MkdirAll(filepath.Dir(logPath), 0o755); err != nil {
		return nil, err
	}
	if err := os.WriteFile(logPath, nil, 0o644); err != nil {
		return nil, err
	}
	// The settings of the user's own installation must not reach a simulated process.
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "SKETCHMIX_") && !strings.HasPrefix(variable, "SKETCHMIX_LOG_")
	})
	return process.New(process.Config{
		Name: name, Executable: command[0], Arguments: command[1:], LogPath: logPath, OnUnexpectedExit: c.config.OnFailure,
		Environment: append(environment, variables...),
	}), nil
}
