package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
)

// getRestoreMarkerPath returns the empty file that exists while the tokens of home are those of the machine that wrote a backup.
func getRestoreMarkerPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "restored-tokens-1")
}

// markTokensRestored also ends the built-in owner's token, which that machine's disk holds in plain text.
func markTokensRestored(home string) error {
	return errors.Join(account.EndOwnerToken(home), atomicfile.WriteFile(getRestoreMarkerPath(home), nil))
}

// HasRestoredTokens reports whether home accepts the tokens and workers of a backup.
func HasRestoredTokens(home string) bool {
	_, err := os.Stat(getRestoreMarkerPath(home))
	return !errors.Is(err, fs.ErrNotExist)
}

// EndRestoredTokens ends the tokens, sessions, workers and LAN key of home, because the machine that wrote its backup may be lost.
// No agent may run in home.
func EndRestoredTokens(home string) error {
	err := account.EndTokens(home)
	for _, name := range []string{"workers.json", "lan.pem"} {
		err = errors.Join(err, atomicfile.RemoveAll(filepath.Join(pki.GetIdentityDirectory(home), name)))
	}
	if err != nil {
		return err
	}
	return atomicfile.RemoveAll(getRestoreMarkerPath(home))
}
