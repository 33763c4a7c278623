package backup

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/pki"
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

// readCredentialsWithoutProfile returns the key and certificates of home. They have no home and an empty profile.
func readCredentialsWithoutProfile(home string) (*pki.Credentials, error) {
	path := filepath.Join(pki.GetIdentityDirectory(home), keyFile)
	keyPair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, err
	}
	return pki.NewCredentials(keyPair.Certificate, keyPair.PrivateKey.(crypto.Signer))
}
