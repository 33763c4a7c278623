package enrollment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// requestCertificate asks one node after another until it has a certificate that is valid now, so that one node's wrong
// clock rejects no studio. If all certificates have expired, this machine's clock is ahead, and it returns the last one.
func requestCertificate[Request any](
	ctx context.Context, pool *nodepool.Pool,
	method nodepool.UnaryMethod[apiv1connect.IdentityServiceClient, Request, apiv1.CertificateResponse], request *Request,
) (*apiv1.CertificateResponse, error) {
	defer pool.Close()
	var accepted *apiv1.CertificateResponse
	err := pool.CallAnyNode(ctx, func(url string) error {
		response, err := method(apiv1connect.NewIdentityServiceClient(pool.HTTPClient, url), ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		if len(response.Msg.GetChain()) == 0 {
			return errors.New("the response has an empty certificate chain")
		}
		certificate, err := x509.ParseCertificate(response.Msg.GetChain()[0])
		if err != nil {
			return err
		}
		if err = pki.CheckValidityStart(certificate); err == nil {
			if accepted = response.Msg; time.Now().Before(certificate.NotAfter) {
				return nil
			}
			err = x509.CertificateInvalidError{Cert: certificate, Reason: x509.Expired}
		}
		return &tls.CertificateVerificationError{Err: err}
	})
	if accepted == nil {
		return nil, err
	}
	return accepted, nil
}
