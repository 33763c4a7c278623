package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const interceptionAdvice = "something other than a coordinator node answered, such as a captive portal or a proxy that inspects TLS: " +
	"sign in to the network, or exempt the nodes from the inspection"

const (
	alertCertificateExpired = tls.AlertError(45)
	alertInternalError      = tls.AlertError(80)
)

var errNodeBusy = errors.New("the node has too many new connections, and is dialed again later")

// ExplainHandshakeError adds the cause and the remedy to the error of a TLS handshake with a node, and returns any other error
// unchanged. Only a node of another authority gives ErrWrongAuthority, because every other cause can end without a new join.
func ExplainHandshakeError(err error) error {
	if isAlert(err, alertInternalError) {
		return fmt.Errorf("%w: %w", errNodeBusy, err)
	}
	if isInterception(err) {
		return fmt.Errorf("%s: %w", interceptionAdvice, err)
	}
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired {
		return fmt.Errorf("%w: correct this machine's clock, or have the administrator run `sketchmix cluster renew`", err)
	}
	if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); isUnknown {
		return fmt.Errorf("%w: %w", ErrWrongAuthority, err)
	}
	return err
}

// isAlert compares texts, because crypto/tls does not export the type of a received alert.
func isAlert(err error, expected tls.AlertError) bool {
	received, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && received.Err.Error() == expected.Error()
}

func isInterception(err error) bool {
	if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext || errors.Is(err, http.ErrSchemeMismatch) {
		return true
	}
	failure, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	return isUnverified && len(failure.UnverifiedCertificates) > 0 &&
		!slices.Contains(failure.UnverifiedCertificates[0].DNSNames, apiv1.NodeServerName)
}

// explainAlert returns the error for a node's rejection of this client's certificate.
func explainAlert(alert *net.OpError) error {
	if isAlert(alert, alertCertificateExpired) {
		return fmt.Errorf("the studio's certificate is not valid at the node's time; the agent renews it once this machine's clock "+
			"and the node's are correct: %w", alert)
	}
	return fmt.Errorf("%w: %w", ErrNotAuthorized, alert)
}
