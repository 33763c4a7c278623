package account

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// RestoreWithoutTokens adds the accounts of sourceHome to home, except those that home has removed. They have no usable token or
// session until ResetToken is called. An account whose name is in use gets a suffix, unless the holder of that name has a recorded
// removal. That holder then gets one, and renamedAccounts has its new name.
func RestoreWithoutTokens(sourceHome, home string, hasKeptKey bool) (renamedAccounts []string, err error) {
	source, sourceErr := Open(sourceHome)
	destination, err := Open(home)
	if err := errors.Join(sourceErr, err); err != nil {
		return nil, err
	}
	// In a home that has kept its key, an empty style is the owner's choice.
	if !hasKeptKey {
		destination.accounts[0].DefaultStyle = cmp.Or(destination.accounts[0].DefaultStyle, source.accounts[0].DefaultStyle)
	}
	source.accounts = slices.DeleteFunc(source.accounts, func(archived Account) bool { return destination.IsRemoved(archived.GetID()) })
	for name, mixIDs := range source.removedMixes {
		destination.addRemovedMixes(name, mixIDs)
	}
	for id, mixIDs := range source.ownedMixes {
		destination.addOwnedMixes(id, mixIDs)
	}
	for _, restored := range source.accounts {
		restored.ID = restored.GetID()
		index := slices.IndexFunc(destination.accounts, func(other Account) bool { return other.GetID() == restored.ID })
		if holder := destination.findRemovedHolder(restored); holder != nil &&
			(index < 0 || destination.accounts[index].Name == formatPlaceholderName(restored.ID)) {
			holder.Name = fmt.Sprintf("%.24s-removed-%.6s", holder.Name, holder.GetID())
			renamedAccounts = append(renamedAccounts, holder.Name)
		}
		if index >= 0 {
			existing := &destination.accounts[index]
			if restored.DefaultStyleUnixMs > existing.DefaultStyleUnixMs {
				existing.DefaultStyle, existing.DefaultStyleUnixMs = restored.DefaultStyle, restored.DefaultStyleUnixMs
			}
			if !existing.isPlaceholder() || restored.isPlaceholder() {
				continue
			}
		}
		if destination.findIndex(restored.Name) >= 0 {
			restored.Name = fmt.Sprintf("%.24s-restored-%.6s", restored.Name, restored.ID)
		}
		restored.PredecessorMixes = mergeIDs(restored.PredecessorMixes,
			subtractIDs(destination.removedMixes[restored.Name], destination.ownedMixes[restored.ID]))
		if index >= 0 {
			existing := &destination.accounts[index]
			restored.TokenHash, restored.DurableSessions = existing.TokenHash, existing.DurableSessions
			// A token that was issued for a designer must not gain the owner role.
			restored.IsOwner, restored.IsTokenUnissued = restored.IsOwner && existing.IsTokenUnissued, existing.IsTokenUnissued
			*existing = restored
			continue
		}
		restored.replaceToken(rand.Text())
		destination.accounts = append(destination.accounts, restored)
	}
	return renamedAccounts, destination.storeAccounts(destination.accounts)
}

// findRemovedHolder returns the account that has the name of restored, if its removal is recorded and that of restored is not.
func (r *Registry) findRemovedHolder(restored Account) *Account {
	index := r.findIndex(restored.Name)
	if _, hasRemoval := r.ownedMixes[restored.GetID()]; hasRemoval || index < 0 {
		return nil
	}
	if _, hasRemoval := r.ownedMixes[r.accounts[index].GetID()]; !hasRemoval {
		return nil
	}
	return &r.accounts[index]
}

// AddRestoredPredecessorMixes keeps the accounts of home that sourceHome, an extracted backup, lacks from owning the mixes that the
// backup has under their names and without a designer_id. isRelated is set if the two homes share a key. No agent may run in home.
func AddRestoredPredecessorMixes(sourceHome, home string, mixIDsByName map[string][]string, isRelated bool) error {
	source, sourceErr := Open(sourceHome)
	destination, err := Open(home)
	if err := errors.Join(sourceErr, err); err != nil {
		return err
	}
	hasLostAccounts := isRelated && slices.ContainsFunc(source.accounts, Account.isPlaceholder)
	for index := range destination.accounts {
		existing := &destination.accounts[index]
		if hasLostAccounts && source.findIndex(existing.Name) < 0 && len(source.removedMixes[existing.Name]) == 0 {
			continue // The backup shows no other holder of the name, and may have lost this account.
		}
		if !slices.ContainsFunc(source.accounts, func(other Account) bool { return other.GetID() == existing.GetID() }) {
			existing.PredecessorMixes = mergeIDs(existing.PredecessorMixes, mixIDsByName[existing.Name])
		}
	}
	return destination.storeAccounts(destination.accounts)
}

// IsRemoved reports whether the registry records the removal of the account with id. It is false for an account that it still has,
// whose removal is known from a backup. A placeholder counts as such an account only after its token was issued.
func (r *Registry) IsRemoved(id string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, hasRemoval := r.ownedMixes[id]
	return hasRemoval && !slices.ContainsFunc(r.accounts, func(other Account) bool {
		return other.GetID() == id && (!other.isPlaceholder() || !other.IsTokenUnissued)
	})
}

func (a Account) isPlaceholder() bool { return a.Name == formatPlaceholderName(a.GetID()) }

func formatPlaceholderName(id string) string { return "restored-" + id }

// AddMissingAccounts adds a designer without a usable token for each of ids that no account of home has, so that the owner can hand
// over or remove that workspace. No agent may run in home.
func AddMissingAccounts(home string, ids []string) error {
	registry, err := Open(home)
	if err != nil {
		return err
	}
	accounts := slices.Clone(registry.accounts)
	for _, id := range ids {
		if !slices.ContainsFunc(accounts, func(other Account) bool { return other.GetID() == id }) {
			accounts = append(accounts, Account{
				Name: formatPlaceholderName(id), ID: id, TokenHash: agentclient.HashToken(rand.Text()), IsTokenUnissued: true,
			})
		}
	}
	if len(accounts) == len(registry.accounts) {
		return nil
	}
	return registry.storeAccounts(accounts)
}

// CheckFile returns the error that Open would return for the accounts in path.
func CheckFile(path string) error { return jsonfile.ReadFile(path, formatVersion, &file{}) }

// EndOwnerToken ends the built-in owner's token and its sessions. No agent may run in home.
func EndOwnerToken(home string) error {
	return atomicfile.RemoveAll(agentclient.GetOwnerTokenPath(home))
}

// EndTokensAbsentFrom ends the tokens and sessions of home that sourceHome, an extracted backup, lacks. It keeps the accounts. No
// agent may run in home.
func EndTokensAbsentFrom(sourceHome, home string) error {
	source, sourceErr := Open(sourceHome)
	destination, err := Open(home)
	if err := errors.Join(sourceErr, err); err != nil {
		return err
	}
	for index := range destination.accounts {
		existing := &destination.accounts[index]
		sourceIndex := slices.IndexFunc(source.accounts, func(other Account) bool { return bytes.Equal(other.TokenHash, existing.TokenHash) })
		switch {
		case sourceIndex >= 0:
			existing.DurableSessions = slices.DeleteFunc(existing.DurableSessions, func(hash []byte) bool {
				return !slices.ContainsFunc(source.accounts[sourceIndex].DurableSessions, func(other []byte) bool { return bytes.Equal(other, hash) })
			})
		case index == 0:
			err = EndOwnerToken(home)
		default:
			existing.replaceToken(rand.Text())
		}
	}
	return errors.Join(err, destination.storeAccounts(destination.accounts))
}

// EndTokens ends every token and session of home, and keeps the accounts. No agent may run in home.
func EndTokens(home string) error {
	if err := EndOwnerToken(home); err != nil {
		return err
	}
	registry, err := Open(home)
	if err != nil {
		return err
	}
	for index := 1; index < len(registry.accounts); index++ {
		registry.accounts[index].replaceToken(rand.Text())
	}
	return registry.storeAccounts(registry.accounts)
}
