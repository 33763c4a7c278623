package account

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// RestoreWithoutTokens adds the accounts of sourceHome that have one of accountIDs to home. They have no usable token or session
// until ResetToken is called. An account whose name is in use gets a suffix.
func RestoreWithoutTokens(sourceHome, home string, accountIDs []string) error {
	source, sourceErr := Open(sourceHome)
	destination, err := Open(home)
	if err := errors.Join(sourceErr, err); err != nil {
		return err
	}
	for _, restored := range source.accounts {
		restored.ID = restored.GetID()
		hasSameID := func(other Account) bool { return other.GetID() == restored.ID }
		if !slices.Contains(accountIDs, restored.ID) || slices.ContainsFunc(destination.accounts, hasSameID) {
			continue
		}
		if destination.findIndex(restored.Name) >= 0 {
			restored.Name = fmt.Sprintf("%.24s-restored-%.6s", restored.Name, restored.ID)
		}
		restored.TokenHash, restored.DurableSessions = agentclient.HashToken(rand.Text()), nil
		destination.accounts = append(destination.accounts, restored)
	}
	return destination.storeAccounts(destination.accounts)
}
