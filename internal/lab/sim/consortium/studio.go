package consortium

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/lab/sim/shaper"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// Studio is a studio's agent.
type Studio struct {
	Member
	// HistoryPath is the file in which the agent records what it sends and receives. No fault changes it.
	HistoryPath string
	// Styles are the named styles that the scenario gives the studio.
	Styles []scenario.Style
	// Workers and trainers do not change after Start.
	Workers, trainers []*process.Process

	// index is the position in the scenario.
	index int
	// cacheDirectory is the entry of the training cache, if there is one.
	cacheDirectory string
	// clientsByAddress holds a client for the URL and the token of each start of the agent.
	clientsByAddress sync.Map

	statusMutex sync.Mutex // guards the fields below
	// statuses holds the latest status of each start of the agent. The last element is that of the current start.
	statuses []*apiv1.AgentStatus
}

func (c *Consortium) newStudio(studioIndex int, name string) *Studio {
	description := c.config.Scenario.Studios[studioIndex]
	home := filepath.Join(c.config.StateDirectory, "studios", name)
	studio := &Studio{index: studioIndex, HistoryPath: home + ".history.jsonl", statuses: []*apiv1.AgentStatus{nil}}
	studio.initializeMember(description.ID, name, home, shaper.Link{
		UplinkKbps: description.UplinkKbps, DownlinkKbps: description.DownlinkKbps,
		RoundTrip: clock.ConvertSeconds(description.RoundTripMs / 1000),
	})
	studio.agent = studio
	return studio
}

// enrollStudio enrolls the studio as its owner would.
func (c *Consortium) enrollStudio(ctx context.Context, studio *Studio) error {
	invitation, err := c.Admin.Invite(ctx, studio.Name, time.Hour)
	if err != nil {
		return fmt.Errorf("invite: %w", err)
	}
	request := enrollment.JoinRequest{Token: invitation.Token, Home: studio.Home, Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
	if _, err := enrollment.Join(ctx, request); err != nil {
		return fmt.Errorf("enroll: %w", err)
	}
	return os.WriteFile(studio.getSetupFile(), nil, 0o600)
}

// describeData returns the agent's --data or its --drawn-data. The other result is empty.
func (c *Consortium) describeData(studio *Studio) (dataDirectory, drawnData string) {
	if c.config.DataDirectory != "" {
		return filepath.Join(c.config.DataDirectory, studio.Target), ""
	}
	pairCount := c.config.Scenario.Studios[studio.index].Pairs
	drawnData = fmt.Sprintf("%d:%d:%d:%d", uint64(c.config.Scenario.Seed), studio.index, pairCount, c.config.DrawnImageSize)
	separator := ":"
	for _, style := range studio.Styles {
		drawnData, separator = drawnData+separator+style.Name, ","
	}
	return "", drawnData
}

func (c *Consortium) startAgent(networkCtx context.Context, studio *Studio) error {
	description := c.config.Scenario.Studios[studio.index]
	arguments := []string{
		"studio", "run", "--listen", "127.0.0.1:0", "--history", studio.HistoryPath,
		"--setup-file", studio.getSetupFile(), "--cold=" + strconv.FormatBool(c.config.IsCold),
		"--slots", strconv.Itoa(description.ComputeSlots), "--compute-slowdown", fmt.Sprint(description.ComputeSlowdown),
	}
	switch dataDirectory, drawnData := c.describeData(studio); {
	case c.config.SyntheticDeltaBytes > 0:
		arguments = append(arguments, "--synthetic")
	case dataDirectory != "":
		arguments = append(arguments, "--data", dataDirectory)
	default:
		arguments = append(arguments, "--drawn-data", drawnData)
	}
	// An agent polls that file, which takes 500 agents several cores.
	if slices.ContainsFunc(c.config.Scenario.Faults, func(fault scenario.Fault) bool { return fault.Action == scenario.ActionStall }) {
		arguments = append(arguments, "--stall-file", studio.getStallFile())
	}
	arguments = append(arguments, c.config.AgentArguments...)
	if c.config.Model != "" {
		arguments = append(arguments, "--models", c.config.Model)
	}
	if c.config.Executors.HasWorkers {
		arguments = append(arguments, "--shared-slots", "--worker-listen", process.FormatLoopbackAddress(c.workerPorts[studio.index]))
	}
	// One thread per slot, and one for the network and the local API.
	threadCount := min(description.ComputeSlots, runtime.NumCPU()) + 1
	return c.startProcess(networkCtx, &studio.Member, filepath.Join("studios", studio.Name), arguments, "GOMAXPROCS="+strconv.Itoa(threadCount))
}

// shareStyles shares, with all studios, each named style that a partner's mix uses.
func (s *Studio) shareStyles(ctx context.Context) error {
	agent, err := s.OpenAgent()
	if err != nil {
		return err
	}
	for _, style := range s.Styles {
		if !style.IsShared {
			continue
		}
		request := &apiv1.SetLocalSharingRequest{Style: style.Name, Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
		if _, err := agent.SetSharing(ctx, connect.NewRequest(request)); err != nil {
			return fmt.Errorf("share style %s: %w", style.Name, err)
		}
	}
	return nil
}

// OpenAgent returns a client of the agent's current start, or an error while the agent is down.
func (s *Studio) OpenAgent() (apiv1connect.AgentServiceClient, error) {
	url, token, err := agentclient.ReadAddress(s.Home)
	if err != nil {
		return nil, err
	}
	// Each client keeps its idle connections, so a new one for each call would exhaust the file descriptors.
	client, _ := s.clientsByAddress.LoadOrStore([2]string{url, token}, agentclient.New(url, token))
	return client.(apiv1connect.AgentServiceClient), nil
}

// RefreshStatus reads the agent's status and keeps it for ListStatuses.
func (s *Studio) RefreshStatus(ctx context.Context) (*apiv1.AgentStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	agent, err := s.OpenAgent()
	if err != nil {
		return nil, err
	}
	response, err := agent.GetStatus(ctx, connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
	if err != nil {
		return nil, err
	}
	s.statuses[len(s.statuses)-1] = response.Msg
	return response.Msg, nil
}

// ListStatuses returns the last status that was read from each start of the agent, or nil for a start without one.
func (s *Studio) ListStatuses() []*apiv1.AgentStatus {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	return append([]*apiv1.AgentStatus(nil), s.statuses...)
}

// recordExit removes the address of the killed agent, whose port the kernel may now assign to another process.
func (s *Studio) recordExit() error {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	s.statuses = append(s.statuses, nil)
	return os.RemoveAll(agentclient.GetAddressPath(s.Home))
}

func (s *Studio) getStallFile() string { return filepath.Join(s.Home, "stalled") }

// setStalled also applies to an agent that starts later.
func (s *Studio) setStalled(_ context.Context, isStalled bool) error {
	if isStalled {
		return os.WriteFile(s.getStallFile(), nil, 0o600)
	}
	return os.RemoveAll(s.getStallFile())
}
