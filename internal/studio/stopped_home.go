package studio

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/localapi"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/pendingtraffic"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// replicaLockTimeout covers a connection to a silent agent, and another command's wait for the coordinator.
const replicaLockTimeout = 15 * time.Second

// useDecisionLog opens the log of a home in which no process runs.
func useDecisionLog(home string, credentials *pki.Credentials, dial client.DialFunc, use func(*decisions.Log, *client.Client) error) error {
	return useRecords(home, func(tables *records.Store) error { return useOpenDecisionLog(home, tables, credentials, dial, use) })
}

func useRecords(home string, use func(*records.Store) error) (err error) {
	tables, err := migrate.OpenHome(home, slog.Default())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tables.Close()) }()
	return use(tables)
}

// useOpenDecisionLog is useDecisionLog for open tables. With a standby it commits no revocation of a token or a worker: the agent would
// end all that it cannot tell from the revoked one, although the next merge brings it the record.
func useOpenDecisionLog(
	home string, tables *records.Store, credentials *pki.Credentials, dial client.DialFunc, use func(*decisions.Log, *client.Client) error,
) error {
	cluster, err := client.New(client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS(), Dial: dial})
	if err != nil {
		return err
	}
	defer cluster.Close()
	config := decisions.Config{Store: tables, Logger: slog.Default(), DefersRevocations: standby.IsRegistered(home, credentials)}
	log, err := decisions.OpenEnrolled(config, credentials, cluster, styles.NewRevisionChecker(tables))
	if err != nil {
		return err
	}
	return use(log, cluster)
}

func useHome(path string, tables *records.Store, credentials *pki.Credentials, dial client.DialFunc, use func(localapi.Home) error) error {
	return useOpenDecisionLog(path, tables, credentials, dial, func(log *decisions.Log, cluster *client.Client) error {
		return use(localapi.Home{
			Log: log, Path: path, Records: tables, Client: cluster, HasStandby: standby.IsRegistered(path, credentials),
			EnrollmentFingerprint: credentials.GetEnrollmentFingerprint(), DataDirectory: credentials.GetProfile().DataDirectory,
		})
	})
}

// OpenHomeService returns a client that stores restrictions in a home without an agent: in this process, or through the home's standby.
// It needs no free disk space, so nothing that keeps the agent from running blocks a withdrawal.
func OpenHomeService(home string) (apiv1connect.AgentServiceClient, error) {
	credentials, err := pki.OpenRoleCredentials(home, pki.RoleStudio)
	if err != nil {
		return nil, err
	}
	if store.CheckUnlocked(store.GetDirectory(home)) != nil {
		url, token, err := agentclient.ReadAddress(home)
		return agentclient.NewForStandby(url, token), err
	}
	return localapi.NewHomeClient(func(_ context.Context, use func(localapi.Home) error) error {
		traffic := pendingtraffic.NewCounter(home)
		defer traffic.Close()
		dial, err := traffic.NewDialer(credentials.GetProfile().GetAgentProxyURL())
		if err != nil {
			return err
		}
		return useRecords(home, func(tables *records.Store) error { return useHome(home, tables, credentials, dial, use) })
	}), nil
}

// serveRestrictions stores the owner's restrictions in a standby's replica until ctx ends, and returns once none is in progress. Each
// holds replicaLock, which a connection to the agent holds too: the agent merges the replica's records only when it connects.
func (r *roleRunner) serveRestrictions(ctx context.Context, tables *records.Store, replicaLock *semaphore.Weighted) {
	r.config.gateway.SetHomeOpener(func(callCtx context.Context, use func(localapi.Home) error) error {
		lockCtx, cancel := context.WithTimeout(callCtx, replicaLockTimeout)
		defer cancel()
		if replicaLock.Acquire(lockCtx, 1) != nil {
			return localapi.ErrAgentPresent
		}
		defer replicaLock.Release(1)
		if ctx.Err() != nil {
			return localapi.ErrAgentPresent
		}
		return useHome(r.config.Home, tables, r.credentials, r.dial, use)
	})
	<-ctx.Done()
	r.config.gateway.SetHomeOpener(nil)
	if replicaLock.Acquire(context.WithoutCancel(ctx), 1) == nil {
		replicaLock.Release(1)
	}
}
