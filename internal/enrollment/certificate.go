package enrollment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// requestCertificate asks one node after another until it has a certificate that is valid now, so that one node's wrong
// clock rejects no studio. If all certificates have expired, this machine's clock is ahead, and it returns the last one.
func requestCertificate[Request any](
	ctx context.Context, pool *nodepool.Pool,
	method nodepool.UnaryMethod[apiv1connect.IdentityServiceClient, Request, apiv1.CertificateResponse], request *Request,
) (*apiv1.CertificateResponse, error) {
	defer pool.Close()
	var expired atomic.Pointer[apiv1.CertificateResponse]
	attempt := func(ctx context.Context, url string) (*apiv1.CertificateResponse, error) {
		response, err := method(apiv1connect.NewIdentityServiceClient(pool.HTTPClient, url), ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		if len(response.Msg.GetChain()) == 0 {
			return nil, errors.New("the response has an empty certificate chain")
		}
		certificate, err := x509.ParseCertificate(response.Msg.GetChain()[0])
		if err != nil {
			return nil, err
		}
		if err = pki.CheckValidityStart(certificate); err == nil {
			if time.Now().Before(certificate.NotAfter) {
				return response.Msg, nil
			}
			expired.Store(response.Msg)
			err = x509.CertificateInvalidError{Cert: certificate, Reason: x509.Expired}
		}
		return nil, &tls.CertificateVerificationError{Err: err}
	}
	accepted, err := nodepool.CallAnyNode(ctx, pool, 0, attempt)
	if err != nil && expired.Load() != nil {
		return expired.Load(), nil
	}
	return accepted, err
}
