package account

// This file keeps the token of the built-in owner, which is a file that the agent replicates. The owner revokes it by deleting that file.

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// RevokedOwnerTokenTable has, by the hexadecimal hash of a token, the ID of its revocation in the decision log.
var RevokedOwnerTokenTable = records.NewTable[uint64]("revoked_owner_tokens")

// getOwnerTokenMarkerPath returns the file with the hash of the owner token that home has last had. It is neither replicated nor in a
// backup, so a home that never had a token, or has lost its identity directory, revokes nothing.
func getOwnerTokenMarkerPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), ".owner-token-hash")
}

// unknownHash is the content of that file after the deletion of a token that the home has not tracked.
const unknownHash = "unknown"

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// readOwnerTokenHash returns nil if home has no owner token.
func readOwnerTokenHash(home string) ([]byte, error) {
	token, err := agentclient.ReadOwnerToken(home)
	if token == "" {
		return nil, ignoreNotExist(err)
	}
	return agentclient.HashToken(token), err
}

// beginTracking marks a home that has run this release. One that has run only release 2f407166 has no hash of a deleted token, so it
// revokes the next token that the other home sends.
func beginTracking(home string, store *records.Store, lacksToken bool) error {
	path := filepath.Join(pki.GetStateDirectory(home), ".tracks-owner-token")
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if lacksToken && len(store.ListRecords()) > 0 {
		if err := atomicfile.WriteFile(getOwnerTokenMarkerPath(home), []byte(unknownHash)); err != nil {
			return err
		}
	}
	_ = atomicfile.WriteFile(path, nil) // A full disk must not block a revocation, and the next call tries again.
	return nil
}

// TrackOwnerToken records the revocation of an owner token that was deleted from home since the last call. A home in either role calls
// it at its start, and before and after the token is written.
func TrackOwnerToken(home string, store *records.Store) error {
	markerPath := getOwnerTokenMarkerPath(home)
	trackedHash, markerErr := os.ReadFile(markerPath)
	hash, err := readOwnerTokenHash(home)
	if err := cmp.Or(err, ignoreNotExist(markerErr)); err != nil {
		return err
	} else if err := beginTracking(home, store, hash == nil && trackedHash == nil); err != nil {
		return err
	}
	switch isUnknown := string(trackedHash) == unknownHash; {
	case bytes.Equal(hash, trackedHash), isUnknown && hash == nil:
		return nil
	case isUnknown:
		trackedHash = hash
	case hash != nil:
		return atomicfile.WriteFile(markerPath, hash)
	}
	err = store.Update(func(batch *records.Batch) error {
		batch.UseReserve()
		RevokedOwnerTokenTable.Put(batch, hex.EncodeToString(trackedHash), max(1, mathrand.Uint64()))
		return nil
	})
	if err != nil {
		return err
	}
	return atomicfile.RemoveAll(markerPath)
}

// findOwnerTokenHashLocked returns nil unless the home has an owner token that is neither revoked nor suspended.
func (r *Registry) findOwnerTokenHashLocked(isSuspended func(hash []byte) bool) []byte {
	hash := r.ownerTokenHash
	if hash == nil || !RevokedOwnerTokenTable.IsUnknown(r.records, hex.EncodeToString(hash)) || isSuspended(hash) {
		return nil
	}
	return hash
}

// renewOwnerTokenLocked replaces an owner token that is not valid, which the owner could otherwise not do on a running agent. No
// suspension covers a token that this process has created.
func (r *Registry) renewOwnerTokenLocked() error {
	if err := r.loadLocked(); err != nil || r.accounts[0].tokenHash != nil {
		return err
	}
	isRevoked := !RevokedOwnerTokenTable.IsUnknown(r.records, hex.EncodeToString(r.ownerTokenHash))
	if r.ownerTokenHash == nil || isRevoked || !bytes.Equal(r.ownerTokenHash, r.createdTokenHash) {
		token := rand.Text()
		if err := cmp.Or(atomicfile.RemoveAll(getOwnerTokenMarkerPath(r.home)), // This token replaces an untracked one, and is not its copy.
			atomicfile.WriteFile(agentclient.GetOwnerTokenPath(r.home), []byte(token+"\n"))); err != nil {
			return err
		}
		r.createdTokenHash = agentclient.HashToken(token)
		r.ownerTokenHash = r.createdTokenHash
	}
	return errors.Join(TrackOwnerToken(r.home, r.records), r.updateLocked(func(batch *records.Batch) {
		access.RecordGrant(batch, access.Tokens, hex.EncodeToString(r.ownerTokenHash))
	}))
}

// DiscardOwnerToken deletes the owner token of home without a revocation, for a home whose key is replaced.
func DiscardOwnerToken(home string) error {
	return errors.Join(atomicfile.RemoveAll(getOwnerTokenMarkerPath(home)), atomicfile.RemoveAll(agentclient.GetOwnerTokenPath(home)))
}
