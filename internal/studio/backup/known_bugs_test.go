package backup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

func TestKnownBugRestoreReturnsALedgerEntryThatAReleaseDeleted(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	overhead, abortedUpload := &apiv1.LedgerEntry{UnixMs: 1, SizeBytes: 10}, &apiv1.LedgerEntry{UnixMs: 2, SizeBytes: 20, Mix: 7}
	archive := archiveStore(t, home, func(records *store.Store) { putLedgerEntries(t, records, overhead, abortedUpload) })
	// A deletion by 178d49d leaves no tombstone.
	require.NoError(t, os.RemoveAll(store.GetDirectory(home)))
	useStore(t, home, func(records *store.Store) { putLedgerEntries(t, records, overhead) })
	restoreHome(t, archive, home)
	var violation error
	if sizes := readLedger(t, home); !slices.Equal(sizes, []uint64{10}) {
		violation = fmt.Errorf("the ledger has the sizes %v, expected [10]", sizes)
	}
	knownbug.ExpectFailure(t, "release-ledger-deletion", violation)
}

func TestKnownBugRestoreReturnsAnAccountThatAReleaseRemoved(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 1, "accounts": [{"name": "maria"}]}`)
	archive := archiveHome(t, home)
	// A removal by 178d49d leaves no record of the account's ID.
	writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 1, "accounts": []}`)
	restoreHome(t, archive, home)
	var violation error
	if len(describeAccounts(t, home)) > 1 {
		violation = errors.New("the removed account is listed again")
	}
	knownbug.ExpectFailure(t, "release-account-removal", violation)
}

func TestKnownBugRestorePrefersTheChangeOfAFastClock(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	lostHome := copyHome(t, home)
	setStyle := func(home, style string, now time.Time) {
		require.NoError(t, useRecords(home, func(tables *records.Store) error {
			return tables.Update(func(batch *records.Batch) error {
				batch.SetBaseVersion(uint64(now.UnixMicro()))
				account.DefaultStyleTable.Put(batch, account.OwnerName, style)
				return nil
			})
		}))
	}
	setStyle(lostHome, "earlier", time.Now().Add(time.Hour))
	setStyle(home, "later", time.Now())
	restoreHome(t, archiveHome(t, lostHome), home)
	var violation error
	useWorkspaces(t, home, func(accounts *account.Registry, _ *workspace.Store) {
		if style := accounts.ListAccounts()[0].DefaultStyle; style != "later" {
			violation = fmt.Errorf("the default style is %q, expected \"later\"", style)
		}
	})
	knownbug.ExpectFailure(t, "restore-clock", violation)
}
