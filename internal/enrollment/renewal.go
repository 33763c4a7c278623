package enrollment

import (
	"context"
	"log/slog"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// renewalCheckInterval is short because timers stand still while a laptop sleeps.
	renewalCheckInterval = 10 * time.Second
	renewalTimeout       = time.Minute
	// minRenewalInterval bounds the requests of a studio whose clock is so far ahead that a new certificate is due at once.
	minRenewalInterval = time.Hour
)

// RenewStudioCertificate replaces a studio's certificate, also one that has expired. It fails with a refusal if the
// studio's key is no longer the registered one.
func RenewStudioCertificate(ctx context.Context, credentials *pki.Credentials, dial client.DialFunc) error {
	config, err := credentials.GetRenewalTLS()
	if err != nil {
		return err
	}
	pool := nodepool.New(config, dial, credentials.GetAddresses)
	response, err := requestCertificate(ctx, pool, apiv1connect.IdentityServiceClient.RenewCertificate, &apiv1.RenewCertificateRequest{})
	if err != nil {
		return err
	}
	return credentials.InstallCertificate(response.GetChain())
}

// RunRenewalLoop renews a studio's certificate whenever two thirds of its lifetime have passed, until ctx ends.
// It checks at once, so a studio that was offline past the expiry recovers when its agent starts.
func RunRenewalLoop(ctx context.Context, credentials *pki.Credentials, dial client.DialFunc, logger *slog.Logger) {
	for ctx.Err() == nil {
		interval := renewalCheckInterval
		if time.Now().After(credentials.GetRenewalTime()) {
			attemptCtx, cancel := context.WithTimeout(ctx, renewalTimeout)
			err := RenewStudioCertificate(attemptCtx, credentials, dial)
			cancel()
			if err == nil {
				logger.Info("renewed the certificate", "expiry", credentials.GetExpiry())
			} else if ctx.Err() == nil {
				logger.Warn("cannot renew the certificate", "expiry", credentials.GetExpiry(), "error", err)
			}
			if err == nil || apiv1.FindRefusal(err) != nil {
				interval = minRenewalInterval
			}
		}
		_ = clock.Sleep(ctx, interval)
	}
}
