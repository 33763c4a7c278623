package backup

// A scheduled backup is encrypted to an X25519 key, and its age header has that key's identity under the owner's passphrase. So the
// passphrase alone restores it, and nothing in the home does.

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const wrappedIdentityStanza = "sketchmix-identity"

// SetScheduleKey gives schedule a new key that p decrypts. workFactor is as in NewRecipient.
func (p Passphrase) SetScheduleKey(schedule *apiv1.BackupSchedule, workFactor int) error {
	recipient, recipientErr := p.NewRecipient(workFactor)
	identity, err := age.GenerateX25519Identity()
	if err := cmp.Or(recipientErr, err); err != nil {
		return err
	}
	wrapped, err := age.EncryptReader(strings.NewReader(identity.String()), recipient)
	if err != nil {
		return err
	}
	schedule.Recipient = identity.Recipient().String()
	schedule.WrappedIdentity, err = io.ReadAll(wrapped)
	return err
}

type scheduleRecipient struct{ schedule *apiv1.BackupSchedule }

// Wrap implements age.Recipient.
func (s scheduleRecipient) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	recipient, err := age.ParseX25519Recipient(s.schedule.GetRecipient())
	if err != nil {
		return nil, err
	}
	stanzas, err := recipient.Wrap(fileKey)
	return append(stanzas, &age.Stanza{Type: wrappedIdentityStanza, Body: s.schedule.GetWrappedIdentity()}), err
}

// scheduleIdentity holds the identities of a passphrase.
type scheduleIdentity []age.Identity

// Unwrap implements age.Identity.
func (s scheduleIdentity) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	index := slices.IndexFunc(stanzas, func(stanza *age.Stanza) bool { return stanza.Type == wrappedIdentityStanza })
	if index < 0 {
		return nil, age.ErrIncorrectIdentity
	}
	text, err := age.Decrypt(bytes.NewReader(stanzas[index].Body), s...)
	if err != nil {
		return nil, err
	}
	identities, err := age.ParseIdentities(text)
	if err != nil {
		return nil, err
	}
	return identities[0].Unwrap(stanzas)
}
