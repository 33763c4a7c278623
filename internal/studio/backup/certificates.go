package backup

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

// checkCertificateFile returns an error unless the signatures of the chain in path are valid and, if hasKey is set, it certifies the
// key in path. The signatures serve as checksums.
func checkCertificateFile(path string, hasKey bool) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err = verifySignatures(encoded); err == nil && hasKey {
		_, err = tls.X509KeyPair(encoded, encoded)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// verifySignatures requires that each certificate in encoded is signed by the next, and the last by itself.
func verifySignatures(encoded []byte) error {
	var concatenated bytes.Buffer
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			concatenated.Write(block.Bytes)
		}
	}
	chain, err := x509.ParseCertificates(concatenated.Bytes())
	if err == nil && len(chain) == 0 {
		return errors.New("the file has no certificate")
	}
	for index, certificate := range chain {
		issuer := chain[min(index+1, len(chain)-1)]
		if err := issuer.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature); err != nil {
			return err
		}
	}
	return err
}
