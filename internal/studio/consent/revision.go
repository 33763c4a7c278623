package consent

// This file detects a change of the coordinator's consent that this home has not made. It may be a withdrawal that is later than
// the pending choices, as in a home from a disk image, so those choices no longer count.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	revisionFile          = "sharing-revision.json"
	revisionFormatVersion = 1
	// firstRevision is the revision of the consent after a studio's first enrollment.
	firstRevision = 1
	// maxSentChangeCount bounds the record while the coordinator refuses each request. A forgotten one counts as foreign.
	maxSentChangeCount = 64
)

// revisionRecord holds the latest revision of the coordinator's consent that this home has read or written.
type revisionRecord struct {
	FormatVersion int    `json:"format_version"`
	Revision      uint64 `json:"revision"`
	// SentDigests identifies the consents that this home may have stored as Revision+1.
	SentDigests []string `json:"sent_digests,omitempty"`
	// ChangeID is the change ID of Revision, and SentChangeIDs holds those of this home's requests for Revision+1.
	ChangeID      uint64   `json:"change_id,omitempty"`
	SentChangeIDs []uint64 `json:"sent_change_ids,omitempty"`
}

func getRevisionPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), revisionFile)
}

// readRevision returns firstRevision for a missing or damaged file, which shares less.
func readRevision(home string) (record revisionRecord, err error) {
	err = jsonfile.ReadFile(getRevisionPath(home), revisionFormatVersion, &record)
	if err == nil || errors.Is(err, jsonfile.ErrNewerFormat) {
		return record, err
	}
	return revisionRecord{Revision: firstRevision}, nil
}

// HasRevision reports whether home has an intact record of a revision of the coordinator's consent.
func HasRevision(home string) bool {
	return jsonfile.ReadFile(getRevisionPath(home), revisionFormatVersion, &revisionRecord{}) == nil
}

func writeRevision(home string, record revisionRecord) error {
	record.FormatVersion = revisionFormatVersion
	return jsonfile.WriteFile(getRevisionPath(home), record)
}

// computeDigest returns the same text for equivalent consents.
func computeDigest(sharing *apiv1.Sharing) string {
	encoded := fmt.Append(nil, sharing.GetForbidsPrivateRequests())
	for _, style := range ListStyleNames(intersectSharing(sharing, sharing)) {
		encoded = fmt.Appendf(encoded, " %q %s", style, ComputeTag(sharing, style))
	}
	return fmt.Sprintf("%x", sha256.Sum256(encoded))
}

// recordSentSharing marks sharing as this home's own change, if the coordinator has it at the next revision. changeID is 0 for
// an enrollment.
func recordSentSharing(home string, sharing *apiv1.Sharing, changeID uint64) error {
	record, err := readRevision(home)
	if err != nil {
		return err
	}
	if digest := computeDigest(sharing); !slices.Contains(record.SentDigests, digest) {
		record.SentDigests = append(record.SentDigests, digest)
	}
	record.SentChangeIDs = append(record.SentChangeIDs, changeID)
	record.SentChangeIDs = record.SentChangeIDs[max(0, len(record.SentChangeIDs)-maxSentChangeCount):]
	return writeRevision(home, record)
}

// hasForeignChange uses the change ID where remote has one, because another home may have stored an equal consent.
func (r revisionRecord) hasForeignChange(remote *apiv1.GetSharingResponse) bool {
	switch changeID := remote.GetChangeId(); {
	case remote.GetRevision() == r.Revision:
		return changeID != 0 && changeID != r.ChangeID
	case remote.GetRevision() != r.Revision+1:
		// A lower revision follows a restore of the cluster, after which another home may have changed the consent too.
		return true
	case changeID != 0:
		return !slices.Contains(r.SentChangeIDs, changeID)
	}
	return !slices.Contains(r.SentDigests, computeDigest(remote.GetSharing()))
}

// AdoptRevision records remote in home, whose consent is held, so that a following StoreSharing counts as the later decision.
func AdoptRevision(home string, held *apiv1.Sharing, remote *apiv1.GetSharingResponse) error {
	return adoptRevision(home, held, remote, choices{})
}

// adoptRevision records the revision of remote. After a foreign change, it first discards the pending choices that open lacks.
func adoptRevision(home string, held *apiv1.Sharing, remote *apiv1.GetSharingResponse, open choices) error {
	record, err := readRevision(home)
	if err == nil && record.hasForeignChange(remote) {
		err = retainChoices(home, held, open)
	}
	if err != nil || (record.Revision == remote.GetRevision() && record.ChangeID == remote.GetChangeId() && HasRevision(home)) {
		return err
	}
	return writeRevision(home, revisionRecord{Revision: remote.GetRevision(), ChangeID: remote.GetChangeId()})
}

// retainChoices keeps only the pending choices that are in retained.
func retainChoices(home string, held *apiv1.Sharing, retained choices) error {
	if _, err := os.Stat(getPendingSharingPath(home)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	stored, err := readChoices(home, held)
	if err != nil {
		return err
	}
	stored.Lists = slices.DeleteFunc(stored.Lists, func(style string) bool { return !slices.Contains(retained.Lists, style) })
	stored.Approvals = slices.DeleteFunc(stored.Approvals, func(style string) bool { return !slices.Contains(retained.Approvals, style) })
	stored.FormatVersion, stored.Policy = choicesFormatVersion, stored.Policy && retained.Policy
	return jsonfile.WriteFile(getPendingSharingPath(home), stored)
}
