package studio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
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

// Restriction is the result of RestrictSharing.
type Restriction struct {
	// Style is the name as the studio spells it.
	Style string
	// Sharing is the consent for all of the studio's styles.
	Sharing     *apiv1.Sharing
	IsConfirmed bool
	// IsStudioRemoved is set if the studio has left the consortium or was removed, so that nothing needs a confirmation.
	IsStudioRemoved bool
}

// RestrictSharing narrows a style's consent to what it has in common with stated. It needs no agent and no free disk space, so
// nothing that keeps the agent from running blocks a withdrawal.
func RestrictSharing(ctx context.Context, home, style string, stated *apiv1.Sharing, forbidsOfflineUse bool) (result Restriction, err error) {
	credentials, err := pki.OpenRoleCredentials(home, pki.RoleStudio)
	if err != nil {
		return result, err
	}
	dial, err := client.NewDialer(credentials.GetProfile().ProxyURL)
	if err := cmp.Or(err, store.CheckUnlocked(store.GetDirectory(home))); err != nil {
		return result, err
	}
	err = useDecisionLog(home, credentials, dial, func(log *decisions.Log, _ *client.Client) error {
		name, isKnown := log.GetPolicy().MatchStyleName(style)
		if !isKnown {
			return fmt.Errorf("this home shares no style named %q; check its spelling", style)
		}
		narrowed := apiv1.IntersectSharing(policy.ExtractStyle(log.GetPolicy().Sharing, name), stated)
		if err := log.SetSharing(ctx, decisions.SharingCommand{Author: account.OwnerName, Style: name, Sharing: narrowed}); err != nil {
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
		err := log.Synchronize(ctx)
		result.IsConfirmed, result.IsStudioRemoved = err == nil && log.GetPolicy().IsConfirmed(), rpc.FindDetail[*apiv1.LeaveResponse](err) != nil
		if !result.IsStudioRemoved && (errors.Is(err, client.ErrNotAuthorized) || errors.Is(err, client.ErrWrongAuthority)) {
			return fmt.Errorf("any restriction is saved in this home, but is not in force for the studio if another home acts for it: %w", err)
		}
		result.Style, result.Sharing = name, log.GetPolicy().Sharing // Another home may have narrowed it.
		return nil
	})
	return result, err
}
