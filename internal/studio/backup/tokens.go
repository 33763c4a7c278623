package backup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// restoreMarkerFile exists while the tokens of a home are those of the machine that wrote a backup. It holds the digest of that
// archive, and then a random text, which identifies the later backups of this home.
const restoreMarkerFile = "restored-tokens-1"

func getRestoreMarkerPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), restoreMarkerFile)
}

// markTokensRestored also ends the built-in owner's token, which that machine's disk holds in plain text.
func markTokensRestored(home, archiveDigest string) error {
	return errors.Join(account.EndOwnerToken(home), atomicfile.WriteFile(getRestoreMarkerPath(home), []byte(archiveDigest+" "+rand.Text())))
}

// removeEnrollmentKeys deletes the keys of the joins of the machine that wrote the backup in staging. With one of them, a join with
// the used invitation would count as a repetition and keep that machine's key.
func removeEnrollmentKeys(staging string) error {
	names, err := fs.Glob(os.DirFS(pki.GetIdentityDirectory(staging)), "enrollment-*.pem")
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(pki.GetIdentityDirectory(staging), name)))
	}
	return err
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

// EndRestoredTokens ends the tokens, sessions, workers and LAN key of home, because the machine that wrote its backup may be lost.
// It fails if an agent runs in home, which would keep them in memory.
func EndRestoredTokens(home string) error {
	lock, err := store.Lock(store.GetDirectory(home))
	if err != nil {
		return fmt.Errorf("stop the agent before you join: this home was restored, and the join ends the old machine's tokens: %w", err)
	}
	defer lock.Close()
	err = account.EndTokens(home)
	for _, name := range []string{"workers.json", "lan.pem"} {
		err = errors.Join(err, atomicfile.RemoveAll(filepath.Join(pki.GetIdentityDirectory(home), name)))
	}
	if err != nil {
		return err
	}
	return atomicfile.RemoveAll(getRestoreMarkerPath(home))
}
