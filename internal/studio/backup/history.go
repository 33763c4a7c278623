package backup

// This file orders a backup and a home. A home is a later state only of the backups in its history. Common keys show no order: an
// older image of the home has them too. Any other backup may be the later one, so the home keeps only the access that both allow.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const historyFormatVersion = 1

// archiveInfo holds what the merge of an identity needs of the rest of its archive.
type archiveInfo struct {
	digest                 string
	mixesWithoutDesignerID []*apiv1.MixSpec
}

// backupHistory is the contents of backup-history.json.
type backupHistory struct {
	FormatVersion int `json:"format_version"`
	// ArchiveDigests identifies the archives that the home has written or restored, and those in their histories.
	ArchiveDigests []string `json:"archive_digests"`
	// SettingsSource is the digest of the archive whose models, limits and descriptions the home has taken last.
	SettingsSource string `json:"settings_source,omitempty"`
	// SettingDigests holds the digests of those files by name.
	SettingDigests map[string]string `json:"setting_digests,omitempty"`
}

func getHistoryPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "backup-history.json")
}

// readHistory returns an empty history for a missing or damaged file, which shares less.
func readHistory(home string) (history backupHistory, err error) {
	err = jsonfile.ReadFile(getHistoryPath(home), historyFormatVersion, &history)
	if errors.Is(err, fs.ErrNotExist) || isDamageError(err) {
		history, err = backupHistory{}, nil
	}
	history.FormatVersion = historyFormatVersion
	return history, err
}

// historyMutex orders the updates by an agent's concurrent backups.
var historyMutex sync.Mutex

// unrecordedDigests holds, by home, the digests that addToHistory has failed to store. Its next call repeats them.
var unrecordedDigests = map[string][]string{}

func addToHistory(home string, archiveDigests ...string) error {
	historyMutex.Lock()
	defer historyMutex.Unlock()
	archiveDigests = slices.Concat(unrecordedDigests[home], archiveDigests)
	if len(archiveDigests) == 0 {
		return nil
	}
	unrecordedDigests[home] = archiveDigests
	history, err := readHistory(home)
	if err != nil {
		return err
	}
	history.ArchiveDigests = slices.Compact(slices.Sorted(slices.Values(slices.Concat(history.ArchiveDigests, archiveDigests))))
	if err := jsonfile.WriteFile(getHistoryPath(home), history); err != nil {
		return err
	}
	delete(unrecordedDigests, home)
	return nil
}

// RecordPendingArchives adds the archives that this process has written while home was not writable to the history of home.
func RecordPendingArchives(home string) error { return addToHistory(home) }

// recordRestoredArchive adds the archive in staging and its predecessors to the history of home.
func recordRestoredArchive(staging, home, archiveDigest string) error {
	archived, err := readHistory(staging)
	if err != nil {
		return err
	}
	return addToHistory(home, append(archived.ArchiveDigests, archiveDigest)...)
}

// recordInstalledArchive writes the history of a home whose whole identity is that in staging.
func recordInstalledArchive(staging, archiveDigest string) error {
	history, historyErr := readHistory(staging)
	digests, err := hashSettings(staging)
	if err := errors.Join(historyErr, err); err != nil {
		return err
	}
	history.ArchiveDigests = append(history.ArchiveDigests, archiveDigest)
	history.SettingsSource, history.SettingDigests = archiveDigest, digests
	return jsonfile.WriteFile(getHistoryPath(staging), history)
}

// RemoveHistoryWithoutProfile precedes a join. A home without an intact profile takes the coordinator's consent, which may lack
// the restrictions of the archives in its history.
func RemoveHistoryWithoutProfile(home string) error {
	if _, err := os.Stat(getHistoryPath(home)); err == nil && checkIdentityFile(home, profileFile) != nil {
		return atomicfile.RemoveAll(getHistoryPath(home))
	}
	return nil
}

// hashSettings returns the digests of the models, limits and descriptions of home by file name.
func hashSettings(home string) (map[string]string, error) {
	directory, digests := os.DirFS(pki.GetIdentityDirectory(home)), map[string]string{}
	names, err := fs.Glob(directory, "*.model")
	for _, name := range append(names, "limits.json", "descriptions.json") {
		if content, err := fs.ReadFile(directory, name); err == nil {
			digests[name] = fmt.Sprintf("%x", sha256.Sum256(content))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return digests, err
}

// mergeSettings gives the settings of staging to an unrelated home, and to one that has those of a predecessor of the archive. The
// files that the owner has written or removed in home stay so, except that a related home keeps no model that the archive lacks.
func mergeSettings(staging, home, archiveDigest string, history backupHistory, isRelated bool) error {
	archivedHistory, historyErr := readHistory(staging)
	archived, archivedErr := hashSettings(staging)
	existing, err := hashSettings(home)
	if err := errors.Join(historyErr, archivedErr, err); err != nil {
		return err
	}
	base, hasBase := history.SettingDigests, slices.Contains(archivedHistory.ArchiveDigests, history.SettingsSource)
	if !hasBase {
		base = nil
	}
	names := maps.Clone(archived)
	maps.Copy(names, existing)
	for name := range names {
		switch destination := filepath.Join(pki.GetIdentityDirectory(home), name); {
		case (isRelated || hasBase) && archived[name] == "" && filepath.Ext(name) == ".model":
			err = errors.Join(err, atomicfile.RemoveAll(destination))
		case isRelated && !hasBase: // The home may lack a model's file because the model was disabled.
		case existing[name] != base[name]:
		case archived[name] != "":
			err = errors.Join(err, atomicfile.MoveFile(filepath.Join(pki.GetIdentityDirectory(staging), name), destination))
		}
	}
	if err != nil {
		return err
	}
	history.SettingsSource, history.SettingDigests = archiveDigest, archived
	return jsonfile.WriteFile(getHistoryPath(home), history)
}
