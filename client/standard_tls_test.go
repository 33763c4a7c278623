package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// This is the example of docs/protocol.md. Another module cannot import internal/pki.
func TestClientConnectsWithTheStandardLibrarysTLS(t *testing.T) {
	t.Parallel()
	studio := coordinatortest.StartCluster(t, 1).EnrollStudio("a")
	keyPair, err := tls.LoadX509KeyPair(studio.Home+"/identity/credentials.pem", studio.Home+"/identity/credentials.pem")
	require.NoError(t, err)
	authority, err := os.ReadFile(studio.Home + "/identity/authority.pem")
	require.NoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{keyPair}, RootCAs: x509.NewCertPool(), ServerName: apiv1.NodeServerName}
	require.True(t, config.RootCAs.AppendCertsFromPEM(authority))
	coordinator, err := client.New(client.Config{Addresses: studio.Config.Addresses, TLS: config})
	require.NoError(t, err)
	defer coordinator.Close()
	_, err = coordinator.GetSharing(t.Context())
	require.NoError(t, err)
}
