// Package account holds the named users of an agent's local API and their sessions. Only the hashes of tokens are stored,
// except for the token of the built-in owner.
package account

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// OwnerName is the name and the ID of the built-in account.
	OwnerName = "owner"
	// maxNameBytes is the coordinator's limit on MixRequest.designer.
	maxNameBytes = 128
	// maxAccountCount bounds the search that each request makes.
	maxAccountCount = 1000
)

// These tables have account IDs as keys. They are separate, so that a merge keeps the latest value of each.
var (
	IdentityTable     = records.NewTable[Identity]("accounts").WithFinalDeletion()
	OwnerRoleTable    = records.NewTable[bool]("account_owner_roles")
	DefaultStyleTable = records.NewTable[string]("account_default_styles")
)

// RequesterTable has, by request ID, the ID of the account that made a request without designer_id. Only a migration writes it.
var RequesterTable = records.NewTable[string]("migrated_requesters")

// Identity is the part of an account that no command changes.
type Identity struct {
	// ID is a file name that no other account has or will have.
	ID   string `json:"id"`
	Name string `json:"name"`
	// OwnsMixesByName is set in an account of an earlier release, whose requests may have no designer_id.
	OwnsMixesByName bool `json:"owns_mixes_by_name,omitempty"`
	// PredecessorMixes holds the IDs of such requests that earlier accounts made under the same name.
	PredecessorMixes []string `json:"predecessor_mixes,omitempty"`
}

// Account is a copy of one user's records. Its slices are never modified.
type Account struct {
	Identity

	IsOwner      bool
	DefaultStyle string
	// tokenHash is nil if the account has no valid token.
	tokenHash []byte
	// requesterIDs holds RequesterTable.
	requesterIDs map[string]string
}

// GetMessage returns the account as the API shows it.
func (a Account) GetMessage() *apiv1.Account {
	role := apiv1.AccountRole_ACCOUNT_ROLE_DESIGNER
	if a.IsOwner {
		role = apiv1.AccountRole_ACCOUNT_ROLE_OWNER
	}
	return &apiv1.Account{Name: a.Name, Role: role, DefaultStyle: a.DefaultStyle}
}

// GetID returns the account's permanent ID.
func (a Account) GetID() string { return a.ID }

// GetTokenKeyID identifies the account's present token. See agentclient.GetKeyID.
func (a Account) GetTokenKeyID() string { return agentclient.GetKeyID(a.tokenHash) }

// HasRequested reports whether this account made a request of its studio.
func (a Account) HasRequested(request *apiv1.MixRequest) bool {
	if id := cmp.Or(request.GetDesignerId(), a.requesterIDs[request.GetId()]); id != "" {
		return id == a.ID
	}
	return a.MatchesByName(request)
}

// MatchesByName reports whether an earlier release would attribute a request without designer_id to the account.
func (i Identity) MatchesByName(request *apiv1.MixRequest) bool {
	return i.OwnsMixesByName && request.GetDesigner() == i.Name && !slices.Contains(i.PredecessorMixes, request.GetId())
}

// Registry is safe for concurrent use.
type Registry struct {
	*ProcessTokens

	records                        *records.Store
	keyFingerprint, ownerTokenHash []byte
	// accounts begins with the built-in owner.
	accounts []Account
	// durableSessions is in order of creation.
	durableSessions []Session
}

// Open reads the accounts in store, which belongs to the home of process, and creates the owner token if there is none.
func Open(store *records.Store, process *ProcessTokens) (*Registry, error) {
	if err := TrackOwnerToken(process.home, store); err != nil {
		return nil, err
	}
	registry, err := OpenReplica(store, process)
	if err != nil {
		return nil, err
	}
	return registry, errors.Join(registry.renewOwnerTokenLocked(), registry.updateLocked(registry.deleteRevokedTokens),
		registry.updateLocked(registry.renameDuplicates))
}

// OpenReplica is Open for a standby. It writes nothing, and does not see later changes of store.
func OpenReplica(store *records.Store, process *ProcessTokens) (*Registry, error) {
	credentials, err := pki.OpenCredentials(process.home)
	if err != nil {
		return nil, err
	}
	ownerTokenHash, err := readOwnerTokenHash(process.home) // A standby has none before its first copy.
	registry := &Registry{ProcessTokens: process, records: store, keyFingerprint: credentials.GetEnrollmentFingerprint(), ownerTokenHash: ownerTokenHash}
	return registry, cmp.Or(err, registry.loadLocked())
}

func (r *Registry) loadLocked() error {
	isGrantSuspended, suspensionErr := access.NewSuspensionCheck(r.records, access.Tokens)
	isSuspended := func(hash []byte) bool { return isGrantSuspended(hex.EncodeToString(hash)) }
	identities, identitiesErr := IdentityTable.ListInWriteOrder(r.records)
	roles, rolesErr := OwnerRoleTable.List(r.records)
	styles, stylesErr := DefaultStyleTable.List(r.records)
	tokenHashes, tokensErr := r.listTokenHashes(isSuspended)
	sessions, sessionsErr := SessionTable.ListInWriteOrder(r.records)
	requesterIDs, requestersErr := RequesterTable.List(r.records)
	if err := errors.Join(suspensionErr, requestersErr, identitiesErr, rolesErr, stylesErr, tokensErr, sessionsErr); err != nil {
		return err
	}
	owner := Identity{ID: OwnerName, Name: OwnerName, OwnsMixesByName: true}
	r.accounts = []Account{{owner, true, styles[OwnerName], r.findOwnerTokenHashLocked(isSuspended), requesterIDs}}
	for _, identity := range identities {
		r.accounts = append(r.accounts, Account{identity, roles[identity.ID], styles[identity.ID], tokenHashes[identity.ID], requesterIDs})
	}
	r.durableSessions = slices.DeleteFunc(sessions, func(session Session) bool { return isSuspended(session.Hash) })
	return nil
}

func (r *Registry) updateLocked(fill func(*records.Batch)) error {
	err := r.records.Update(func(batch *records.Batch) error {
		fill(batch)
		return nil
	})
	return cmp.Or(err, r.loadLocked())
}

// renameDuplicates resolves the equal names that a merge has caused. An account with a token keeps its name, or else the newest.
func (r *Registry) renameDuplicates(batch *records.Batch) {
	isUsed := map[string]bool{}
	for _, hasToken := range []bool{true, false} {
		for _, candidate := range slices.Backward(r.accounts) {
			if name := strings.ToLower(candidate.Name); hasToken == (candidate.tokenHash != nil) {
				if isUsed[name] {
					candidate.Name = fmt.Sprintf("%.24s-restored-%.6s", candidate.Name, candidate.ID)
					IdentityTable.Put(batch, candidate.ID, candidate.Identity)
				}
				isUsed[name] = true
			}
		}
	}
}

// FormatPlaceholderName returns the name of an account from AddMissingAccounts.
func FormatPlaceholderName(id string) string { return "restored-" + id }

// AddMissingAccounts adds a designer without a token for each unknown one of ids, so that the owner can hand over or remove that
// workspace. The original account replaces it in a merge.
func (r *Registry) AddMissingAccounts(ids []string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.updateLocked(func(batch *records.Batch) {
		batch.SetBaseVersion(1)
		for _, id := range ids {
			if id != OwnerName && IdentityTable.IsUnknown(batch, id) {
				IdentityTable.Put(batch, id, Identity{ID: id, Name: FormatPlaceholderName(id)})
			}
		}
	})
}

// ListAccounts returns all accounts in order of creation.
func (r *Registry) ListAccounts() []Account {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.accounts)
}

// AddAccount stores an account and returns its token.
func (r *Registry) AddAccount(added *apiv1.Account) (string, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch name := added.GetName(); {
	case name == "" || len(name) > maxNameBytes || name != strings.TrimSpace(name) || strings.ContainsFunc(name, unicode.IsControl):
		return "", apiv1.NewInvalidRequest("account name %.140q must have 1 to %d bytes, no control character and no surrounding space",
			name, maxNameBytes)
	case slices.ContainsFunc(r.accounts, func(existing Account) bool { return isSameName(existing.Name, name) }):
		return "", apiv1.NewInvalidRequest("account %q exists; choose another name, or reset its token", name)
	case len(r.accounts) >= maxAccountCount:
		return "", apiv1.NewInvalidRequest("the studio has %d accounts, which is the limit; remove one first", len(r.accounts))
	}
	id, token := strings.ToLower(rand.Text()), rand.Text()
	return token, r.updateLocked(func(batch *records.Batch) {
		IdentityTable.Put(batch, id, Identity{ID: id, Name: added.GetName()})
		OwnerRoleTable.Put(batch, id, added.GetRole() == apiv1.AccountRole_ACCOUNT_ROLE_OWNER)
		DefaultStyleTable.Put(batch, id, added.GetDefaultStyle())
		r.grantToken(batch, Identity{ID: id, Name: added.GetName()}, token, false)
	})
}

// ResetToken gives an account a new token and ends its sessions. It keeps its ID and its mixes.
func (r *Registry) ResetToken(name string) (string, error) { return r.resetToken(name, false) }

// ResetTokenWithoutAgent is ResetToken in a stopped home or a waiting standby.
func (r *Registry) ResetTokenWithoutAgent(name string) (string, error) {
	return r.resetToken(name, true)
}

func (r *Registry) resetToken(name string, isWithoutAgent bool) (string, error) {
	if strings.EqualFold(name, OwnerName) {
		return "", errBuiltIn
	}
	token := rand.Text()
	_, err := r.updateAccount(name, func(batch *records.Batch, existing Account) {
		OwnerRoleTable.Put(batch, existing.ID, existing.IsOwner) // No merge gives the owner role to a designer's token.
		r.revokeName(batch, existing.Identity)
		r.grantToken(batch, existing.Identity, token, isWithoutAgent)
		batch.UseReserve()
	})
	return token, err
}

// SetDefaultStyle returns the changed account.
func (r *Registry) SetDefaultStyle(name, style string) (Account, error) {
	changed, err := r.updateAccount(name, func(batch *records.Batch, existing Account) { DefaultStyleTable.Put(batch, existing.ID, style) })
	changed.DefaultStyle = style
	return changed, err
}

var errBuiltIn = apiv1.NewInvalidRequest(
	"account %q is built in; to replace its token, delete identity/owner-token and restart the agent", OwnerName)

// RemoveAccount deletes an account and returns its ID. Its token and its sessions stop working at once.
func (r *Registry) RemoveAccount(name string) (string, error) {
	if strings.EqualFold(name, OwnerName) {
		return "", errBuiltIn
	}
	removed, err := r.updateAccount(name, func(batch *records.Batch, existing Account) {
		IdentityTable.Delete(batch, existing.ID)
		TokenTable.Delete(batch, existing.ID)
		r.revokeName(batch, existing.Identity)
		batch.UseReserve()
	})
	return removed.ID, err
}

// updateAccount returns the account as it was before the update.
func (r *Registry) updateAccount(name string, fill func(*records.Batch, Account)) (Account, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.findIndex(name)
	if index < 0 {
		return Account{}, apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_ACCOUNT_UNKNOWN, "no account is named %.140q", name)
	}
	existing := r.accounts[index]
	return existing, r.updateLocked(func(batch *records.Batch) { fill(batch, existing) })
}

// findIndex prefers a name in the same Unicode form, because an earlier release or a merge may have stored both forms.
func (r *Registry) findIndex(name string) int {
	if index := slices.IndexFunc(r.accounts, func(candidate Account) bool { return strings.EqualFold(candidate.Name, name) }); index >= 0 {
		return index
	}
	return slices.IndexFunc(r.accounts, func(candidate Account) bool { return isSameName(candidate.Name, name) })
}

func isSameName(first, second string) bool {
	_, isMatch := apiv1.MatchName([]string{first}, second)
	return isMatch
}
