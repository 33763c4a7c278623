package backup

// This file marks a home that a restore has created. Such a home may exist only to recover what the studio has deleted since the backup.

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// getRestoreMarkerPath returns a file that is neither replicated nor in a backup.
func getRestoreMarkerPath(home string) string { return getIdentityPath(home, ".restored") }

func hasFile(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// markNewHome precedes the merge of the records.
func markNewHome(home string) error {
	if slices.ContainsFunc(append(records.ListPaths(home), getIdentityPath(home, keyFile)), hasFile) {
		return nil
	}
	return cmp.Or(atomicfile.CreateDirectory(pki.GetIdentityDirectory(home), 0o700), atomicfile.WriteFile(getRestoreMarkerPath(home), nil))
}

// IsRestoredCopy reports whether a restore has created home, and it has not joined since. It keeps the items of its backups.
func IsRestoredCopy(home string) bool { return hasFile(getRestoreMarkerPath(home)) }

// HasOnlyRestoredState is IsRestoredCopy until MarkHomeComplete. It does not depend on the home's directory or on its state/.
func HasOnlyRestoredState(home string) bool {
	content, _ := os.ReadFile(getRestoreMarkerPath(home)) // An unreadable marker counts as empty.
	return len(content) == 0 && IsRestoredCopy(home)
}

// MarkHomeComplete records that the studio's lease has listed home as having every confirmed write.
func MarkHomeComplete(home string) error {
	if !HasOnlyRestoredState(home) {
		return nil
	}
	return atomicfile.WriteFile(getRestoreMarkerPath(home), []byte("complete\n"))
}
