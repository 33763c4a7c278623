package studio

// This file runs a restored copy of a home whose studio has a standby. The lease lets it act only after a promotion, and following the
// agent would delete what it was restored for. So it serves its own data, and has no contact with the other homes.
// A detached standby runs in the same way.

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
)

// isolatedPollInterval bounds how late a copy notices its promotion.
const isolatedPollInterval = time.Second

var errIsolated = errors.New("this home is a restored copy or a former standby, and serves only its own data; if the studio's " +
	"homes are lost, run `sketchmix studio standby promote` here, or `sketchmix studio join` if its key has ended")

func refuseIsolatedDial(context.Context, string) (net.Conn, error) { return nil, errIsolated }

func (r *roleRunner) isIsolated() bool {
	return r.home.GetRole() == standby.RoleStandby &&
		(r.home.IsDetached() || !r.home.HasBeenComplete() && backup.HasOnlyRestoredState(r.config.Home))
}

// runIsolatedAgent returns once ctx has ended or the home has another role.
func (r *roleRunner) runIsolatedAgent(ctx context.Context, run func(context.Context, *Agent) error) error {
	r.logger.Warn(errIsolated.Error())
	config := r.config
	config.Standby, config.WorkerListenAddress, config.LANListenAddress, config.isIsolated = nil, "", "", true
	agent, err := New(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	poller.Go(func() {
		defer cancel()
		for r.isIsolated() && clock.Sleep(ctx, isolatedPollInterval) == nil {
			r.home.RefreshRole(ctx)
		}
	})
	if err := run(ctx, agent); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
