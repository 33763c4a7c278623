// Package account holds the named users of an agent's local API. Only the hashes of their tokens are stored, except for
// the token of the built-in owner. Each account also has a session token, which is valid until the agent stops.
package account

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

const (
	// OwnerName is the name of the built-in account.
	OwnerName       = "owner"
	formatVersion   = 1
	maxNameBytes    = 128
	maxAccountCount = 1000
)

type record struct {
	Name      string `json:"name"`
	IsOwner   bool   `json:"is_owner"`
	TokenHash []byte `json:"token_hash"`

	sessionToken string
}

func (r record) getAccount() *apiv1.Account {
	if r.IsOwner {
		return &apiv1.Account{Name: r.Name, Role: apiv1.AccountRole_ACCOUNT_ROLE_OWNER}
	}
	return &apiv1.Account{Name: r.Name, Role: apiv1.AccountRole_ACCOUNT_ROLE_DESIGNER}
}

type file struct {
	FormatVersion int      `json:"format_version"`
	Accounts      []record `json:"accounts"`
}

// Registry is safe for concurrent use. A request that it refuses is an *apiv1.Refusal.
type Registry struct {
	path  string
	mutex sync.Mutex
	// records begins with the built-in owner, which is not in the file.
	records []record
}

// Open reads the accounts of home, and creates the owner token if there is none.
func Open(home string) (*Registry, error) {
	token, err := openOwnerToken(agentclient.GetOwnerTokenPath(home))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(pki.GetIdentityDirectory(home), "accounts.json")
	var stored file
	if err := jsonfile.ReadFile(path, formatVersion, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	owner := record{Name: OwnerName, IsOwner: true, TokenHash: hashToken(token)}
	records := append([]record{owner}, stored.Accounts...)
	for i := range records {
		records[i].sessionToken = rand.Text()
	}
	return &Registry{path: path, records: records}, nil
}

func openOwnerToken(path string) (string, error) {
	encoded, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if token := strings.TrimSpace(string(encoded)); token != "" {
		return token, nil
	}
	token := rand.Text()
	return token, atomicfile.WriteFile(path, []byte(token+"\n"))
}

func hashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// FindAccount returns the account that has token as its token or its session token, or nil.
func (r *Registry) FindAccount(token string) *apiv1.Account {
	hash := hashToken(token)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, candidate := range r.records {
		if subtle.ConstantTimeCompare(candidate.TokenHash, hash)|subtle.ConstantTimeCompare([]byte(candidate.sessionToken), []byte(token)) == 1 {
			return candidate.getAccount()
		}
	}
	return nil
}

// GetSessionToken returns the session token of the named account, or "" if there is no such account.
func (r *Registry) GetSessionToken(name string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := r.findIndex(name); index >= 0 {
		return r.records[index].sessionToken
	}
	return ""
}

// ListAccounts returns all accounts in order of creation.
func (r *Registry) ListAccounts() []*apiv1.Account {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	accounts := make([]*apiv1.Account, len(r.records))
	for i, stored := range r.records {
		accounts[i] = stored.getAccount()
	}
	return accounts
}

// AddAccount creates an account and returns its token. An unspecified role is that of a designer.
func (r *Registry) AddAccount(account *apiv1.Account) (string, error) {
	name := account.GetName()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case name == "" || len(name) > maxNameBytes || name != strings.TrimSpace(name) || strings.ContainsFunc(name, unicode.IsControl):
		return "", apiv1.NewInvalidRequest("account name %q must have 1 to %d bytes, no control character and no surrounding space", name, maxNameBytes)
	case r.findIndex(name) >= 0:
		return "", apiv1.NewInvalidRequest("account %q exists; remove it first to replace its token", name)
	case len(r.records) >= maxAccountCount:
		return "", apiv1.NewInvalidRequest("the studio has %d accounts, which is the limit; remove one first", len(r.records))
	}
	token := rand.Text()
	added := record{Name: name, IsOwner: account.GetRole() == apiv1.AccountRole_ACCOUNT_ROLE_OWNER, TokenHash: hashToken(token), sessionToken: rand.Text()}
	return token, r.replaceRecords(append(slices.Clone(r.records), added))
}

// RemoveAccount deletes an account. Its token stops working at once.
func (r *Registry) RemoveAccount(name string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch index := r.findIndex(name); index {
	case -1:
		return apiv1.NewInvalidRequest("no account is named %q; see `sketchmix studio account list`", name)
	case 0:
		return apiv1.NewInvalidRequest("account %q is built in; to replace its token, delete identity/owner-token and restart the agent", name)
	default:
		return r.replaceRecords(slices.Delete(slices.Clone(r.records), index, index+1))
	}
}

func (r *Registry) findIndex(name string) int {
	return slices.IndexFunc(r.records, func(candidate record) bool { return strings.EqualFold(candidate.Name, name) })
}

func (r *Registry) replaceRecords(records []record) error {
	err := jsonfile.WriteFile(r.path, file{FormatVersion: formatVersion, Accounts: records[1:]})
	if err == nil {
		r.records = records
	}
	return err
}
