package backup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// restoreMarkerFile exists while the tokens of a home are those of the machine that wrote a backup. It holds the digest of that
// archive, and then a random text, which identifies the later backups of this home.
const restoreMarkerFile = "restored-tokens-1"

const enrollmentKeyPattern = "enrollment-*.pem"

func getRestoreMarkerPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), restoreMarkerFile)
}

// markTokensRestored also ends the built-in owner's token, which that machine's disk holds in plain text.
func markTokensRestored(home, archiveDigest string) error {
	return errors.Join(os.RemoveAll(agentclient.GetOwnerTokenPath(home)),
		atomicfile.WriteFile(getRestoreMarkerPath(home), []byte(archiveDigest+" "+rand.Text())))
}

// removeEnrollmentKeys deletes the keys of the joins of the machine that wrote the backup in staging. With one of them, a join with
// the used invitation would count as a repetition and keep that machine's key.
func removeEnrollmentKeys(staging string) error {
	names, err := fs.Glob(os.DirFS(pki.GetIdentityDirectory(staging)), enrollmentKeyPattern)
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(pki.GetIdentityDirectory(staging), name)))
	}
	return err
}

// hasCommonEnrollmentKey reports whether home and the identity in staging descend from the same join. It is the only such evidence
// in a home of 1dd2685 that has joined again, because that has no sealing key.
func hasCommonEnrollmentKey(staging, home string) bool {
	names, _ := fs.Glob(os.DirFS(pki.GetIdentityDirectory(staging)), enrollmentKeyPattern) // The pattern is valid.
	return slices.ContainsFunc(names, func(name string) bool {
		archived, archivedErr := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(staging), name))
		existing, err := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(home), name))
		return archivedErr == nil && err == nil && bytes.Equal(archived, existing)
	})
}

// checkRestoreMarker fails if home has the identity of another backup than the one in staging, unless home has written the latter.
// The tokens, workers, models and decisions of the first backup would take precedence, although they may be the older ones.
func checkRestoreMarker(staging, home, archiveDigest string) error {
	marker, err := os.ReadFile(getRestoreMarkerPath(home))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	archivedMarker, _ := os.ReadFile(getRestoreMarkerPath(staging))
	if err != nil || bytes.HasPrefix(marker, []byte(archiveDigest)) || bytes.Equal(marker, archivedMarker) {
		return err
	}
	return fmt.Errorf("%s has the tokens, workers and settings of another backup; restore into another --home", home)
}

// HasRestoredTokens reports whether home accepts the tokens and workers of a backup.
func HasRestoredTokens(home string) bool {
	_, err := os.Stat(getRestoreMarkerPath(home))
	return !errors.Is(err, fs.ErrNotExist)
}

// HasTokens reports whether an agent has run in home, or a restore has written to it, since the latest EndRestoredTokens.
func HasTokens(home string) bool {
	_, err := os.Stat(agentclient.GetOwnerTokenPath(home))
	return HasRestoredTokens(home) || !errors.Is(err, fs.ErrNotExist)
}

// CheckTokensCanEnd returns the error that EndRestoredTokens would return because of a running agent or an unreadable account file.
func CheckTokensCanEnd(home string) error {
	if !hasTokenFiles(home) {
		return nil
	}
	if err := store.CheckUnlocked(store.GetDirectory(home)); err != nil {
		return fmt.Errorf(runningAgentFormat, err)
	}
	switch err := checkIdentityFile(home, "accounts.json"); {
	case isDamageError(err):
		return fmt.Errorf("%w\nthe join needs that file to end this home's tokens: repair it with `sketchmix studio restore`, or move it away. "+
			"Each workspace then gets an account named restored-ID, which `sketchmix studio account list` shows", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	tables, err := migrate.OpenHome(home, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	return tables.Close()
}

const runningAgentFormat = "stop the agent before you join, because the join ends this home's tokens and workers: %w"

// hasTokenFiles is also true if the owner has deleted the built-in owner's token, or if EndRestoredTokens was interrupted.
func hasTokenFiles(home string) bool {
	return HasTokens(home) || slices.ContainsFunc([]string{records.FileName, "accounts.json", "workers.json", "lan.pem"}, func(name string) bool {
		_, err := os.Stat(filepath.Join(pki.GetIdentityDirectory(home), name))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// EndRestoredTokens ends the tokens, sessions, workers and LAN key of home, which a lost machine may have too: home may have been
// restored from its backup, or from a disk image, which leaves no trace. It fails if an agent runs in home, which would keep them
// in memory.
func EndRestoredTokens(home string) error {
	if !hasTokenFiles(home) {
		return nil
	}
	lock, err := store.Lock(store.GetDirectory(home))
	if err != nil {
		return fmt.Errorf(runningAgentFormat, err)
	}
	defer lock.Close()
	tables, err := migrate.OpenHome(home, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	err = errors.Join(account.EndTokens(home, tables), tables.Close())
	for _, name := range []string{"workers.json", "lan.pem"} {
		err = errors.Join(err, atomicfile.RemoveAll(filepath.Join(pki.GetIdentityDirectory(home), name)))
	}
	if err != nil {
		return err
	}
	return atomicfile.RemoveAll(getRestoreMarkerPath(home))
}
