package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/generation"
)

// roleAnnouncement marks the signed form of an Announcement.
const roleAnnouncement Role = "generation"

// announcementFormat is the common name of the signed form.
const announcementFormat = "%d.%d %t"

// Announcement is what a node states in each handshake on its client port. Like a RevocationList, it travels as an additional
// certificate, which the node signs with its own key. A client can therefore prove it to another node.
type Announcement struct {
	Generation generation.Generation
	// IsWaiting reports that the node needs other nodes, witnesses or a recovery.
	IsWaiting bool
}

// GetAnnouncingServerTLS is GetServerTLS with the current announcement in each handshake.
func (c *Credentials) GetAnnouncingServerTLS(getAnnouncement func() Announcement) *tls.Config {
	var mutex sync.Mutex // guards cached and signed. A renewal keeps the node's key and subject, so signed stays valid.
	var cached Announcement
	var signed [][]byte
	config := c.GetServerTLS()
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		keyPair, current := c.loadKeyPairWithLists(), getAnnouncement()
		if current == (Announcement{}) {
			return keyPair, nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		if current != cached {
			name := fmt.Sprintf(announcementFormat, current.Generation.Epoch, current.Generation.PromotionCount, current.IsWaiting)
			chain, err := signCertificate(newTemplate(roleAnnouncement, name, time.Until(c.authority.NotAfter)), keyPair.Leaf.PublicKey, keyPair)
			if err != nil {
				return nil, err
			}
			cached, signed = current, chain[:1]
		}
		keyPair.Certificate = slices.Insert(slices.Clone(keyPair.Certificate), len(keyPair.Certificate)-1, signed...)
		return keyPair, nil
	}
	return config
}

// signedAnnouncement is zero for a node that announces nothing.
type signedAnnouncement struct {
	Announcement
	signer Identity
	// proof is the signer's certificate, followed by the signed form.
	proof []byte
}

// findAnnouncement returns the announcement in a chain that begins with its signer. It does not check the revocation list.
func (c *Credentials) findAnnouncement(chain []*x509.Certificate) (signedAnnouncement, error) {
	index := slices.IndexFunc(chain, func(certificate *x509.Certificate) bool { return parseIdentity(certificate).Role == roleAnnouncement })
	if index < 0 {
		return signedAnnouncement{}, nil
	}
	signer, signed := chain[0], chain[index]
	found := signedAnnouncement{signer: parseIdentity(signer), proof: slices.Concat(signer.Raw, signed.Raw)}
	_, err := fmt.Sscanf(signed.Subject.CommonName, announcementFormat,
		&found.Generation.Epoch, &found.Generation.PromotionCount, &found.IsWaiting)
	err = errors.Join(err, signer.CheckSignatureFrom(c.authority),
		signer.CheckSignature(signed.SignatureAlgorithm, signed.RawTBSCertificate, signed.Signature))
	if err != nil || found.signer.Role != RoleNode {
		return signedAnnouncement{}, errors.Join(errors.New("the generation is not signed by a node of this consortium"), err)
	}
	return found, nil
}

func (c *Credentials) decodeProof(proof []byte) (signedAnnouncement, error) {
	chain, err := x509.ParseCertificates(proof)
	if err != nil {
		return signedAnnouncement{}, err
	}
	return c.findAnnouncement(chain)
}

// VerifyPin returns the generation that a node has announced according to proof, unless that node is revoked.
func (c *Credentials) VerifyPin(proof []byte) (pinned generation.Generation, signerName string, err error) {
	found, err := c.decodeProof(proof)
	if err == nil {
		err = c.GetRevocationList().CheckIdentity(found.signer)
	}
	return found.Generation, found.signer.Name, err
}
