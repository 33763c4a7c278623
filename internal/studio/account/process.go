package account

import (
	"crypto/rand"
	"sync"

	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// ProcessTokens holds the tokens that end with a process, and outlast its changes between agent and standby.
type ProcessTokens struct {
	home string
	// publishedToken is one of the built-in owner.
	publishedToken string
	// mutex guards transientSessions, and the fields of each Registry of the process. It is held across each update of the tables.
	mutex sync.Mutex
	// transientSessions is in order of creation.
	transientSessions []Session
	// createdTokenHash is that of the last owner token that the process has written.
	createdTokenHash []byte
}

// NewProcessTokens returns the tokens of a process that has just started in home.
func NewProcessTokens(home string) *ProcessTokens {
	return &ProcessTokens{home: home, publishedToken: rand.Text()}
}

// GetPublishedToken returns the token of the built-in owner that the process publishes in its home.
func (p *ProcessTokens) GetPublishedToken() string { return p.publishedToken }

// ResolveToken returns token or, if that belongs to this process, the one that it stands for in the studio's other home.
func (p *ProcessTokens) ResolveToken(token string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.resolveTokenLocked(token)
}

func (p *ProcessTokens) resolveTokenLocked(token string) string {
	isMatch := newTokenMatcher(token)
	if index := findSession(p.transientSessions, isMatch); index >= 0 {
		return p.transientSessions[index].parentToken
	} else if isMatch(agentclient.HashToken(p.publishedToken)) {
		token, _ = agentclient.ReadOwnerToken(p.home) // The agent refuses an empty token.
	}
	return token
}
