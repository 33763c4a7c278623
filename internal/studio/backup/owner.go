package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// resolveOwner returns the owner of the store of home after the restore of the backup in staging. It fails unless both are of one
// studio and consortium. A consortium can have several IDs: a home that joined after the authority was replaced does not know the
// first one. Any file of either identity may be missing.
func resolveOwner(staging, home, archivedOwner string) (string, error) {
	studio, archivedID := store.ParseOwner(archivedOwner)
	directory := store.GetDirectory(home)
	storedID, err := store.ReadConsortiumID(directory, studio)
	if err != nil {
		return "", err
	}
	archived, existing := readOrigin(staging), readOrigin(home)
	id := cmp.Or(existing.consortiumID, storedID, existing.authorityID)
	owner := store.JoinOwner(cmp.Or(existing.studio, studio), cmp.Or(id, archivedID))
	hasSameAuthority := existing.authorityID != "" && existing.authorityID == archived.authorityID
	origins := []int64{existing.originUnixMs, archived.originUnixMs}
	// An earlier restore may have given home the sealing keys of the studio's backups from before a replacement.
	hasCommonKey := sealing.HasCommonKey(staging, home) && (origins[0] == origins[1] || slices.Contains(origins, 0))
	switch keyErr := checkIdentityFile(home, keyFile); {
	case id == "" && isDamageError(keyErr) && !hasCommonKey:
		return "", fmt.Errorf("%w; nothing else shows that the home is of %s, so restore into another --home", keyErr, archivedOwner)
	case id == "":
		return owner, store.CheckOwner(directory, owner, "")
	case cmp.Or(existing.studio, studio) != studio, id != archivedID && id != archived.authorityID && !hasSameAuthority && !hasCommonKey:
		return "", fmt.Errorf("the backup is of %s, but %s belongs to %s; restore into another --home, "+
			"and if the authority has been replaced, join there with --new-authority", archivedOwner, home, owner)
	case hasSameAuthority && storedID == "" && !store.HasGeneratorsOf(directory, owner), storedID == archivedID:
		owner = archivedOwner
	}
	return owner, store.CheckOwner(directory, owner, owner)
}

// origin holds what the intact files of an identity directory say of its studio. An unknown field is zero.
type origin struct {
	studio, authorityID, consortiumID, keyFingerprint string
	originUnixMs                                      int64
}

func readOrigin(home string) (known origin) {
	if certified, err := pki.ReadCertificates(home); err == nil {
		known.studio, known.keyFingerprint = certified.GetIdentity().Name, string(certified.GetIdentity().KeyFingerprint)
		known.authorityID, known.originUnixMs = certified.GetAuthorityID(), certified.GetOriginUnixMs()
	}
	if credentials, err := pki.OpenCredentials(home); err == nil {
		known.consortiumID = credentials.GetConsortiumID()
	}
	return known
}

// AdoptConsortiumID lets credentials of a new authority open the store of the consortium id. An empty id changes nothing.
func AdoptConsortiumID(credentials *pki.Credentials, id string) error {
	if id == "" || id == credentials.GetConsortiumID() {
		return nil
	}
	return credentials.UpdateProfile(func(profile *pki.Profile) { profile.ConsortiumID = id })
}
