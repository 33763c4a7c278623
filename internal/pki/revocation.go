package pki

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"
)

// revocationScheme versions the encoding of a list.
const revocationScheme = "sketchmix-revocations-1"

// ErrRevoked reports a certificate that the revocation list covers.
var ErrRevoked = errors.New("is revoked")

// RevocationList names the certificates of administrators, monitors and nodes that are no longer valid.
//
// It needs neither a clock nor a register of issued certificates. Each certificate has a generation, which is the
// Sequence of the list that its issuer knew. An entry covers the earlier generations of a name, so a name can be used again.
//
// The signed form is a certificate of the authority with the list in its URI. TLS 1.3 permits additional certificates
// in a chain, so nodes and administrators send it in every handshake, and each side adopts it before it checks its peer.
//
// A recovery or a restore can fork the list, and only the authority can sign a union. A process therefore keeps, enforces and
// sends each list until newer ones include its entries.
type RevocationList struct {
	// RestoreSequence is the Sequence that the latest restore created. It revokes every earlier generation of nodes.
	RestoreSequence uint64       `json:"restore_sequence,omitempty"`
	Sequence        uint64       `json:"sequence"`
	Entries         []Revocation `json:"entries,omitempty"`
	// RestoreCount selects the mix numbers of a restored cluster. It is here because every home keeps the newest list.
	RestoreCount uint32 `json:"restore_count,omitempty"`

	// Signed is the DER-encoded signed form. It is nil while nothing has been revoked.
	Signed []byte `json:"-"`
	// signedForks are the older signed lists that supply the entries which Signed lacks.
	signedForks [][]byte
}

// ListSignedForms returns the signed lists whose union is l, newest first.
func (l RevocationList) ListSignedForms() [][]byte {
	if l.Signed == nil {
		return nil
	}
	return append([][]byte{l.Signed}, l.signedForks...)
}

// Revocation covers the certificates of one role and name whose generation is below Sequence.
type Revocation struct {
	Role     Role   `json:"role"`
	Name     string `json:"name"`
	Sequence uint64 `json:"sequence"`
	// ExemptKeyFingerprint identifies a node that has already replaced the revoked one under the same name.
	ExemptKeyFingerprint []byte `json:"exempt_key,omitempty"`
}

// CheckIdentity returns an error that wraps ErrRevoked if the list covers identity.
func (l RevocationList) CheckIdentity(identity Identity) error {
	if identity.Role == RoleNode && identity.Generation < l.RestoreSequence {
		return fmt.Errorf("the certificate of node %q %w, because a restore has replaced its cluster", identity.Name, ErrRevoked)
	}
	for _, entry := range l.Entries {
		if entry.Role == identity.Role && entry.Name == identity.Name && identity.Generation < entry.Sequence &&
			!bytes.Equal(entry.ExemptKeyFingerprint, identity.KeyFingerprint) {
			return fmt.Errorf("the certificate of %s %q %w", identity.Role, identity.Name, ErrRevoked)
		}
	}
	return nil
}

// isNewerThan ranks the list of a restored cluster above every list that the replaced cluster goes on to create.
func (l RevocationList) isNewerThan(other RevocationList) bool {
	return l.compareRank(other) > 0
}

func (l RevocationList) compareRank(other RevocationList) int {
	return cmp.Or(cmp.Compare(l.RestoreSequence, other.RestoreSequence), cmp.Compare(l.Sequence, other.Sequence))
}

// listMissingEntries returns the entries of other that l does not supersede. A restore supersedes all entries of the replaced
// cluster's nodes, whose names the restored cluster may reuse.
func (l RevocationList) listMissingEntries(other RevocationList) []Revocation {
	return slices.DeleteFunc(slices.Clone(other.Entries), func(entry Revocation) bool {
		return entry.Role == RoleNode && other.RestoreSequence < l.RestoreSequence ||
			slices.ContainsFunc(l.Entries, func(own Revocation) bool {
				return own.Role == entry.Role && own.Name == entry.Name && own.Sequence >= entry.Sequence
			})
	})
}

// ListMissingSubjects returns FormatSubject of each entry of other that l does not supersede.
func (l RevocationList) ListMissingSubjects(other RevocationList) (subjects []string) {
	for _, entry := range l.listMissingEntries(other) {
		subjects = append(subjects, FormatSubject(entry.Role, entry.Name))
	}
	return subjects
}

// MergeList returns an unsigned list with the entries of l and other that neither supersedes.
func (l RevocationList) MergeList(other RevocationList) RevocationList {
	if other.isNewerThan(l) {
		l, other = other, l
	}
	merged := RevocationList{
		RestoreSequence: max(l.RestoreSequence, other.RestoreSequence), Sequence: max(l.Sequence, other.Sequence),
		RestoreCount: max(l.RestoreCount, other.RestoreCount), Entries: slices.Concat(l.Entries, l.listMissingEntries(other)),
	}
	compareSubjects := func(left, right Revocation) int {
		return cmp.Or(cmp.Compare(left.Role, right.Role), cmp.Compare(left.Name, right.Name))
	}
	slices.SortFunc(merged.Entries, func(left, right Revocation) int {
		return cmp.Or(compareSubjects(left, right), cmp.Compare(right.Sequence, left.Sequence))
	})
	merged.Entries = slices.CompactFunc(merged.Entries, func(left, right Revocation) bool { return compareSubjects(left, right) == 0 })
	return merged
}

// uniteLists returns the union of the signed lists, and those that it needs, newest first. lists must not be empty.
func uniteLists(lists []RevocationList) (union RevocationList, needed []RevocationList) {
	lists = slices.SortedStableFunc(slices.Values(lists), func(left, right RevocationList) int { return right.compareRank(left) })
	union, needed = lists[0], []RevocationList{lists[0]}
	var signedForks [][]byte
	for _, fork := range lists[1:] {
		if len(union.listMissingEntries(fork)) > 0 {
			union, needed, signedForks = union.MergeList(fork), append(needed, fork), append(signedForks, fork.Signed)
		}
	}
	union.Signed, union.signedForks = lists[0].Signed, signedForks
	return union, needed
}

// SignRevocation returns the successor of list that also has entry, whose Sequence it sets.
func (a *Authority) SignRevocation(list RevocationList, entry Revocation) (RevocationList, error) {
	list.Sequence++
	entry.Sequence = list.Sequence
	isSuperseded := func(earlier Revocation) bool { return earlier.Role == entry.Role && earlier.Name == entry.Name }
	list.Entries = append(slices.DeleteFunc(slices.Clone(list.Entries), isSuperseded), entry)
	return a.signList(list)
}

// SignRestore returns the successor of list that revokes all nodes other than those that a issues after the call.
func (a *Authority) SignRestore(list RevocationList) (RevocationList, error) {
	// The Unix time exceeds any sequence that the replaced cluster has reached without this administrator's knowledge.
	list.Sequence = max(list.Sequence+1, uint64(time.Now().Unix()))
	list.RestoreSequence = list.Sequence
	list.RestoreCount++
	list.Entries = slices.DeleteFunc(slices.Clone(list.Entries), func(entry Revocation) bool { return entry.Role == RoleNode })
	a.generation = list.Sequence
	return a.signList(list)
}

func (a *Authority) signList(list RevocationList) (RevocationList, error) {
	encoded, err := json.Marshal(list)
	if err != nil {
		return list, err
	}
	template := newTemplate(roleRevocationList, "sketchmix", time.Until(a.root.Leaf.NotAfter))
	template.URIs = []*url.URL{{Scheme: revocationScheme, Opaque: base64.RawURLEncoding.EncodeToString(encoded)}}
	keyPair, err := generateCertificate(template, a.root) // The key is discarded, so the certificate cannot authenticate.
	if err == nil {
		list.Signed, list.signedForks = keyPair.Leaf.Raw, nil
	}
	return list, err
}

// FormatSubject returns the text by which commands and the audit trail name the holder of a certificate.
func FormatSubject(role Role, name string) string { return string(role) + " " + name }

// VerifyRevocationList decodes a list that c's authority has signed, without adopting it.
func (c *Credentials) VerifyRevocationList(signed []byte) (RevocationList, error) {
	list := RevocationList{Signed: signed}
	certificate, err := x509.ParseCertificate(signed)
	if err == nil {
		err = certificate.CheckSignatureFrom(c.authority)
	}
	if err != nil {
		return list, fmt.Errorf("the revocation list is not signed by this consortium's authority: %w", err)
	}
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != revocationScheme {
		return list, fmt.Errorf("the revocation list does not have the format %q: install a newer sketchmix", revocationScheme)
	}
	encoded, err := base64.RawURLEncoding.DecodeString(certificate.URIs[0].Opaque)
	if err == nil {
		err = json.Unmarshal(encoded, &list)
	}
	return list, err
}

// MergeRevocationLists returns the unsigned union of signedForms, without adopting it. A list of another authority is void.
func (c *Credentials) MergeRevocationLists(signedForms [][]byte) (merged RevocationList) {
	for _, signed := range signedForms {
		if list, err := c.VerifyRevocationList(signed); err == nil {
			merged = merged.MergeList(list)
		}
	}
	return merged
}

// InstallRevocationLists calls InstallRevocationList for each of signedForms, also after an error.
func (c *Credentials) InstallRevocationLists(signedForms [][]byte) (err error) {
	for _, signed := range signedForms {
		err = errors.Join(err, c.InstallRevocationList(signed))
	}
	return err
}
