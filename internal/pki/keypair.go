package pki

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

// A key pair is stored as one PEM file that holds the chain and the key, so that one rename replaces both.

func newKeyPair(chain [][]byte, key crypto.PrivateKey) (*tls.Certificate, error) {
	encoded, err := encodeKeyPair(&tls.Certificate{Certificate: chain, PrivateKey: key})
	if err != nil {
		return nil, err
	}
	keyPair, err := tls.X509KeyPair(encoded, encoded)
	return &keyPair, err
}

func encodeKeyPair(keyPair *tls.Certificate) ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(keyPair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return append(encodeChain(keyPair.Certificate...), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), nil
}

func encodeChain(chain ...[]byte) []byte {
	var encoded []byte
	for _, certificate := range chain {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return encoded
}

func parseChain(chain [][]byte) ([]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("the certificate chain is empty")
	}
	return x509.ParseCertificates(slices.Concat(chain...))
}

func writeKeyPair(path string, keyPair *tls.Certificate) error {
	encoded, err := encodeKeyPair(keyPair)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, encoded)
}

func readKeyPair(path string) (*tls.Certificate, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseKeyPair(path, encoded)
}

func parseKeyPair(path string, encoded []byte) (*tls.Certificate, error) {
	keyPair, err := tls.X509KeyPair(encoded, encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &keyPair, nil
}

func hasAuthority(keyPair *tls.Certificate, authority *x509.Certificate) bool {
	return bytes.Equal(keyPair.Certificate[len(keyPair.Certificate)-1], authority.Raw)
}
