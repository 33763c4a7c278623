package sim_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/lab/sim/shaper"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
)

var isFullScale = flag.Bool("full-scale", false, "run the load tests, which take minutes, 8 cores and 10 GB of disk")

const (
	loadStudioCount = 40
	loadCohortSize  = 4
)

// loadCluster is three node processes, and studios whose clients run in the test's process.
type loadCluster struct {
	*consortium.Consortium
	t       *testing.T
	layout  *model.Layout
	studios []*loadStudio
}

type loadStudio struct {
	id   string
	host *shaper.Host
	// workstations share the studio's link. The first subscribes, and so downloads every version.
	workstations []*client.Client
}

// discardingHandler subscribes to events and ignores them.
type discardingHandler struct{}

func (discardingHandler) ListKnownMixes() []client.KnownMix { return nil }
func (discardingHandler) HandleEvent(client.Event)          {}
func (discardingHandler) HandleSynchronized([]uint64)       {}
func (discardingHandler) HandleDisconnect(error)            {}

// startLoadCluster skips the test without -full-scale. Its model has roundCount averaged rounds before the last phase.
func startLoadCluster(t *testing.T, deltaBytes int, roundCount uint32) *loadCluster {
	if !*isFullScale {
		t.Skip("needs -full-scale")
	}
	started, err := consortium.Start(t.Context(), consortium.Config{
		Scenario: &scenario.Scenario{CoordinatorNodes: 3}, Executable: executable, StateDirectory: t.TempDir(), LogDirectory: t.TempDir(),
		SyntheticDeltaBytes: deltaBytes, OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(started.Stop)
	registered, err := loadmodel.NewModel(deltaBytes)
	require.NoError(t, err)
	registered.Manifest.Name, registered.Manifest.Phases[0].RoundCount = "load", roundCount
	require.NoError(t, started.Admin.RegisterModel(t.Context(), registered))
	layout, err := model.NewLayout(registered)
	require.NoError(t, err)
	return &loadCluster{Consortium: started, t: t, layout: layout}
}

// connectStudios returns once every workstation has an open connection.
func (c *loadCluster) connectStudios(workstationCount int, link shaper.Link) {
	t, ctx, network := c.t, c.t.Context(), shaper.NewNetwork()
	t.Cleanup(network.WaitUntilStopped)
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	for i := range loadStudioCount {
		studio := &loadStudio{id: fmt.Sprintf("studio-%02d", i), host: shaper.NewHost(link)}
		credentials := c.enrollStudio(studio.id)
		if i == 0 {
			for _, address := range credentials.GetAddresses() {
				network.Destinations[address] = shaper.NewHost(shaper.Link{})
			}
		}
		proxyURL, err := network.StartProxy(ctx, studio.host)
		require.NoError(t, err)
		dial, err := client.NewDialer(proxyURL)
		require.NoError(t, err)
		for range workstationCount {
			workstation, err := client.New(
				client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS(), Dial: dial, Logger: logger})
			require.NoError(t, err)
			t.Cleanup(workstation.Close)
			studio.workstations = append(studio.workstations, workstation)
		}
		go func() { _ = studio.workstations[0].RunSession(ctx, discardingHandler{}) }()
		c.studios = append(c.studios, studio)
	}
	c.runConcurrently(loadStudioCount*workstationCount, func(ctx context.Context, i int) error {
		_, err := c.studios[i/workstationCount].workstations[i%workstationCount].ListMixes(ctx, 0)
		return err
	})
	require.Eventually(t, c.areStudiosOnline, time.Minute, consortium.RetryInterval)
}

func (c *loadCluster) areStudiosOnline() bool {
	overview, err := c.Admin.GetOverview(c.t.Context())
	for _, studio := range overview.GetStudios() {
		if !studio.GetIsOnline() {
			return false
		}
	}
	return err == nil
}

func (c *loadCluster) enrollStudio(id string) *pki.Credentials {
	invitation, err := c.Admin.Invite(c.t.Context(), id, time.Hour)
	require.NoError(c.t, err)
	home := filepath.Join(c.t.TempDir(), id)
	_, err = enrollment.Join(c.t.Context(),
		enrollment.JoinRequest{Token: invitation.Token, Home: home, Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	require.NoError(c.t, err)
	credentials, err := pki.OpenCredentials(home)
	require.NoError(c.t, err)
	return credentials
}

func (c *loadCluster) runConcurrently(count int, run func(ctx context.Context, i int) error) {
	group, ctx := errgroup.WithContext(c.t.Context())
	for i := range count {
		group.Go(func() error { return run(ctx, i) })
	}
	require.NoError(c.t, group.Wait())
}

// getCohort returns the studios of the mix at mixIndex. Consecutive mixes have disjoint cohorts.
func (c *loadCluster) getCohort(mixIndex int) []*loadStudio {
	return c.studios[mixIndex*loadCohortSize%loadStudioCount:][:loadCohortSize]
}

// createMixes returns the mix numbers by mix index.
func (c *loadCluster) createMixes(count int) []uint64 {
	numbers := make([]uint64, count)
	c.runConcurrently(count, func(ctx context.Context, mixIndex int) error {
		request := &apiv1.MixRequest{Id: fmt.Sprint(mixIndex), Model: c.layout.GetManifest().GetName()}
		for _, studio := range c.getCohort(mixIndex) {
			request.Cohort = append(request.Cohort, &apiv1.Share{Studio: studio.id, WeightPpm: 1})
		}
		created, err := c.getCohort(mixIndex)[0].workstations[0].CreateMix(ctx, request)
		numbers[mixIndex] = created.GetSpec().GetNumber()
		return err
	})
	return numbers
}

// newDelta returns a valid delta for an averaged round of a mix in which no round was refused.
func (c *loadCluster) newDelta(mix uint64, round uint32, variant int) (*apiv1.DeltaHeader, []byte) {
	header := &apiv1.DeltaHeader{Mix: mix, Round: round, BaseVersion: round - 1}
	return header, loadmodel.GenerateDelta(c.layout, 0, mix<<32+uint64(round)<<8+uint64(variant))
}

// listFullReceipts requires roundCount rounds, each committed with a delta of every member.
func (c *loadCluster) listFullReceipts(mix uint64, roundCount int) []*apiv1.Receipt {
	receipts, err := c.Admin.ListReceipts(c.t.Context(), mix)
	require.NoError(c.t, err)
	require.Len(c.t, receipts, roundCount)
	for _, receipt := range receipts {
		require.Equal(c.t, receipt.GetRound(), receipt.GetVersion())
		require.Len(c.t, receipt.GetContributions(), loadCohortSize)
	}
	return receipts
}

// requireBoundedMemory stops the clients and the nodes.
func (c *loadCluster) requireBoundedMemory() {
	for _, studio := range c.studios {
		for _, workstation := range studio.workstations {
			workstation.Close()
		}
	}
	c.Stop()
	for _, node := range c.Nodes {
		c.t.Logf("%s: peak RSS %d MiB", node.Name, node.GetUsage().PeakRSSBytes>>20)
		require.Positive(c.t, node.GetUsage().PeakRSSBytes)
		require.Less(c.t, node.GetUsage().PeakRSSBytes, int64(1<<30))
	}
}
