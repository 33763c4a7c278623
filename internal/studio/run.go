package studio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/mirror"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/witness"
)

// reportTimeout bounds one attempt to report to a new generation of the cluster.
const reportTimeout = 30 * time.Second

// process runs the roles of one home, one after another.
type process struct {
	config      Config
	credentials *pki.Credentials
	dial        client.DialFunc
	home        *standby.Home
	logger      *slog.Logger
}

// Run runs the home as the studio's agent or as its standby, as the lease decides, until ctx ends or a role fails. It passes each new
// agent to runAgent, which must call Agent.Run.
func Run(ctx context.Context, config Config, runAgent func(context.Context, *Agent) error) (err error) {
	p := &process{config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	if p.credentials, err = pki.OpenRoleCredentials(config.Home, pki.RoleStudio); err != nil {
		return err
	}
	if p.dial, err = client.NewDialer(config.ProxyURL); err != nil {
		return err
	}
	p.logger = p.logger.With("studio", p.credentials.GetIdentity().Name)
	if p.home, err = standby.Open(standby.Config{Home: config.Home, Credentials: p.credentials, Dial: p.dial, Logger: p.logger}); err != nil {
		return err
	}
	defer p.home.Close()
	p.config.Standby = p.home
	for role := p.home.RefreshRole(ctx); err == nil && ctx.Err() == nil; role = p.home.GetRole() {
		p.config.WorkerListenAddress, p.config.LANListenAddress, err = p.home.ResolveListenAddresses(ctx,
			config.WorkerListenAddress, config.LANListenAddress)
		switch {
		case err != nil:
		case role == standby.RoleAgent:
			err = p.runAgent(ctx, runAgent)
		case role == standby.RoleStandby:
			err = p.runStandby(ctx)
		default:
			p.reportToNewGeneration(ctx)
		}
	}
	return err
}

// runAgent hands the lease over when ctx ends or the agent fails.
func (p *process) runAgent(ctx context.Context, run func(context.Context, *Agent) error) error {
	agent, err := New(p.config)
	if err != nil {
		return err
	}
	agentCtx, stopAgent := context.WithCancel(context.WithoutCancel(ctx))
	defer stopAgent()
	defer context.AfterFunc(ctx, func() {
		p.home.PrepareHandover()
		stopAgent()
	})()
	err = run(agentCtx, agent)
	continues := errors.Is(err, standby.ErrRoleChanged) || errors.Is(err, mirror.ErrRestartRequired)
	if p.home.EndTerm(!continues); continues {
		p.logger.Info("the agent has stopped", "reason", err)
		return nil
	}
	return err
}

func (p *process) runStandby(ctx context.Context) error {
	follower, err := mirror.OpenFollower(mirror.FollowerConfig{Home: p.config.Home, Credentials: p.credentials, Logger: p.logger})
	if err != nil {
		return err
	}
	if err := restrictStateDirectory(pki.GetStateDirectory(p.config.Home), os.Chmod); err != nil {
		return errors.Join(err, follower.Close())
	}
	reserved, err := net.Listen("tcp", p.config.WorkerListenAddress)
	if err != nil {
		return errors.Join(errors.New("the standby needs a free --worker-listen address, at which it serves after a takeover"), err, follower.Close())
	}
	p.logger.Info("this home is the studio's standby", "agent", p.home.GetPeer().GetName())
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { refuseConnections(reserved) })
	background.Go(func() { enrollment.RunRenewalLoop(ctx, p.credentials, p.dial, p.logger) })
	background.Go(func() {
		witness.New(witness.Config{Credentials: p.credentials, Dial: p.dial, GetGeneration: p.formatPin, Logger: p.logger}).Run(ctx)
	})
	p.home.RunStandbyLoop(ctx, standby.Standby{
		Follow: func(ctx context.Context, holder *apiv1.StudioHome, followerID string) error {
			httpClient, baseURL, err := p.home.Connect(ctx, holder)
			if err != nil {
				return err
			}
			defer httpClient.CloseIdleConnections()
			return follower.Follow(ctx, httpClient, baseURL, followerID)
		},
		ListAddresses: func() (workerAddresses, pageAddresses []string) {
			return standby.ListAddresses(p.config.WorkerListenAddress), standby.ListAddresses(p.config.LANListenAddress)
		},
	})
	cancel()
	err = reserved.Close()
	background.Wait()
	return errors.Join(err, follower.Close())
}

// formatPin returns a text that changes with the generation, which a standby learns from its handshakes.
func (p *process) formatPin() string {
	restoreSequence, epoch := p.credentials.GetPinnedEpoch()
	pinned, _, _ := p.credentials.GetPin() // The witness reads it again, and reports an error.
	return fmt.Sprint(restoreSequence, epoch, pinned.GetPromotionCount())
}

// refuseConnections keeps a port from other programs until listener is closed. Workers then try the agent's other addresses.
func refuseConnections(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		_ = connection.Close()
	}
}

// reportToNewGeneration makes one attempt. The restrictions come first, because the coordinator may have lost some that only this home has.
func (p *process) reportToNewGeneration(ctx context.Context) {
	attemptCtx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var err error
	if p.home.HasCopy() {
		err = useDecisionLog(p.config.Home, p.credentials, p.dial, func(log *decisions.Log, _ *client.Client) error {
			log.BeginSession()
			return log.Synchronize(attemptCtx)
		})
	}
	if err == nil {
		err = p.home.Report(attemptCtx)
	}
	if err != nil && ctx.Err() == nil {
		p.logger.Warn("cannot report to the restored or recovered coordinator", "error", err)
		_ = clock.Sleep(ctx, lifecycle.RetryInterval)
		p.home.RefreshRole(ctx)
	}
}

// beginTerm precedes the agent's loops.
func (a *Agent) beginTerm() {
	a.config.Standby.BeginTerm(a.group.GetContext(), standby.Agent{
		Instances: a.instance.Numbers, WaitForReplica: a.mirror.WaitForReplica, ReportEvent: a.detector.ReportEvent,
		IsFenced: func() bool {
			return !a.mixes.GetSessionStatus().IsConnected && (a.mixes.IsFenced() || a.mixes.IsTentativelyFenced())
		},
		ListAddresses: func() (workerAddresses, pageAddresses []string) {
			return a.compute.ListWorkerPortAddresses(), a.localAPI.ListLANAddresses()
		},
	})
	a.group.StartLoop(a.config.Standby.RunAgentLoop)
}
