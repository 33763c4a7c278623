package consent

// This file detects a change of the coordinator's consent that this home has not made. It may be a withdrawal that is later than
// the pending choices, as in a home from a disk image, so those choices no longer count.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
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
	// Digest identifies the consent of Revision, or is empty if that is unknown.
	Digest string `json:"digest,omitempty"`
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

// recordSentChange marks changeID as this home's own change, if the coordinator has it at the next revision.
func recordSentChange(home string, changeID uint64) error {
	record, err := readRevision(home)
	if err != nil {
		return err
	}
	record.SentChangeIDs = append(record.SentChangeIDs, changeID)
	record.SentChangeIDs = record.SentChangeIDs[max(0, len(record.SentChangeIDs)-maxSentChangeCount):]
	return writeRevision(home, record)
}

func newRevisionRecord(remote *apiv1.GetSharingResponse) revisionRecord {
	return revisionRecord{Revision: remote.GetRevision(), ChangeID: remote.GetChangeId(), Digest: computeDigest(remote.GetSharing())}
}

// hasForeignChange counts a change without an ID as foreign, because another home may have stored an equal consent.
func (r revisionRecord) hasForeignChange(remote revisionRecord) bool {
	// After a restore of the cluster, the revision can be lower, and another home can raise it to the recorded one.
	if remote.Revision == r.Revision {
		return (remote.ChangeID != 0 && remote.ChangeID != r.ChangeID) || (r.Digest != "" && remote.Digest != r.Digest)
	}
	return remote.Revision != r.Revision+1 || remote.ChangeID == 0 || !slices.Contains(r.SentChangeIDs, remote.ChangeID)
}

// AdoptEnrollment records the revision after the enrollment of credentials, so that the following choices in home count as later.
// Unless the enrollment is the only change that home has missed, it first discards the pending choices. It must precede
// MergeEnrolledSharing, and does nothing if home already has the key. config is that of a client with credentials.
func AdoptEnrollment(ctx context.Context, home string, credentials *pki.Credentials, config client.Config) error {
	if held, err := pki.OpenCredentials(home); err == nil && bytes.Equal(held.GetIdentity().PublicKey, credentials.GetIdentity().PublicKey) {
		return nil
	}
	coordinator, err := client.New(config)
	if err != nil {
		return err
	}
	defer coordinator.Close()
	remote, err := coordinator.GetSharing(ctx)
	if err != nil {
		return fmt.Errorf("cannot read the studio's consent; run the command again with the same token: %w", err)
	}
	record, err := readRevision(home)
	if err == nil && remote.GetRevision() != record.Revision+1 {
		err = retainChoices(home, pki.ReadSharing(home), choices{})
	}
	if err != nil {
		return err
	}
	return writeRevision(home, newRevisionRecord(remote))
}

// CheckEnrollmentFiles fails if AdoptEnrollment or MergeEnrolledSharing cannot read a file of home.
func CheckEnrollmentFiles(home string) error {
	_, revisionErr := readRevision(home)
	_, err := readChoices(home, pki.ReadSharing(home))
	return errors.Join(revisionErr, err)
}

// AdoptRevision records remote in home, whose consent is held, so that a following StoreSharing counts as the later decision.
func AdoptRevision(home string, held *apiv1.Sharing, remote *apiv1.GetSharingResponse) error {
	return adoptRevision(home, held, remote, choices{})
}

// adoptRevision records the revision of remote. After a foreign change, it first discards the pending choices that open lacks.
func adoptRevision(home string, held *apiv1.Sharing, remote *apiv1.GetSharingResponse, open choices) error {
	record, err := readRevision(home)
	next := newRevisionRecord(remote)
	if err == nil && record.hasForeignChange(next) {
		err = retainChoices(home, held, open)
	}
	if err != nil || (record.Revision == next.Revision && record.ChangeID == next.ChangeID && record.Digest == next.Digest) {
		return err
	}
	return writeRevision(home, next)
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
