package backup

// This file orders a backup and a home. Common keys do not: a home that was restored from an earlier backup has them too.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

const historyFormatVersion = 1

// backupHistory is the contents of backup-history.json.
type backupHistory struct {
	FormatVersion int `json:"format_version"`
	// ArchiveDigests identifies the archives that the home has written or restored, and those in their histories.
	ArchiveDigests []string `json:"archive_digests"`
	// SettingsSource is the digest of the archive whose models and limits the home has taken after a join.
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

func addToHistory(home string, archiveDigests ...string) error {
	history, err := readHistory(home)
	if err != nil {
		return err
	}
	history.ArchiveDigests = slices.Compact(slices.Sorted(slices.Values(slices.Concat(history.ArchiveDigests, archiveDigests))))
	return jsonfile.WriteFile(getHistoryPath(home), history)
}

// recordRestoredArchive adds the archive in staging and its predecessors to the history of home.
func recordRestoredArchive(staging, home, archiveDigest string) error {
	archived, err := readHistory(staging)
	if err != nil {
		return err
	}
	return addToHistory(home, append(archived.ArchiveDigests, archiveDigest)...)
}

// RemoveHistoryWithoutProfile precedes a join. A home without an intact profile takes the coordinator's consent, which may lack
// the restrictions of the archives in its history.
func RemoveHistoryWithoutProfile(home string) error {
	if _, err := os.Stat(getHistoryPath(home)); err == nil && checkIdentityFile(home, profileFile) != nil {
		return atomicfile.RemoveAll(getHistoryPath(home))
	}
	return nil
}

// hashSettings returns the digests of the models and limits of home by file name.
func hashSettings(home string) (map[string]string, error) {
	directory, digests := os.DirFS(pki.GetIdentityDirectory(home)), map[string]string{}
	names, err := fs.Glob(directory, "*.model")
	for _, name := range append(names, "limits.json") {
		if content, err := fs.ReadFile(directory, name); err == nil {
			digests[name] = fmt.Sprintf("%x", sha256.Sum256(content))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return digests, err
}

// mergeSettings gives the models and limits of staging to a new home, and to one that has those of an earlier archive. The files
// that the owner has written or removed in home stay so.
func mergeSettings(staging, home, archiveDigest string, history backupHistory) error {
	archivedHistory, historyErr := readHistory(staging)
	archived, archivedErr := hashSettings(staging)
	existing, err := hashSettings(home)
	if err := errors.Join(historyErr, archivedErr, err); err != nil {
		return err
	}
	base := history.SettingDigests
	if !slices.Contains(archivedHistory.ArchiveDigests, history.SettingsSource) {
		// A join keeps the sealing keys. A home that has one of the backup's lacks a model's file because the model was disabled.
		if sealing.HasCommonKey(staging, home) {
			return nil
		}
		base = nil
	}
	names := maps.Clone(archived)
	maps.Copy(names, base)
	for name := range names {
		switch destination := filepath.Join(pki.GetIdentityDirectory(home), name); {
		case existing[name] != base[name]:
		case archived[name] != "":
			err = errors.Join(err, atomicfile.MoveFile(filepath.Join(pki.GetIdentityDirectory(staging), name), destination))
		case filepath.Ext(name) == ".model":
			err = errors.Join(err, atomicfile.RemoveAll(destination))
		}
	}
	if err != nil {
		return err
	}
	history.SettingsSource, history.SettingDigests = archiveDigest, archived
	return jsonfile.WriteFile(getHistoryPath(home), history)
}
