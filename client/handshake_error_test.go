package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestCaptivePortalIsNotAWrongAuthority(t *testing.T) {
	for _, start := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		portal := httptest.NewUnstartedServer(nil)
		portal.EnableHTTP2, portal.Config.ErrorLog = true, slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)
		start(portal)
		defer portal.Close()
		socket, err := dialDirect(t.Context(), portal.Listener.Addr().String())
		require.NoError(t, err)
		defer socket.Close()
		config := &tls.Config{ServerName: apiv1.NodeServerName, RootCAs: x509.NewCertPool()}
		err = new(connection).performHandshake(t.Context(), socket, config, 0)
		require.ErrorContains(t, err, "captive portal")
		require.NotErrorIs(t, err, ErrWrongAuthority)
	}
}

func TestOnlyANodeOfAnotherAuthorityNeedsANewJoin(t *testing.T) {
	explainFailure := func(cause error) error {
		node := &x509.Certificate{DNSNames: []string{apiv1.NodeServerName}}
		return ExplainHandshakeError(&tls.CertificateVerificationError{UnverifiedCertificates: []*x509.Certificate{node}, Err: cause})
	}
	require.ErrorIs(t, explainFailure(x509.UnknownAuthorityError{}), ErrWrongAuthority)
	expired := explainFailure(x509.CertificateInvalidError{Reason: x509.Expired})
	require.ErrorContains(t, expired, "this machine's clock")
	require.NotErrorIs(t, expired, ErrWrongAuthority)
	require.Equal(t, context.Canceled, ExplainHandshakeError(context.Canceled))
}
