package account

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"

	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// TokenTable has account IDs as keys.
var TokenTable = records.NewTable[Token]("account_tokens")

// Token is valid only under the studio's key with KeyFingerprint. So a join also ends the tokens that a later restore adds.
type Token struct {
	Hash           []byte `json:"hash"`
	KeyFingerprint []byte `json:"key_fingerprint"`
	// IsIssuedWithoutAgent marks the token of ResetTokenWithoutAgent.
	IsIssuedWithoutAgent bool `json:"is_issued_without_agent,omitempty"`
}

// IsResetWithoutAgent reports whether record is a token of ResetTokenWithoutAgent. Its home may have missed a takeover long before, so
// only its time orders it.
func IsResetWithoutAgent(record records.Record) bool {
	var token Token
	return record.Table == TokenTable.GetName() && json.Unmarshal(record.Value, &token) == nil && token.IsIssuedWithoutAgent
}

// listTokenHashes returns the valid tokens by account ID.
func (r *Registry) listTokenHashes(isSuspended func(hash []byte) bool) (map[string][]byte, error) {
	tokens, err := TokenTable.List(r.records)
	hashes := map[string][]byte{}
	for id, token := range tokens {
		if bytes.Equal(token.KeyFingerprint, r.keyFingerprint) && !isSuspended(token.Hash) {
			hashes[id] = token.Hash
		}
	}
	return hashes, err
}

// grantToken replaces the token of an account.
func (r *Registry) grantToken(batch *records.Batch, accountID, token string, isWithoutAgent bool) {
	TokenTable.Put(batch, accountID, Token{agentclient.HashToken(token), r.keyFingerprint, isWithoutAgent})
	access.RecordGrant(batch, access.Tokens, hex.EncodeToString(agentclient.HashToken(token)))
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

// ReloadTokens applies the suspensions of package access.
func (r *Registry) ReloadTokens() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.renewOwnerTokenLocked()
}
