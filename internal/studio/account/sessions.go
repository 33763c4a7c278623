package account

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"encoding/hex"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// maxSessionCount bounds an account's sessions of each kind. It is far above one person's browsers; the oldest ends first.
const maxSessionCount = 32

// SessionTable holds the durable sessions by Session.GetKey.
var SessionTable = records.NewTable[Session]("account_sessions").WithFinalDeletion()

// Session is valid while an account has the token with TokenHash. A transient one also ends with the session that has opened it.
type Session struct {
	Hash      []byte `json:"hash"`
	TokenHash []byte `json:"token_hash"`
	// parentHash is the hash of the token that opened a transient session.
	parentHash []byte
	// parentToken is that token, or the owner's for the published one. A standby sends it to the agent instead of the session's.
	parentToken string
}

// GetKey returns the session's key in SessionTable.
func (s Session) GetKey() string { return hex.EncodeToString(s.Hash) }

var errTokenInvalid = apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID,
	"the token belongs to no account, or its session has ended")

// findHashLocked returns the first valid token hash that isMatch accepts and the index of its account, or nil.
func (r *Registry) findHashLocked(isMatch func(hash []byte) bool) (hash []byte, accountIndex int) {
	if hash := agentclient.HashToken(r.publishedToken); isMatch(hash) {
		return hash, 0
	}
	var session Session
	for _, sessions := range [][]Session{r.durableSessions, r.transientSessions} {
		if index := findSession(sessions, isMatch); index >= 0 {
			session = sessions[index]
		}
	}
	if session.parentHash != nil {
		if parentHash, _ := r.findHashLocked(func(hash []byte) bool { return bytes.Equal(hash, session.parentHash) }); parentHash == nil {
			return nil, 0
		}
	}
	for i, candidate := range r.accounts {
		switch {
		case candidate.tokenHash == nil:
		case isMatch(candidate.tokenHash):
			return candidate.tokenHash, i
		case bytes.Equal(candidate.tokenHash, session.TokenHash):
			return session.Hash, i
		}
	}
	return nil, 0
}

func findSession(sessions []Session, isMatch func(hash []byte) bool) int {
	return slices.IndexFunc(sessions, func(session Session) bool { return isMatch(session.Hash) })
}

// findEvictedHash returns the hash of the session that a further one for tokenHash replaces, or nil.
func findEvictedHash(sessions []Session, tokenHash []byte) []byte {
	sessions = slices.DeleteFunc(slices.Clone(sessions), func(other Session) bool { return !bytes.Equal(other.TokenHash, tokenHash) })
	if len(sessions) < maxSessionCount {
		return nil
	}
	return sessions[0].Hash
}

func newTokenMatcher(token string) func(hash []byte) bool {
	expected := agentclient.HashToken(token)
	return func(hash []byte) bool { return subtle.ConstantTimeCompare(hash, expected) == 1 }
}

// Authenticate returns the account that has token as its own or as that of a session.
func (r *Registry) Authenticate(token string) (Account, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hash, index := r.findHashLocked(newTokenMatcher(token)); hash != nil {
		return r.accounts[index], nil
	}
	return Account{}, errTokenInvalid
}

// FindProofKey returns the hash of the valid token that has keyID, or nil. See agentclient.NewProofHandler.
func (r *Registry) FindProofKey(keyID string) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hash, _ := r.findHashLocked(func(hash []byte) bool { return agentclient.GetKeyID(hash) == keyID })
	return hash
}

// OpenSession returns a session token of the account of token. Unless isDurable, the session ends with the process. A token
// that is already such a session is returned itself, so that closing the session also ends the link that held it.
func (r *Registry) OpenSession(token string, isDurable bool) (string, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isMatch := newTokenMatcher(token)
	hash, index := r.findHashLocked(isMatch)
	if hash == nil {
		return "", errTokenInvalid
	}
	if findSession(r.transientSessions, isMatch) >= 0 || (isDurable && findSession(r.durableSessions, isMatch) >= 0) {
		return token, nil
	}
	sessionToken := rand.Text()
	added := Session{Hash: agentclient.HashToken(sessionToken), TokenHash: r.accounts[index].tokenHash, parentHash: hash}
	if !isDurable || token == r.publishedToken {
		added.parentToken = r.resolveTokenLocked(token)
		evictedHash := findEvictedHash(r.transientSessions, added.TokenHash)
		r.transientSessions = slices.DeleteFunc(append(r.transientSessions, added),
			func(other Session) bool { return bytes.Equal(other.Hash, evictedHash) })
		return sessionToken, nil
	}
	return sessionToken, r.updateLocked(func(batch *records.Batch) {
		if evictedHash := findEvictedHash(r.durableSessions, added.TokenHash); evictedHash != nil {
			SessionTable.Delete(batch, Session{Hash: evictedHash}.GetKey())
		}
		SessionTable.Put(batch, added.GetKey(), added)
		access.RecordGrant(batch, access.Tokens, added.GetKey())
	})
}

// IsDurableSession reports whether token is that of a session which other copies of the home may have too.
func (r *Registry) IsDurableSession(token string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return findSession(r.durableSessions, newTokenMatcher(token)) >= 0
}

// CloseSession ends the session that has token, and those that it has opened. It refuses any other token.
func (r *Registry) CloseSession(token string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isMatch := newTokenMatcher(token)
	hash, index := r.findHashLocked(isMatch)
	if hash == nil || token == r.publishedToken || isMatch(r.accounts[index].tokenHash) {
		return apiv1.NewInvalidRequest("the token is not that of a session; an account's own token ends when it is reset")
	}
	r.transientSessions = slices.DeleteFunc(r.transientSessions,
		func(other Session) bool { return isMatch(other.Hash) || isMatch(other.parentHash) })
	if findSession(r.durableSessions, isMatch) < 0 {
		return nil
	}
	return r.updateLocked(func(batch *records.Batch) {
		SessionTable.Delete(batch, Session{Hash: hash}.GetKey())
		batch.UseReserve()
	})
}
