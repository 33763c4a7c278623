package account

import (
	"crypto/rand"
	"crypto/subtle"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// maxSessionCount bounds an account's sessions of each kind. It is far above one person's browsers; the oldest ends first.
const maxSessionCount = 32

var errTokenInvalid = apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID,
	"the token belongs to no account, or its session has ended")

// GetPublishedToken returns the token of the built-in owner that the agent publishes in its home. It ends with the agent.
func (r *Registry) GetPublishedToken() string { return r.publishedToken }

// findHash returns the first valid token hash that isMatch accepts and the index of its account, or nil.
// The caller holds the mutex.
func (r *Registry) findHash(isMatch func(hash []byte) bool) (hash []byte, accountIndex int) {
	if hash := agentclient.HashToken(r.publishedToken); isMatch(hash) {
		return hash, 0
	}
	for i, candidate := range r.accounts {
		for _, hashes := range [][][]byte{{candidate.TokenHash}, candidate.DurableSessions, candidate.transientSessions} {
			if index := slices.IndexFunc(hashes, isMatch); index >= 0 {
				return hashes[index], i
			}
		}
	}
	return nil, 0
}

func newTokenMatcher(token string) func(hash []byte) bool {
	expected := agentclient.HashToken(token)
	return func(hash []byte) bool { return subtle.ConstantTimeCompare(hash, expected) == 1 }
}

// Authenticate returns the account that has token as its own or as that of a session.
func (r *Registry) Authenticate(token string) (Account, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hash, index := r.findHash(newTokenMatcher(token)); hash != nil {
		return r.accounts[index], nil
	}
	return Account{}, errTokenInvalid
}

// FindProofKey returns the hash of the valid token that has keyID, or nil. See agentclient.NewProofHandler.
func (r *Registry) FindProofKey(keyID string) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hash, _ := r.findHash(func(hash []byte) bool { return agentclient.GetKeyID(hash) == keyID })
	return hash
}

// OpenSession returns a session token of the account of token. Unless isDurable, the session ends with the agent. A token
// that is already such a session is returned itself, so that closing the session also ends the link that held it.
func (r *Registry) OpenSession(token string, isDurable bool) (string, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isMatch := newTokenMatcher(token)
	hash, index := r.findHash(isMatch)
	if hash == nil {
		return "", errTokenInvalid
	}
	accounts := slices.Clone(r.accounts)
	holder := &accounts[index]
	if slices.ContainsFunc(holder.transientSessions, isMatch) ||
		(isDurable && slices.ContainsFunc(holder.DurableSessions, isMatch)) {
		return token, nil
	}
	session := rand.Text()
	addHash := func(hashes [][]byte, added []byte) [][]byte {
		return append(slices.Clone(hashes[max(0, len(hashes)+1-maxSessionCount):]), added)
	}
	if !isDurable || token == r.publishedToken {
		r.accounts[index].transientSessions = addHash(holder.transientSessions, agentclient.HashToken(session))
		r.accounts[index].transientParents = addHash(holder.transientParents, hash)
		return session, nil
	}
	holder.DurableSessions = addHash(holder.DurableSessions, agentclient.HashToken(session))
	return session, r.storeAccounts(accounts)
}

// CloseSession ends the session that has token, and those that it has opened. It refuses any other token.
func (r *Registry) CloseSession(token string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isMatch := newTokenMatcher(token)
	hash, index := r.findHash(isMatch)
	if hash == nil || token == r.publishedToken || isMatch(r.accounts[index].TokenHash) {
		return apiv1.NewInvalidRequest("the token is not that of a session; an account's own token ends when it is reset")
	}
	accounts := slices.Clone(r.accounts)
	holder := &accounts[index]
	holder.DurableSessions = slices.DeleteFunc(slices.Clone(holder.DurableSessions), isMatch)
	sessions, parents := holder.transientSessions, holder.transientParents
	holder.transientSessions, holder.transientParents = nil, nil
	for i, session := range sessions {
		if !isMatch(session) && !isMatch(parents[i]) {
			holder.transientSessions = append(holder.transientSessions, session)
			holder.transientParents = append(holder.transientParents, parents[i])
		}
	}
	return r.storeAccounts(accounts)
}
