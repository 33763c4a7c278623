package studio

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// serveWorkerPort returns the addresses at which a stopped home presents its LAN key.
func (h *testHome) serveWorkerPort() []string {
	listener, err := workerport.Listen(h.config.Home, "127.0.0.1:0")
	require.NoError(h.t, err)
	registry, err := workerport.OpenRegistry(records.NewInMemory(), nil)
	require.NoError(h.t, err)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = listener.Serve(h.t.Context(), registry, http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	}()
	h.t.Cleanup(func() { <-done })
	return listener.ListAddresses()
}

func TestClientsFromAfterARemovalRefuseTheRemovedHome(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studios[0].config.LANListenAddress = "127.0.0.1:0"
	laptop, desk := startHomes(studios[0])
	addWorker := func(name string) pki.WorkerToken {
		token, err := pki.ParseWorkerToken(callAgent(laptop.testStudio, laptop.api.AddWorker, &apiv1.WorkerSelector{Name: name}).GetToken())
		require.NoError(t, err)
		return token
	}
	dialWithToken := func(token pki.WorkerToken, addresses []string) error {
		config, err := token.GetClientTLS()
		require.NoError(t, err)
		connection, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", addresses[0])
		if err != nil {
			return err
		}
		return connection.Close()
	}
	earlierToken := addWorker("earlier")
	laptop.removeStandby(desk)
	removedAddresses := desk.serveWorkerPort()
	require.NoError(t, dialWithToken(earlierToken, earlierToken.GetAddresses()))

	removedIdentity, err := pki.OpenLANIdentity(desk.config.Home)
	require.NoError(t, err)
	readPageFingerprint := func() string {
		status := callAgent(laptop.testStudio, laptop.api.GetStatus, &apiv1.GetAgentStatusRequest{})
		dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}
		connection, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(status.GetPageUrls()[0], "https://"))
		require.NoError(t, err)
		defer connection.Close()
		leaf := connection.(*tls.Conn).ConnectionState().PeerCertificates[0]
		assert.NotEqual(t, removedIdentity.HashPublicKey(), pki.HashPublicKey(leaf.RawSubjectPublicKeyInfo))
		require.Equal(t, fmt.Sprintf("% X", sha256.Sum256(leaf.Raw)), status.GetPageCertificateFingerprint())
		return status.GetPageCertificateFingerprint()
	}
	fingerprint := readPageFingerprint()
	laptop.stopAgent()
	laptop.startRoles()
	laptop.waitUntilReady()
	require.Equal(t, fingerprint, readPageFingerprint(), "a restart keeps the certificate")

	standbyText := laptop.addStandby()
	standbyToken, err := pki.ParseStandbyToken(standbyText)
	require.NoError(t, err)
	for name, token := range map[string]pki.WorkerToken{"worker": addWorker("later"), "standby": standbyToken.WorkerToken} {
		require.NoError(t, dialWithToken(token, token.GetAddresses()), name)
		assert.ErrorContains(t, dialWithToken(token, removedAddresses), "not the agent", name)
	}

	successor, err := laptop.joinStandby(standbyText)
	require.NoError(t, err)
	home, summary := successor.inspectLease()
	holder := summary.Lease.GetHolder().CloneVT()
	holder.WorkerAddresses = removedAddresses
	_, _, err = home.Connect(t.Context(), holder)
	assert.ErrorContains(t, err, "not this studio's agent")
	successor.startRoles()
	laptop.waitForStandby()
}
