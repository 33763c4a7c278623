package backup

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// isMixOwnedAfterRestores restores a backup from before the loss of accounts.json, and then one from after recreateAccounts. It
// reports whether the designer still owns a mix without a designer_id.
func isMixOwnedAfterRestores(t *testing.T, recreateAccounts func(home string) error) bool {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	request := &apiv1.MixRequest{Id: "own", Designer: addDesigner(t, home).Name, Cohort: []*apiv1.Share{{Studio: "studio-a"}}}
	first := archiveStore(t, home, func(records *store.Store) {
		require.NoError(t, records.PutMix(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, Request: request}}}))
	})
	require.NoError(t, os.Remove(getIdentityPath(home, "accounts.json")))
	require.NoError(t, recreateAccounts(home))
	var second bytes.Buffer
	useStore(t, home, func(records *store.Store) { require.NoError(t, WriteArchive(&second, home, records)) })
	restoreHome(t, first, home)
	restoreHome(t, second.Bytes(), home)
	accounts, _ := openWorkspaces(t, home)
	return slices.ContainsFunc(accounts.ListAccounts(), func(listed account.Account) bool { return listed.HasRequested(request) })
}

func TestBackupWithPlaceholdersKeepsTheMixesOfALostAccount(t *testing.T) {
	require.True(t, isMixOwnedAfterRestores(t, func(home string) error { return account.AddMissingAccounts(home, []string{"0123abcd"}) }))
}

func TestKnownBugBackupWithRecreatedAccountsDisownsAMix(t *testing.T) {
	var violation error
	if !isMixOwnedAfterRestores(t, func(home string) error {
		accounts, _ := openWorkspaces(t, home)
		_, err := accounts.AddAccount(account.Account{Name: "kenji"})
		return err
	}) {
		violation = errors.New("the designer no longer owns the mix without a designer_id")
	}
	knownbug.ExpectFailure(t, "review10-join/03", violation)
}
