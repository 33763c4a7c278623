package enrollment

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// renewalCheckInterval is short because timers stand still while a laptop sleeps.
	renewalCheckInterval = 10 * time.Second
	renewalTimeout       = time.Minute
	// minRenewalInterval bounds the requests of a studio whose clock is so far ahead that a new certificate is due at once.
	minRenewalInterval = time.Hour
	// revocationPollInterval bounds how long a studio stays connected to a stolen node. A poll costs one handshake per node.
	revocationPollInterval = 15 * time.Minute
)

// RenewStudioCertificate replaces a studio's certificate, also one that has expired. It fails with a refusal if the
// studio's key is no longer the registered one.
func RenewStudioCertificate(ctx context.Context, credentials *pki.Credentials, dial client.DialFunc) error {
	response, err := RequestCertificate(ctx, credentials, dial, credentials.GetAddresses)
	if err != nil {
		return err
	}
	return credentials.InstallCertificate(response.GetChain())
}

// RequestCertificate returns a new certificate for the key of credentials, which must be registered.
func RequestCertificate(
	ctx context.Context, credentials *pki.Credentials, dial client.DialFunc, getAddresses func() []string,
) (*apiv1.CertificateResponse, error) {
	config, err := credentials.GetRenewalTLS()
	if err != nil {
		return nil, err
	}
	return requestCertificate(ctx, nodepool.New(config, dial, getAddresses), apiv1connect.IdentityServiceClient.RenewCertificate,
		&apiv1.RenewCertificateRequest{})
}

// RunRenewalLoop renews a studio's certificate whenever two thirds of its lifetime have passed, and keeps its revocation
// list current, until ctx ends. It checks at once, so a studio that was offline past the expiry recovers when its agent starts.
func RunRenewalLoop(ctx context.Context, credentials *pki.Credentials, dial client.DialFunc, logger *slog.Logger) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { pollRevocationLists(ctx, credentials, nodepool.SelectDialer(dial)) })
	var lastAnswerTime time.Time // without a monotonic reading, so that a corrected clock ends the interval
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, renewalCheckInterval) {
		if time.Now().Before(credentials.GetRenewalTime()) || time.Since(lastAnswerTime).Abs() < minRenewalInterval {
			continue
		}
		attemptCtx, cancel := context.WithTimeout(ctx, renewalTimeout)
		err := RenewStudioCertificate(attemptCtx, credentials, dial)
		cancel()
		if err == nil {
			logger.Info("renewed the certificate", "expiry", credentials.GetExpiry())
		} else if ctx.Err() == nil {
			logger.Warn("cannot renew the certificate", "expiry", credentials.GetExpiry(), "error", err)
		}
		if err == nil || apiv1.FindRefusal(err) != nil {
			lastAnswerTime = time.Now().Round(0)
		}
	}
}

// pollRevocationLists asks all nodes, because a stolen node would not announce its own revocation to its clients.
func pollRevocationLists(ctx context.Context, credentials *pki.Credentials, dial client.DialFunc) {
	for clock.SleepAcrossSuspension(ctx, revocationPollInterval) == nil {
		for _, address := range credentials.GetAddresses() {
			_ = credentials.ExchangeRevocationList(ctx, dial, address) // The session reports unreachable nodes.
		}
	}
}

// NewSessionDialer returns dial for long-lived connections, which must end when a node is revoked.
func NewSessionDialer(credentials *pki.Credentials, dial client.DialFunc) client.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := nodepool.SelectDialer(dial)(ctx, address)
		if err != nil {
			return nil, err
		}
		return credentials.CloseOnNodeRevocation(socket), nil
	}
}
