package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// HasTokens reports whether an agent has run in home since the latest EndRestoredTokens.
func HasTokens(home string) bool {
	_, err := os.Stat(agentclient.GetOwnerTokenPath(home))
	return !errors.Is(err, fs.ErrNotExist)
}

// CheckTokensCanEnd returns the error that EndRestoredTokens would return because of a running agent or an unreadable file.
func CheckTokensCanEnd(home string) error {
	return useRecords(home, func(*records.Store) error { return nil })
}

// EndRestoredTokens ends the tokens, sessions and LAN key of home, which a lost machine may have too: home may have been restored
// from its backup, or from a disk image, which leaves no trace. Its workers end with its key.
func EndRestoredTokens(home string) error {
	return useRecords(home, func(tables *records.Store) error {
		return errors.Join(account.EndTokens(home, tables), pki.RemoveLANIdentity(home), atomicfile.RemoveAll(getRestoreMarkerPath(home)))
	})
}

// useRecords does nothing in a home without an identity. It fails if an agent runs in home, which has the tokens in memory.
func useRecords(home string, use func(*records.Store) error) error {
	if _, err := os.Stat(pki.GetIdentityDirectory(home)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := store.CheckUnlocked(store.GetDirectory(home)); err != nil {
		return fmt.Errorf("stop the agent before you join, because the join ends this home's tokens and workers: %w", err)
	}
	tables, err := migrate.OpenHome(home, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	return errors.Join(use(tables), tables.Close())
}
