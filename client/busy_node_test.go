package client

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedHandshakeRaisesTheBackoffAndIsNotPermanent(t *testing.T) {
	clientSocket, nodeSocket := net.Pipe()
	refuseHello := func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, errors.New("busy") }
	go func() {
		_ = tls.Server(nodeSocket, &tls.Config{GetConfigForClient: refuseHello}).HandshakeContext(t.Context())
	}()
	err := ExplainHandshakeError(tls.Client(clientSocket, &tls.Config{ServerName: "node"}).HandshakeContext(t.Context()))
	require.NotErrorIs(t, err, ErrNotAuthorized)

	dialer := &supervisor{failures: map[string]error{"down": errors.New("connection refused")}}
	require.Equal(t, maxBackoff, dialer.raiseBackoff(maxBusyBackoff))
	dialer.failures["busy"] = err
	require.Equal(t, maxBusyBackoff, dialer.raiseBackoff(maxBusyBackoff))
}
