package studio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/mirror"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
	"github.com/sketchmix/sketchmix/internal/studio/witness"
)

// reportTimeout bounds one attempt to report to a new generation of the cluster.
const reportTimeout = 30 * time.Second

// maxPortRetryCount bounds the consecutive starts of a role that are repeated because a port that it has chosen was taken.
const maxPortRetryCount = 3

// roleRunner runs the roles of one home, one after another.
type roleRunner struct {
	config      Config
	credentials *pki.Credentials
	dial        client.DialFunc
	home        *standby.Home
	logger      *slog.Logger
}

// Run runs the home as the studio's agent or as its standby, as the lease decides, until ctx ends or a role fails. It passes each new
// agent to runAgent, which must call Agent.Run.
func Run(ctx context.Context, config Config, runAgent func(context.Context, *Agent) error) (err error) {
	r := &roleRunner{config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler))}
	if r.credentials, err = pki.OpenRoleCredentials(config.Home, pki.RoleStudio); err != nil {
		return err
	}
	r.config.roleTraffic = newRoleTraffic(config.Home)
	defer r.config.roleTraffic.pending.Close()
	if r.dial, err = client.NewCountingDialer(config.ProxyURL, &client.ByteCounts{PrepareWrite: r.config.roleTraffic.countWrite}); err != nil {
		return err
	}
	if err := r.credentials.SetAgentProxyURL(config.ProxyURL); err != nil { // A full disk must not hide the agent's own error.
		r.logger.Warn("cannot store the proxy for the commands that run without an agent", "error", err)
	}
	r.logger = r.logger.With("studio", r.credentials.GetIdentity().Name)
	r.home, err = standby.Open(standby.Config{
		Home: config.Home, Credentials: r.credentials, Dial: r.dial, Logger: r.logger,
		MarkComplete: func() error { return backup.MarkHomeComplete(config.Home) },
	})
	if err != nil {
		return err
	}
	defer r.home.Close()
	r.config.Standby = r.home
	r.config.gateway = newGateway(r.config, r.logger)
	defer r.config.gateway.Close()
	portRetryCount := 0
	for role := r.home.RefreshRole(ctx); err == nil && ctx.Err() == nil; role = r.home.GetRole() {
		r.config.WorkerListenAddress, r.config.LANListenAddress, err = r.home.ResolveListenAddresses(
			config.WorkerListenAddress, cmp.Or(r.config.gateway.GetLANListenAddress(), config.LANListenAddress))
		switch {
		case err != nil:
		case role == standby.RoleAgent:
			err = r.runAgent(ctx, runAgent)
		case r.isIsolated():
			err = r.runIsolatedAgent(ctx, runAgent)
		case role == standby.RoleStandby:
			err = r.runStandby(ctx)
		default:
			r.reportToNewGeneration(ctx)
		}
		// A port that the owner has not chosen was free a moment ago, but any connection of this machine can take it.
		isChoiceTaken := r.config.WorkerListenAddress != config.WorkerListenAddress && isListenError(err, r.config.WorkerListenAddress) ||
			r.config.LANListenAddress != config.LANListenAddress && isListenError(err, r.config.LANListenAddress)
		if isChoiceTaken && portRetryCount < maxPortRetryCount {
			r.logger.Warn("the home chooses its ports again", "error", err)
			portRetryCount, err = portRetryCount+1, nil
		} else {
			portRetryCount = 0
		}
	}
	return err
}

// isListenError reports whether err is the failure to listen at the port of address.
func isListenError(err error, address string) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	_, port, _ := net.SplitHostPort(address)
	return isNetworkError && failure.Op == "listen" && strings.HasSuffix(fmt.Sprint(failure.Addr), ":"+port)
}

// runAgent hands the lease over when ctx ends or the agent fails.
func (r *roleRunner) runAgent(ctx context.Context, run func(context.Context, *Agent) error) error {
	agent, err := New(r.config)
	if err != nil {
		return err
	}
	agentCtx, stopAgent := context.WithCancel(context.WithoutCancel(ctx))
	defer stopAgent()
	defer context.AfterFunc(ctx, func() {
		agent.localAPI.SaveCredits()
		r.home.PrepareHandover()
		stopAgent()
	})()
	err = run(agentCtx, agent)
	continues := errors.Is(err, standby.ErrRoleChanged) || errors.Is(err, mirror.ErrRestartRequired)
	if r.home.EndTerm(!continues); continues {
		r.logger.Info("the agent has stopped", "reason", err)
		return nil
	}
	return err
}

func (r *roleRunner) runStandby(ctx context.Context) error {
	follower, err := mirror.OpenFollower(mirror.FollowerConfig{
		Home: r.config.Home, Credentials: r.credentials, Logger: r.logger, SubtractTraffic: r.config.roleTraffic.pending.SubtractBytes,
	})
	if err != nil {
		return err
	}
	forwarder, err := r.config.gateway.BeginForwarding(r.config.LANListenAddress, follower.GetRecords())
	if err := cmp.Or(err, restrictStateDirectory(pki.GetStateDirectory(r.config.Home), os.Chmod)); err != nil {
		return errors.Join(err, follower.Close())
	}
	reserved, err := net.Listen("tcp", r.config.WorkerListenAddress)
	if err != nil {
		return errors.Join(errors.New("the standby needs a free --worker-listen address, at which it serves after a takeover"), err, follower.Close())
	}
	r.logger.Info("this home is the studio's standby", "agent", r.home.GetPeer().GetName())
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	var homeErr error
	background.Go(func() {
		defer cancel()
		homeErr = follower.WatchHome(ctx)
	})
	replicaLock := semaphore.NewWeighted(1)
	background.Go(func() { r.serveRestrictions(ctx, follower.GetRecords(), replicaLock) })
	background.Go(func() { refuseConnections(reserved) })
	background.Go(func() { enrollment.RunRenewalLoop(ctx, r.credentials, r.dial, r.logger) })
	background.Go(func() {
		witness.New(witness.Config{Credentials: r.credentials, Dial: r.dial, GetGeneration: r.formatPin, Logger: r.logger}).Run(ctx)
	})
	background.Go(func() {
		config := r.config
		_ = config.applyDefaults(r.credentials.GetProfile().DataDirectory) // It fails without a data directory, which a takeover reports.
		styles.FollowDirectory(ctx, styles.FollowerConfig{
			Home: r.config.Home, Studio: r.credentials.GetIdentity().Name, Records: follower.GetRecords(), Data: config.Data, Logger: r.logger,
			Identity: styles.HomeIdentity{Enrollment: r.credentials.GetEnrollmentFingerprint()}, MaxScanInterval: dataScanInterval,
		})
	})
	r.home.RunStandbyLoop(ctx, standby.Standby{
		Follow: func(ctx context.Context, holder *apiv1.StudioHome, followerID string) error {
			httpClient, baseURL, err := r.home.Connect(ctx, holder)
			if err != nil {
				return err
			}
			defer httpClient.CloseIdleConnections()
			if err := replicaLock.Acquire(ctx, 1); err != nil {
				return err
			}
			defer replicaLock.Release(1)
			ctx, cancel := context.WithCancel(ctx)
			var forwarding sync.WaitGroup
			defer forwarding.Wait()
			defer cancel()
			config := httpClient.Transport.(*http.Transport).TLSClientConfig.Clone() // The first request changes the original.
			forwarding.Go(func() { forwarder.ForwardRequests(ctx, config, baseURL) })
			return follower.Follow(ctx, httpClient, baseURL, followerID)
		},
		GetWriteCount: follower.GetWriteCount,
		MarkTakeover:  func() error { return mirror.MarkPromotion(r.config.Home) },
		ListAddresses: func() (workerAddresses, pageAddresses []string) {
			return standby.ListAddresses(r.config.WorkerListenAddress), r.config.gateway.ListLANAddresses()
		},
	})
	cancel()
	err = reserved.Close()
	background.Wait()
	return errors.Join(homeErr, err, follower.Close())
}

// formatPin returns a text that changes with the generation, which a standby learns from its handshakes.
func (r *roleRunner) formatPin() string {
	restoreSequence, epoch := r.credentials.GetPinnedEpoch()
	pinned, _, _ := r.credentials.GetPin() // The witness reads it again, and reports an error.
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
func (r *roleRunner) reportToNewGeneration(ctx context.Context) {
	attemptCtx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	hasCopy, err := r.hasDecisionLog()
	if hasCopy && err == nil {
		err = useDecisionLog(r.config.Home, r.credentials, r.dial, func(log *decisions.Log, _ *client.Client) error {
			log.BeginSession()
			return log.Synchronize(attemptCtx)
		})
	}
	if err == nil {
		err = r.home.Report(attemptCtx)
	}
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("cannot report to the restored or recovered coordinator", "error", err)
		_ = clock.Sleep(ctx, lifecycle.RetryInterval)
		r.home.RefreshRole(ctx)
	}
}

func (r *roleRunner) hasDecisionLog() (bool, error) {
	tables, err := migrate.OpenHome(r.config.Home, r.logger)
	if err != nil {
		return false, err
	}
	isImported, err := decisions.HasEnrollment(tables, r.credentials.GetEnrollmentFingerprint())
	return isImported, errors.Join(err, tables.Close())
}

// beginTerm precedes the agent's loops.
func (a *Agent) beginTerm() {
	a.config.Standby.BeginTerm(a.group.GetContext(), standby.Agent{
		Instances: a.instance.Numbers, WaitForReplica: a.mirror.WaitForReplica, HasToken: a.localAPI.HasToken,
		HasComparedDecisions: func() bool { return a.decisions.GetPolicy().WasSynchronized },
		MayBeFenced: func() bool {
			return !a.mixes.GetSessionStatus().IsConnected && (a.config.Standby.HasStandby() || a.mixes.IsFenced() || a.mixes.IsTentativelyFenced())
		},
		RotateKeys: func(removedKey []byte) error {
			hasRotated, err := a.keyring.RotateKey(removedKey)
			if hasRotated {
				a.catalog.RequestPublication()
			}
			return err
		},
		ListAddresses: func() (workerAddresses, pageAddresses []string) {
			return a.compute.ListWorkerPortAddresses(), a.gateway.ListLANAddresses()
		},
	})
	a.group.StartLoop(a.config.Standby.RunAgentLoop)
}
