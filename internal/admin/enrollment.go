package admin

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// renewalCheckInterval is short because timers stand still while a laptop sleeps.
	renewalCheckInterval = 10 * time.Second
	renewalTimeout       = time.Minute
	// minRenewalInterval bounds the requests of a studio whose clock is so far ahead that a new certificate is due at once.
	minRenewalInterval = time.Hour
)

// JoinRequest holds the parameters of Join.
type JoinRequest struct {
	Token, Home string
	// Sharing is the owner's consent. It has no default.
	Sharing *apiv1.Sharing
	// DataDirectory holds the studio's photos and sketches. If it is empty, the home's earlier value is kept.
	DataDirectory string
	// Dial is nil for a direct connection.
	Dial client.DialFunc
}

// Join redeems an invitation and stores the studio's identity in its home. The private key is generated there and
// is never sent. Join can be repeated with the same token and home after any interruption, and after success.
func Join(ctx context.Context, request JoinRequest) (*pki.Credentials, error) {
	if request.Sharing == nil {
		return nil, errors.New("sharing has no default: state with whom the studio shares its style")
	}
	token, err := pki.ParseToken(request.Token)
	if err != nil {
		return nil, err
	}
	dataDirectory, err := resolveDataDirectory(request)
	if err != nil {
		return nil, err
	}
	key, err := token.PrepareKey(request.Home)
	if err != nil {
		return nil, err
	}
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, err
	}
	config, err := token.GetClientTLS()
	if err != nil {
		return nil, err
	}
	pool := &nodePool{httpClient: newHTTPClient(config, request.Dial), getAddresses: func() []string { return token.Addresses }}
	response, err := requestCertificate(ctx, pool, apiv1connect.IdentityServiceClient.Enroll, &apiv1.EnrollRequest{PublicKey: publicKey, Sharing: request.Sharing})
	if err != nil {
		return nil, err
	}
	credentials, err := pki.NewCredentials(response.GetChain(), key)
	if err != nil {
		return nil, err
	}
	return credentials, credentials.Save(request.Home, pki.Profile{Addresses: response.GetNodeAddresses(), DataDirectory: dataDirectory, Sharing: response.GetSharing()})
}

func resolveDataDirectory(request JoinRequest) (string, error) {
	if request.DataDirectory == "" {
		if existing, err := pki.OpenCredentials(request.Home); err == nil {
			return existing.GetProfile().DataDirectory, nil
		}
		return "", nil
	}
	if info, err := os.Stat(request.DataDirectory); err != nil || !info.IsDir() {
		return "", fmt.Errorf("data directory %q is not a readable directory: pass the directory that holds photos/ and sketches/", request.DataDirectory)
	}
	return filepath.Abs(request.DataDirectory)
}

// RenewStudioCertificate replaces a studio's certificate, also one that has expired. It fails with a refusal if the
// studio's key is no longer the registered one.
func RenewStudioCertificate(ctx context.Context, credentials *pki.Credentials, dial client.DialFunc) error {
	config, err := credentials.GetRenewalTLS()
	if err != nil {
		return err
	}
	pool := &nodePool{httpClient: newHTTPClient(config, dial), getAddresses: credentials.GetAddresses}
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

func requestCertificate[Request any](ctx context.Context, pool *nodePool, method unaryMethod[apiv1connect.IdentityServiceClient, Request, apiv1.CertificateResponse], request *Request) (*apiv1.CertificateResponse, error) {
	defer pool.httpClient.CloseIdleConnections()
	return callUnary(ctx, pool, apiv1connect.NewIdentityServiceClient, method, request)
}
