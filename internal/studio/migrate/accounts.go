package migrate

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const accountsFile = "identity/accounts.json"

// oldAccounts is accountsFile in the format versions 1 to 3.
type oldAccounts struct {
	Accounts          []oldAccount `json:"accounts"`
	OwnerDefaultStyle string       `json:"owner_default_style"`
	OwnerSessions     [][]byte     `json:"owner_sessions"`
	OwnerTokenHash    []byte       `json:"owner_token_hash"`
	// MixesByRemovedID has the ID of every removed account, and those of its requests.
	MixesByRemovedID map[string][]string `json:"owned_mixes"`
}

type oldAccount struct {
	// ID is empty while the account has its first token.
	ID                       string   `json:"id"`
	Name                     string   `json:"name"`
	IsOwner                  bool     `json:"is_owner"`
	TokenHash                []byte   `json:"token_hash"`
	DefaultStyle             string   `json:"default_style"`
	PredecessorMixes         []string `json:"predecessor_mixes"`
	IsPredecessorListPending bool     `json:"is_predecessor_list_pending"`
	IsTokenUnissued          bool     `json:"is_token_unissued"`
	Sessions                 [][]byte `json:"sessions"`
}

func (a oldAccount) getID() string {
	hash := sha256.Sum256(append([]byte("account ID\n"), a.TokenHash...))
	return cmp.Or(a.ID, hex.EncodeToString(hash[:12]))
}

func migrateAccounts(home string, batch *records.Batch) error {
	var old oldAccounts
	if err := readOldFile(home, accountsFile, 3, &old); err != nil {
		return err
	}
	var keyFingerprint []byte
	if credentials, err := pki.OpenCredentials(home); err == nil {
		keyFingerprint = credentials.GetIdentity().KeyFingerprint
	}
	putSettings := func(id, defaultStyle string, tokenHash []byte, sessionHashes [][]byte) {
		if defaultStyle != "" {
			account.DefaultStyleTable.Put(batch, id, defaultStyle)
		}
		for _, hash := range sessionHashes {
			session := account.Session{Hash: hash, TokenHash: tokenHash}
			account.SessionTable.Put(batch, session.GetKey(), session)
		}
	}
	putSettings(account.OwnerName, old.OwnerDefaultStyle, old.OwnerTokenHash, old.OwnerSessions)
	for _, stored := range old.Accounts {
		id, identities := stored.getID(), account.IdentityTable
		if stored.Name == account.FormatPlaceholderName(id) {
			identities = identities.WithVersion(func(account.Identity) uint64 { return 1 })
		}
		identities.Put(batch, id, account.Identity{
			ID: id, Name: stored.Name, OwnsMixesByName: !stored.IsPredecessorListPending, PredecessorMixes: stored.PredecessorMixes,
		})
		if stored.IsTokenUnissued {
			continue
		}
		delete(old.MixesByRemovedID, id) // A restore has kept this account, although its backup had removed it.
		account.OwnerRoleTable.Put(batch, id, stored.IsOwner)
		account.TokenTable.Put(batch, id, account.Token{Hash: stored.TokenHash, KeyFingerprint: keyFingerprint})
		putSettings(id, stored.DefaultStyle, stored.TokenHash, stored.Sessions)
	}
	for id, requestIDs := range old.MixesByRemovedID {
		account.IdentityTable.Delete(batch, id)
		for _, requestID := range requestIDs {
			account.RequesterTable.Put(batch, requestID, id)
		}
	}
	return nil
}
