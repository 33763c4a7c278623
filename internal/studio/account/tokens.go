package account

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// TokenTable has account IDs as keys.
var TokenTable = records.NewTable[Token]("account_tokens")

// Token is valid only under the studio's key with KeyFingerprint. So a join also ends the tokens that a later restore adds.
type Token struct {
	Hash           []byte `json:"hash"`
	KeyFingerprint []byte `json:"key_fingerprint"`
}

// listTokenHashes returns the valid tokens by account ID.
func (r *Registry) listTokenHashes() (map[string][]byte, error) {
	tokens, err := TokenTable.List(r.records)
	hashes := map[string][]byte{}
	for id, token := range tokens {
		if bytes.Equal(token.KeyFingerprint, r.keyFingerprint) {
			hashes[id] = token.Hash
		}
	}
	return hashes, err
}

// grantToken replaces the token of an account.
func (r *Registry) grantToken(batch *records.Batch, accountID, token string) {
	TokenTable.Put(batch, accountID, Token{agentclient.HashToken(token), r.keyFingerprint})
}

func createOwnerToken(home string) error {
	if token, err := agentclient.ReadOwnerToken(home); token != "" || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	return atomicfile.WriteFile(agentclient.GetOwnerTokenPath(home), []byte(rand.Text()+"\n"))
}

// EndTokens ends every token and session of home, and keeps the accounts. No Registry may be open.
func EndTokens(home string, store *records.Store) error {
	err := store.Update(func(batch *records.Batch) error {
		tokens, err := TokenTable.List(batch)
		for id := range tokens {
			TokenTable.Delete(batch, id)
		}
		return err
	})
	return errors.Join(err, DiscardOwnerToken(home))
}

// DiscardOwnerToken deletes the owner token of a home whose key is replaced.
func DiscardOwnerToken(home string) error {
	return atomicfile.RemoveAll(agentclient.GetOwnerTokenPath(home))
}

// EndAllTokens ends the token and the sessions of every account but the built-in owner.
func (r *Registry) EndAllTokens() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.updateLocked(func(batch *records.Batch) {
		for _, listed := range r.accounts[1:] {
			TokenTable.Delete(batch, listed.ID)
		}
		batch.UseReserve()
	})
}
