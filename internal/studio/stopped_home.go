package studio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// useDecisionLog opens the log of a home in which no agent runs. With a standby it commits no revocation of a token or a worker: the
// agent would end all that it cannot tell from the revoked one, although the next merge brings it the record.
func useDecisionLog(home string, credentials *pki.Credentials, dial client.DialFunc, use func(*decisions.Log, *client.Client) error) (err error) {
	tables, err := migrate.OpenHome(home, slog.Default())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tables.Close()) }()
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

// RestrictSharing narrows a style's consent to what it has in common with stated, and returns the result. It needs no agent and
// no free disk space, so nothing that keeps the agent from running blocks a withdrawal.
func RestrictSharing(
	ctx context.Context, home, style string, stated *apiv1.Sharing, forbidsOfflineUse bool,
) (result *apiv1.Sharing, isConfirmed bool, err error) {
	credentials, err := pki.OpenRoleCredentials(home, pki.RoleStudio)
	if err != nil {
		return nil, false, err
	}
	dial, err := client.NewDialer(credentials.GetProfile().ProxyURL)
	if err := cmp.Or(err, store.CheckUnlocked(store.GetDirectory(home))); err != nil {
		return nil, false, err
	}
	err = useDecisionLog(home, credentials, dial, func(log *decisions.Log, _ *client.Client) error {
		current := log.GetPolicy().Sharing
		name, isKnown := apiv1.MatchName(policy.ListStyleNames(current), style)
		if style != "" && !isKnown {
			return fmt.Errorf("this home shares no style named %q; check its spelling", style)
		}
		result = apiv1.IntersectSharing(policy.ExtractStyle(current, name), stated)
		if err := log.SetSharing(ctx, decisions.SharingCommand{Author: account.OwnerName, Style: name, Sharing: result}); err != nil {
			return err
		}
		if forbidsOfflineUse {
			if err := log.SetOfflineUse(ctx, account.OwnerName, &name, false); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, decisions.ConfirmationTimeout)
		defer cancel()
		log.BeginSession()
		isConfirmed = log.Synchronize(ctx) == nil && log.GetPolicy().IsConfirmed()
		result = policy.ExtractStyle(log.GetPolicy().Sharing, name) // Another home may have narrowed it.
		return nil
	})
	return result, isConfirmed, err
}
