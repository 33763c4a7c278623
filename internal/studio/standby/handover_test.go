package standby

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// distantCoordinator delays each read of the lease like a new connection with a round trip of 600 ms.
type distantCoordinator struct{ *machine }

func (c distantCoordinator) GetLease(ctx context.Context) (*apiv1.AgentLease, error) {
	if err := clock.Sleep(ctx, 4*600*time.Millisecond); err != nil {
		return nil, err
	}
	return c.machine.GetLease(ctx)
}

func TestCleanStopReleasesTheLeaseOfADistantCoordinator(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		desk.stop(true)
		laptop.stop(false)
		home := newHome(laptop.key, laptop.directoryID, laptop.file, distantCoordinator{laptop})
		home.config, home.writeFile = laptop.home.config, func(leaseFile) error { return nil }
		home.term = &term{Agent: Agent{Instances: laptop.instances}}
		require.NotZero(s.t, s.getLease().Instance)
		home.EndTerm(true)
		require.Zero(s.t, s.getLease().Instance)
		laptop.startProcess()
		desk.startProcess()
	})
}
