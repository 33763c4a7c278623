package pki

// HashPublicKey returns the SHA-256 of the key's PKIX encoding. Both homes of a studio have the same.
func (l *LANIdentity) HashPublicKey() []byte {
	return HashPublicKey(l.getKeyPair().Leaf.RawSubjectPublicKeyInfo)
}
