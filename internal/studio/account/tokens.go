package account

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"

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
	// Name is the account's at that time, in lower case. Release 2f407166 does not set it.
	Name string `json:"name,omitempty"`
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
func (r *Registry) grantToken(batch *records.Batch, holder Identity, token string, isWithoutAgent bool) {
	access.PrepareGrant(batch, access.Tokens, holder.foldName())
	TokenTable.Put(batch, holder.ID, Token{agentclient.HashToken(token), r.keyFingerprint, holder.foldName(), isWithoutAgent})
	access.RecordGrant(batch, access.Tokens, hex.EncodeToString(agentclient.HashToken(token)))
}

func (i Identity) foldName() string { return strings.ToLower(i.Name) }

// getGrantedName returns the name under which an account's token was issued, which outlasts renameDuplicates.
func getGrantedName(reader records.Reader, holder Identity) string {
	token, _, _ := TokenTable.Get(reader, holder.ID) // loadLocked reports an invalid record.
	return cmp.Or(token.Name, holder.foldName())
}

// revokeName ends the earlier tokens of that name which the home lacks.
func (r *Registry) revokeName(batch *records.Batch, revoked Identity) {
	var otherIDs []string
	for _, other := range r.accounts {
		if other.ID != revoked.ID && getGrantedName(batch, other.Identity) == revoked.foldName() {
			otherIDs = append(otherIDs, other.ID)
		}
	}
	access.RevokeName(batch, access.Tokens, revoked.foldName(), otherIDs...)
}

// deleteRevokedTokens ends the tokens that a merge has added after the revocation of their name. The accounts stay.
func (r *Registry) deleteRevokedTokens(batch *records.Batch) {
	isRevoked := access.NewNameCheck(batch, access.Tokens)
	for _, holder := range r.accounts {
		if token := records.FindRecord(batch, TokenTable.GetName(), holder.ID); len(token.Value) > 0 && isRevoked(getGrantedName(batch, holder.Identity), token) {
			TokenTable.Delete(batch, holder.ID)
			batch.UseReserve()
		}
	}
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
