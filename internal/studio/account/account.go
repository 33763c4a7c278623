// Package account holds the named users of an agent's local API and their sessions. Only the hashes of tokens are stored,
// except for the token of the built-in owner.
package account

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

const (
	// OwnerName is the name of the built-in account.
	OwnerName = "owner"
	// formatVersion 2 adds default styles, predecessors' mixes and durable sessions, and 3 the checksum.
	formatVersion = 3
	// maxNameBytes is the coordinator's limit on MixRequest.designer.
	maxNameBytes = 128
	// maxAccountCount bounds the search that each request makes.
	maxAccountCount = 1000
)

// Account is a copy of one user's record. Its slices are never modified.
type Account struct {
	Name         string `json:"name"`
	IsOwner      bool   `json:"is_owner"`
	TokenHash    []byte `json:"token_hash"`
	DefaultStyle string `json:"default_style,omitempty"`
	// DefaultStyleUnixMs orders the changes of DefaultStyle for a restore. It rises with each, whatever the clock shows.
	DefaultStyleUnixMs int64 `json:"default_style_unix_ms,omitempty"`
	// ID is empty while the account has its first token, from which GetID derives it.
	ID string `json:"id,omitempty"`
	// PredecessorMixes holds the IDs of the mixes that earlier accounts requested under the same name, and without a designer_id.
	PredecessorMixes []string `json:"predecessor_mixes,omitempty"`
	// IsPredecessorListPending is set until PredecessorMixes covers the coordinator's list of mixes. The account sends no request to
	// the coordinator before then.
	IsPredecessorListPending bool `json:"is_predecessor_list_pending,omitempty"`
	// IsTokenUnissued is set in an account from AddMissingAccounts until ResetToken is called.
	IsTokenUnissued bool `json:"is_token_unissued,omitempty"`
	// DurableSessions and transientSessions hold token hashes, oldest first. The latter end with the agent.
	DurableSessions   [][]byte `json:"sessions,omitempty"`
	transientSessions [][]byte
	// transientParents holds, for each of transientSessions, the hash of the token that opened it.
	transientParents [][]byte
}

// GetMessage returns the account as the API shows it.
func (a Account) GetMessage() *apiv1.Account {
	role := apiv1.AccountRole_ACCOUNT_ROLE_DESIGNER
	if a.IsOwner {
		role = apiv1.AccountRole_ACCOUNT_ROLE_OWNER
	}
	return &apiv1.Account{Name: a.Name, Role: role, DefaultStyle: a.DefaultStyle}
}

// GetID returns a file name that no other account has or will have, whatever its name.
func (a Account) GetID() string {
	if a.Name == OwnerName {
		return OwnerName // Its token can be replaced.
	}
	hash := sha256.Sum256(append([]byte("account ID\n"), a.TokenHash...))
	return cmp.Or(a.ID, hex.EncodeToString(hash[:12]))
}

// HasRequested reports whether this account made a request of its studio.
func (a Account) HasRequested(request *apiv1.MixRequest) bool {
	if id := request.GetDesignerId(); id != "" {
		return id == a.GetID()
	}
	return request.GetDesigner() == a.Name && !a.IsPredecessorListPending && !slices.Contains(a.PredecessorMixes, request.GetId())
}

type file struct {
	FormatVersion     int       `json:"format_version"`
	Accounts          []Account `json:"accounts"`
	OwnerDefaultStyle string    `json:"owner_default_style,omitempty"`
	// OwnerDefaultStyleUnixMs is the built-in owner's Account.DefaultStyleUnixMs.
	OwnerDefaultStyleUnixMs int64 `json:"owner_default_style_unix_ms,omitempty"`
	// OwnerSessions are valid only while the built-in owner's token has OwnerTokenHash.
	OwnerSessions  [][]byte `json:"owner_sessions,omitempty"`
	OwnerTokenHash []byte   `json:"owner_token_hash,omitempty"`
	// RemovedMixes holds, by name, the IDs of the mixes that removed accounts have requested.
	RemovedMixes map[string][]string `json:"removed_mixes,omitempty"`
	// OwnedMixes has the ID of every removed account, which no restore returns. It holds those of RemovedMixes that the account owned.
	OwnedMixes map[string][]string `json:"owned_mixes,omitempty"`
}

// Registry is safe for concurrent use.
type Registry struct {
	path           string
	publishedToken string

	mutex sync.Mutex
	// accounts begins with the built-in owner.
	accounts []Account
	// removedMixes and ownedMixes are as in file.
	removedMixes, ownedMixes map[string][]string
}

// Open reads the accounts of home, and creates the owner token if there is none.
func Open(home string) (*Registry, error) {
	token, err := openOwnerToken(agentclient.GetOwnerTokenPath(home))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(pki.GetIdentityDirectory(home), "accounts.json")
	var stored file
	if err := jsonfile.ReadAndMigrateFile(path, formatVersion, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	owner := Account{
		Name: OwnerName, IsOwner: true, TokenHash: agentclient.HashToken(token),
		DefaultStyle: stored.OwnerDefaultStyle, DefaultStyleUnixMs: stored.OwnerDefaultStyleUnixMs,
	}
	if slices.Equal(stored.OwnerTokenHash, owner.TokenHash) {
		owner.DurableSessions = stored.OwnerSessions
	}
	return &Registry{
		path: path, publishedToken: rand.Text(), accounts: append([]Account{owner}, stored.Accounts...), removedMixes: stored.RemovedMixes,
		ownedMixes: stored.OwnedMixes,
	}, nil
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

// ListAccounts returns all accounts in order of creation.
func (r *Registry) ListAccounts() []Account {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.accounts)
}

// ListMissingFiles returns the path of the registry's file if that is missing, and has held more than sessions.
func (r *Registry) ListMissingFiles() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return atomicfile.ListMissingFiles(map[string]bool{
		r.path: len(r.accounts) > 1 || r.accounts[0].DefaultStyle != "" || len(r.removedMixes)+len(r.ownedMixes) > 0,
	})
}

// AddAccount stores an account that has no token yet, and returns its token.
func (r *Registry) AddAccount(added Account) (string, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch name := added.Name; {
	case name == "" || len(name) > maxNameBytes || name != strings.TrimSpace(name) || strings.ContainsFunc(name, unicode.IsControl):
		return "", apiv1.NewInvalidRequest("account name %.140q must have 1 to %d bytes, no control character and no surrounding space",
			name, maxNameBytes)
	case r.findIndex(name) >= 0:
		return "", apiv1.NewInvalidRequest("account %q exists; choose another name, or reset its token", name)
	case len(r.accounts) >= maxAccountCount:
		return "", apiv1.NewInvalidRequest("the studio has %d accounts, which is the limit; remove one first", len(r.accounts))
	}
	token := rand.Text()
	added.TokenHash = agentclient.HashToken(token)
	added.PredecessorMixes = mergeIDs(added.PredecessorMixes, r.removedMixes[added.Name])
	return token, r.storeAccounts(append(slices.Clone(r.accounts), added))
}

// CompletePredecessorList adds mixIDs to the PredecessorMixes of pending. Only the first call has an effect, because the mixIDs of a
// later one can include the account's own mixes.
func (r *Registry) CompletePredecessorList(pending Account, mixIDs []string) (Account, error) {
	return r.updateAccount(pending.Name, func(changed *Account) {
		if changed.IsPredecessorListPending && changed.GetID() == pending.GetID() {
			changed.PredecessorMixes = mergeIDs(changed.PredecessorMixes, subtractIDs(mixIDs, r.ownedMixes[changed.GetID()]))
			changed.IsPredecessorListPending = false
		}
	})
}

// ResetToken gives an account a new token and ends its sessions. It keeps its ID and its mixes.
func (r *Registry) ResetToken(name string) (string, error) {
	if strings.EqualFold(name, OwnerName) {
		return "", errBuiltIn
	}
	token := rand.Text()
	_, err := r.updateAccount(name, func(changed *Account) {
		changed.replaceToken(token)
		changed.IsTokenUnissued = false
	})
	return token, err
}

func (a *Account) replaceToken(token string) {
	a.ID = a.GetID()
	a.TokenHash, a.DurableSessions, a.transientSessions, a.transientParents = agentclient.HashToken(token), nil, nil, nil
}

// SetDefaultStyle returns the changed account.
func (r *Registry) SetDefaultStyle(name, style string) (Account, error) {
	return r.updateAccount(name, func(changed *Account) {
		changed.DefaultStyle, changed.DefaultStyleUnixMs = style, max(time.Now().UnixMilli(), changed.DefaultStyleUnixMs+1)
	})
}

var errBuiltIn = apiv1.NewInvalidRequest(
	"account %q is built in; to replace its token, delete identity/owner-token and restart the agent", OwnerName)

// RemoveAccount deletes an account. Its token and its sessions stop working at once. removeData runs first, so that an interrupted
// removal leaves no data without an account, and can be repeated. No later account of that name owns the mixes with mixIDs.
func (r *Registry) RemoveAccount(name string, mixIDs []string, removeData func(accountID string) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch index := r.findIndex(name); index {
	case -1:
		return newUnknownAccountError(name)
	case 0:
		return errBuiltIn
	default:
		if err := removeData(r.accounts[index].GetID()); err != nil {
			return err
		}
		r.addRemovedMixes(r.accounts[index].Name, mergeIDs(mixIDs, r.accounts[index].PredecessorMixes))
		var ownedIDs []string
		if !r.accounts[index].IsPredecessorListPending {
			ownedIDs = subtractIDs(mixIDs, r.accounts[index].PredecessorMixes)
		}
		r.addOwnedMixes(r.accounts[index].GetID(), ownedIDs)
		return r.storeAccounts(slices.Delete(slices.Clone(r.accounts), index, index+1))
	}
}

func (r *Registry) addRemovedMixes(name string, mixIDs []string) {
	if r.removedMixes == nil {
		r.removedMixes = map[string][]string{}
	}
	if len(mixIDs) > 0 {
		r.removedMixes[name] = mergeIDs(r.removedMixes[name], mixIDs)
	}
}

func (r *Registry) addOwnedMixes(accountID string, mixIDs []string) {
	if r.ownedMixes == nil {
		r.ownedMixes = map[string][]string{}
	}
	r.ownedMixes[accountID] = mergeIDs(r.ownedMixes[accountID], mixIDs)
}

func subtractIDs(ids, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(excluded, id) })
}

func mergeIDs(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func newUnknownAccountError(name string) error {
	return apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_ACCOUNT_UNKNOWN, "no account is named %.140q", name)
}

func (r *Registry) updateAccount(name string, change func(*Account)) (Account, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.findIndex(name)
	if index < 0 {
		return Account{}, newUnknownAccountError(name)
	}
	accounts := slices.Clone(r.accounts)
	change(&accounts[index])
	return accounts[index], r.storeAccounts(accounts)
}

func (r *Registry) findIndex(name string) int {
	return slices.IndexFunc(r.accounts, func(candidate Account) bool { return strings.EqualFold(candidate.Name, name) })
}

func (r *Registry) storeAccounts(accounts []Account) error {
	owner := accounts[0]
	err := jsonfile.WriteFile(r.path, file{
		FormatVersion: formatVersion, Accounts: accounts[1:], RemovedMixes: r.removedMixes, OwnedMixes: r.ownedMixes,
		OwnerDefaultStyle: owner.DefaultStyle, OwnerDefaultStyleUnixMs: owner.DefaultStyleUnixMs,
		OwnerSessions: owner.DurableSessions, OwnerTokenHash: owner.TokenHash,
	})
	if err == nil {
		r.accounts = accounts
	}
	return err
}
