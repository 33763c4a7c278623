package pki

import (
	"crypto/x509"
	"net/url"
	"strconv"
)

// originScheme is the scheme of the URI in which a studio's certificate holds the origin of its consortium. The origin is a time that
// all restores of a consortium keep, so it identifies the consortium also after its authority has been replaced.
const originScheme = "sketchmix-origin-1"

func addOrigin(template *x509.Certificate, originUnixMs int64) {
	if originUnixMs != 0 {
		template.URIs = append(template.URIs, &url.URL{Scheme: originScheme, Opaque: strconv.FormatInt(originUnixMs, 10)})
	}
}

// GetOriginUnixMs returns the origin in a studio's certificate, or 0 if it has none, as those of earlier releases.
func (c *Credentials) GetOriginUnixMs() (originUnixMs int64) {
	for _, uri := range c.loadKeyPair().Leaf.URIs {
		if uri.Scheme == originScheme {
			originUnixMs, _ = strconv.ParseInt(uri.Opaque, 10, 64)
		}
	}
	return originUnixMs
}
