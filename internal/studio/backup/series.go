package backup

// A scheduled backup has the name KEY-TIME-SERIES[-LOSS-incomplete].age. A series is a sequence of backups under one key, each from a
// later state of the same store. A home deletes only backups of its own series, because any other may hold what that home lacks.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

const (
	// incompleteSuffix marks a backup that lacks a lost or damaged file.
	incompleteSuffix = "-incomplete.age"
	timeLayout       = "2006-01-02T150405Z"
)

// series names and rotates the backups of one series in directory.
type series struct{ directory, keyDigest, id string }

// getSeriesPath returns the file with the series' ID and the time of its latest backup. It is neither replicated nor in a backup, and
// is lost whenever the store is lost or rebuilt.
func getSeriesPath(home string) string {
	return filepath.Join(store.GetDirectory(home), "backup-series")
}

// getSeriesIDPath returns a file beside that of getSeriesPath, which is written only before a series' first backup. So a rebuild of the
// store ends the series even during a backup.
func getSeriesIDPath(home string) string { return getSeriesPath(home) + "-id" }

func (s series) storeID(home string) error {
	return cmp.Or(atomicfile.CreateDirectory(store.GetDirectory(home), 0o700), atomicfile.WriteFile(getSeriesIDPath(home), []byte(s.id)))
}

func (s series) hasStoredID(home string) bool {
	content, err := os.ReadFile(getSeriesIDPath(home))
	return err == nil && string(content) == s.id
}

// openSeries begins a new series if home has none, or if a copy of home has continued it.
func openSeries(home, directory, recipient string) (opened series, isNew bool, err error) {
	content, _ := os.ReadFile(getSeriesPath(home)) // A new series deletes nothing.
	id, latestTime, isValid := strings.Cut(string(content), " ")
	opened = series{directory, fmt.Sprintf("%.4x", sha256.Sum256([]byte(recipient))), id}
	names, err := opened.listNames("", ".age")
	hasLaterBackup := len(names) > 0 && names[len(names)-1][len(opened.keyDigest)+1:][:len(timeLayout)] > latestTime
	if isNew = !isValid || !opened.hasStoredID(home) || hasLaterBackup; isNew {
		opened.id = strings.ToLower(rand.Text()[:8])
	}
	return opened, isNew, err
}

// recordBackup follows the write of the backup of startTime.
func (s series) recordBackup(home string, startTime time.Time) error {
	return cmp.Or(atomicfile.CreateDirectory(store.GetDirectory(home), 0o700),
		atomicfile.WriteFile(getSeriesPath(home), []byte(s.id+" "+startTime.UTC().Format(timeLayout))))
}

func (s series) formatStem(startTime time.Time) string {
	return filepath.Join(s.directory, s.keyDigest+"-"+startTime.UTC().Format(timeLayout)+"-"+s.id)
}

// formatSuffix is equal for backups that lack the same files.
func formatSuffix(omissions OmissionError) string {
	if len(omissions) == 0 {
		return ".age"
	}
	return fmt.Sprintf("-%.4x%s", sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(omissions)), "\n"))), incompleteSuffix)
}

// listNames returns the series' files that have prefix and suffix, oldest first.
func (s series) listNames(prefix, suffix string) (names []string, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		rest, hasPrefix := strings.CutPrefix(entry.Name(), prefix+s.keyDigest+"-")
		if hasPrefix && strings.HasPrefix(rest[min(len(rest), len(timeLayout)):], "-"+s.id) && strings.HasSuffix(rest, suffix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// removeExpiredBackups also removes the temporary files of interrupted backups. It removes nothing after ctx has ended.
func (s series) removeExpiredBackups(ctx context.Context, latestName string, keptCount int) error {
	names, namesErr := s.listNames("", ".age")
	temporaryNames, err := s.listNames(".", ".tmp")
	names = append(slices.DeleteFunc(names, func(name string) bool { return name == latestName }), latestName)
	for _, name := range slices.Concat(temporaryNames, s.selectExpiredNames(names, keptCount)) {
		if ctx.Err() != nil {
			break
		} else if removeErr := os.Remove(filepath.Join(s.directory, name)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = cmp.Or(err, removeErr)
		}
	}
	return cmp.Or(namesErr, err)
}

// selectExpiredNames keeps the last keptCount names. From the last complete backup on, it also keeps the last one before each further
// loss, which may have the only copy of the lost file.
func (s series) selectExpiredNames(names []string, keptCount int) (expired []string) {
	hasLater := map[string]bool{} // by the result of formatSuffix
	for index, name := range slices.Backward(names) {
		_, suffix, _ := strings.Cut(name, "Z-"+s.id)
		if index < len(names)-keptCount && (hasLater[suffix] || hasLater[formatSuffix(nil)]) {
			expired = append(expired, name)
		}
		hasLater[suffix] = true
	}
	return expired
}
