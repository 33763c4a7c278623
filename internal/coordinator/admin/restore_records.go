package admin

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// restoreRecords are all that a restore knows about the clusters before it.
type restoreRecords struct {
	// backupPath is a regular file.
	backupPath string
	// removeTemporaryFile deletes backupPath if that is a copy.
	removeTemporaryFile func()
	backup              *apiv1.Roster
	rosters             []*apiv1.Roster
	// ignoredRosters name the other rosters, each with the reason.
	ignoredRosters []string
	// ancestors are the merged rosters of the backup and of the rosters that name the home's authority.
	ancestors []*apiv1.RosterPosition
	// foreignMixNumber is the highest mix number in the rosters of other authorities, which the studios may have joined meanwhile.
	foreignMixNumber uint64
	// revocations is the union of all lists, and is not signed.
	revocations pki.RevocationList
	// addresses are the client addresses at which a node of those clusters may run.
	addresses []string
}

// readRestoreRecords reads the backup, the rosters in home and beside the backup, and credentials, which are those of home or
// nil. The caller must call removeTemporaryFile, also after an error.
func readRestoreRecords(request RestoreRequest, home string, credentials *pki.Credentials) (*restoreRecords, error) {
	r := &restoreRecords{backupPath: request.BackupPath, removeTemporaryFile: func() {}}
	if err := r.readBackup(request.OutputDirectory, home); err != nil {
		return r, fmt.Errorf("restore %s: %w", request.BackupPath, err)
	}
	if credentials != nil {
		if err := credentials.CheckStoredRevocationList(home); err != nil {
			return r, fmt.Errorf("%w\nthe restore needs that list to skip the mix numbers of earlier restores: replace the file with that of "+
				"another home of this consortium, or move it away and put the rosters of those restores beside the backup", err)
		}
		profile := credentials.GetProfile()
		r.revocations = credentials.GetRevocationList()
		r.revocations.RestoreCount = max(r.revocations.RestoreCount, pki.ReadRestoreCount(home)) // The list may be an older roster's.
		r.addresses = sortUnique(r.addresses, credentials.GetAddresses(), selectRecent(profile.ReplacedAddresses, profile.RestoreTime))
	}
	r.addRecord(r.backup, credentials)
	r.ancestors = slices.Clone(r.backup.MergedRosters)
	var foreignRestoreCount uint32
	for _, directory := range slices.Compact([]string{pki.GetIdentityDirectory(home), filepath.Dir(request.BackupPath)}) {
		rosters, failures := backup.ReadRosters(directory, home)
		for _, failure := range failures {
			if errors.Is(failure, backup.ErrNewerRoster) {
				return r, failure
			}
			r.ignoredRosters = append(r.ignoredRosters, failure.Error())
		}
		for _, roster := range rosters {
			if credentials != nil && roster.AuthorityId == credentials.GetAuthorityID() {
				r.ancestors = append(r.ancestors, roster.MergedRosters...)
			}
		}
		for _, path := range slices.Sorted(maps.Keys(rosters)) {
			if r.isForeign(rosters[path], credentials, directory == pki.GetIdentityDirectory(home)) {
				r.ignoredRosters = append(r.ignoredRosters, path+": it belongs to another authority, such as that of a trial")
				r.foreignMixNumber = max(r.foreignMixNumber, rosters[path].LastMixNumber)
				foreignRestoreCount = max(foreignRestoreCount, rosters[path].RestoreCount)
			} else {
				r.rosters = append(r.rosters, rosters[path])
				r.addRecord(rosters[path], credentials)
			}
		}
	}
	r.revocations.RestoreCount = max(r.revocations.RestoreCount, foreignRestoreCount) // isForeign needs the count without it.
	return r, nil
}

func (r *restoreRecords) readBackup(outputDirectory, home string) error {
	if info, err := os.Stat(r.backupPath); err == nil && !info.IsDir() && !info.Mode().IsRegular() {
		if err := r.copyStream(outputDirectory); err != nil {
			return err
		}
	}
	return backup.ReadFile(r.backupPath, home, func(reader io.Reader) error {
		records := state.RosterRecords{}
		peers, err := storage.ReadBackup(reader, records.AddRecord)
		for _, peer := range peers {
			r.addresses = append(r.addresses, peer.ClientAddress)
		}
		if err == nil {
			r.backup, err = records.BuildRoster()
		}
		return err
	})
}

// copyStream replaces backupPath, which can be read only once, with a copy in directory.
func (r *restoreRecords) copyStream(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	source, err := os.Open(r.backupPath)
	if err != nil {
		return err
	}
	defer source.Close()
	temporaryDirectory, remove, err := createTemporaryDirectory(directory)
	if err != nil {
		return err
	}
	r.backupPath, r.removeTemporaryFile = filepath.Join(temporaryDirectory, "backup"), remove
	copied, err := os.Create(r.backupPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}

func (r *restoreRecords) isForeign(roster *apiv1.Roster, credentials *pki.Credentials, isInHome bool) bool {
	switch {
	case credentials != nil && (roster.AuthorityId != "" || len(roster.RevocationList) > 0):
		return hasAnotherAuthority(roster, credentials)
	case !isInHome && r.hasReplacedAuthority(roster.GetPosition()):
		return true
	case credentials == nil:
		return false
	}
	// A roster of version 1 names no authority. That of a trial follows an unknown restore, which has revoked every studio.
	isEnrolled := func(studio *apiv1.Studio) bool { return len(studio.KeyFingerprint) > 0 }
	return !isInHome && roster.RestoreCount > r.revocations.RestoreCount && !slices.ContainsFunc(roster.Studios, isEnrolled)
}

// hasReplacedAuthority reports whether an earlier restore has replaced the authority of the cluster of position.
func (r *restoreRecords) hasReplacedAuthority(position *apiv1.RosterPosition) bool {
	return slices.ContainsFunc(r.ancestors, func(ancestor *apiv1.RosterPosition) bool {
		return ancestor.HasReplacedAuthority && ancestor.CompareClusters(position) >= 0
	})
}

// hasAnotherAuthority reports that the roster names, or holds the revocation list of, an authority other than that of credentials.
func hasAnotherAuthority(roster *apiv1.Roster, credentials *pki.Credentials) bool {
	if roster.AuthorityId != "" {
		return roster.AuthorityId != credentials.GetAuthorityID()
	}
	_, err := credentials.VerifyRevocationList(roster.RevocationList)
	return len(roster.RevocationList) > 0 && err != nil
}

// isBackupForeign reports that the backup, which names no authority, and the rosters both list keys of studios, and share
// none. From version 2, a roster also lists every earlier key.
func (r *restoreRecords) isBackupForeign() bool {
	backupKeys, hasEvidence := collectStudioKeys(r.backup), false
	for _, roster := range r.rosters {
		keys := collectStudioKeys(roster)
		for key := range keys {
			if backupKeys[key] {
				return false
			}
		}
		hasEvidence = hasEvidence || roster.FormatVersion >= 2 && len(keys) > 0 && hasKeyFromBeforeItsRestore(roster)
	}
	return hasEvidence && len(backupKeys) > 0
}

// hasKeyFromBeforeItsRestore is false for a restored cluster whose studios have all joined since, so that no earlier backup knows them.
func hasKeyFromBeforeItsRestore(roster *apiv1.Roster) bool {
	return roster.RestoreCount == 0 || slices.ContainsFunc(roster.Studios, func(studio *apiv1.Studio) bool {
		history := roster.Histories[studio.Id]
		hasKey := len(studio.KeyFingerprint)+len(history.GetKeyFingerprints()) > 0
		// Only the time of the latest join is known. After a new authority, every studio has joined twice.
		return len(history.GetKeyFingerprints()) > 1 || (hasKey && history.GetJoinUnixMs() < roster.RestoreUnixMs)
	})
}

func collectStudioKeys(roster *apiv1.Roster) map[string]bool {
	keys := map[string]bool{}
	for _, studio := range roster.Studios {
		keys[string(studio.KeyFingerprint)] = true
		for _, fingerprint := range roster.Histories[studio.Id].GetKeyFingerprints() {
			keys[string(fingerprint)] = true
		}
	}
	delete(keys, "")
	return keys
}

func (r *restoreRecords) addRecord(roster *apiv1.Roster, credentials *pki.Credentials) {
	r.revocations.RestoreCount = max(r.revocations.RestoreCount, roster.RestoreCount) // A new authority starts without a list.
	if credentials != nil {
		r.revocations = r.revocations.MergeList(credentials.MergeRevocationLists(roster.ListSignedForms()))
	}
	r.addresses = sortUnique(r.addresses, listClientAddresses(decodeNodes(roster.Members)),
		selectRecent(roster.ReplacedAddresses, time.UnixMilli(roster.ReplacementUnixMs)))
}

// selectRecent returns replacedAddresses, unless their pki.ReplacementPeriod has ended.
func selectRecent(replacedAddresses []string, restoreTime time.Time) []string {
	if time.Since(restoreTime) > pki.ReplacementPeriod {
		return nil
	}
	return replacedAddresses
}
