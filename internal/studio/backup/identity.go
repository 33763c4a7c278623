package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// installIdentity takes the owner of the archived store, which identifies the studio if the archived credentials are damaged.
func (r *RestoreResult) installIdentity(staging, home, owner string, archive archiveInfo) (bool, error) {
	archived, archivedErr := pki.OpenCredentials(staging)
	if errors.Is(archivedErr, jsonfile.ErrNewerFormat) {
		return false, archivedErr
	}
	existing, err := pki.OpenCredentials(home)
	switch {
	case errors.Is(err, pki.ErrNoIdentity) && archivedErr != nil:
		return false, fmt.Errorf("the backup of %s has no intact credentials.pem and profile.json; run `sketchmix studio join` "+
			"with a new invitation in this --home, and repeat the restore", owner)
	case errors.Is(err, pki.ErrNoIdentity) && continuesIdentity(staging, home, r.IsStoreKept):
		return true, r.restoreKey(staging, home, archive, sealing.HasCommonKey(staging, home))
	case errors.Is(err, pki.ErrNoIdentity):
		return true, restoreIdentity(staging, home, archive.digest)
	case err != nil:
	case archivedErr == nil:
		err = matchConsortium(home, existing, archived)
	case store.FormatOwner(existing) != owner:
		err = newOwnerError(home, owner, existing)
	}
	if err != nil {
		return false, err
	}
	hasKeptKey := archivedErr == nil && bytes.Equal(existing.GetIdentity().KeyFingerprint, archived.GetIdentity().KeyFingerprint)
	return false, r.mergeIdentity(staging, home, archive, existing, hasKeptKey)
}

// matchConsortium fails unless existing, the credentials of home, can be those of the same studio and consortium as archived.
func matchConsortium(home string, existing, archived *pki.Credentials) error {
	// A home that joined after the authority was replaced does not know the consortium's first ID.
	if existing.GetIdentity().Name == archived.GetIdentity().Name && existing.GetAuthorityID() == archived.GetAuthorityID() &&
		!store.HasGeneratorsOf(store.GetDirectory(home), store.FormatOwner(existing)) {
		if err := adoptConsortiumID(existing, archived.GetConsortiumID()); err != nil {
			return err
		}
	}
	if owner := store.FormatOwner(archived); owner != store.FormatOwner(existing) {
		return newOwnerError(home, owner, existing)
	}
	return nil
}

// adoptStoreOwner returns the owner of the extracted store, which was owner. The backup takes the consortium ID of
// home if that is another ID of its consortium: a home that joined after the authority was replaced does not know the first one.
func adoptStoreOwner(staging, home, owner string) (string, error) {
	archived, err := pki.OpenCredentials(staging)
	if err != nil {
		return owner, nil // installIdentity requires the same owner.
	}
	id, err := findConsortiumAlias(staging, home, archived)
	if err != nil || id == "" || id == archived.GetConsortiumID() {
		return owner, err
	}
	if err := adoptConsortiumID(archived, id); err != nil {
		return owner, err
	}
	return store.FormatOwner(archived), nil
}

// findConsortiumAlias returns the ID that home must keep for the consortium of archived, the credentials of staging, or "".
func findConsortiumAlias(staging, home string, archived *pki.Credentials) (string, error) {
	name, directory := archived.GetIdentity().Name, store.GetDirectory(home)
	existing, existingErr := pki.OpenCredentials(home)
	if existingErr == nil && (existing.GetIdentity().Name != name || existing.GetConsortiumID() == archived.GetConsortiumID()) {
		return "", nil
	}
	storedID, err := store.ReadConsortiumID(directory, name)
	switch {
	case existingErr != nil:
		if storedID == archived.GetAuthorityID() {
			return storedID, err
		}
	case storedID != "" && storedID != existing.GetConsortiumID():
	case existing.GetAuthorityID() != archived.GetAuthorityID():
		// An earlier restore has given home the sealing keys of the studio's backups from before the replacement.
		origins := []int64{existing.GetOriginUnixMs(), archived.GetOriginUnixMs()}
		if sealing.HasCommonKey(staging, home) && (origins[0] == origins[1] || slices.Contains(origins, 0)) {
			return existing.GetConsortiumID(), err
		}
	case storedID != "" || store.HasGeneratorsOf(directory, store.FormatOwner(existing)):
		return existing.GetConsortiumID(), err
	}
	return "", err
}

func newOwnerError(home, archivedOwner string, existing *pki.Credentials) error {
	return fmt.Errorf("the backup is of %s, but %s belongs to %s; restore into another --home, "+
		"and if the authority has been replaced, join there with --new-authority", archivedOwner, home, store.FormatOwner(existing))
}

// continuesIdentity reports whether the identity of home is a later one of the studio in staging. It needs no credentials.
func continuesIdentity(staging, home string, isStoreKept bool) bool {
	return sealing.HasCommonKey(staging, home) || (isStoreKept && hasAgentFiles(home))
}

// hasAgentFiles reports whether the identity directory of home has files that an agent has written, and not an interrupted restore.
func hasAgentFiles(home string) bool {
	_, keyringErr := os.Stat(sealing.GetKeyringPath(home))
	_, accountsErr := os.Stat(filepath.Join(pki.GetIdentityDirectory(home), "accounts.json"))
	return keyringErr == nil || (accountsErr == nil && !HasRestoredTokens(home))
}

// restoreKey completes the identity of a home that continues the one in staging and has lost its credentials. Its other files stay.
// hasKeptKey is false if home may have joined without the files of staging.
func (r *RestoreResult) restoreKey(staging, home string, archive archiveInfo, hasKeptKey bool) error {
	for _, name := range []string{profileFile, keyFile} {
		if err := moveMissingFiles(pki.GetIdentityDirectory(staging), pki.GetIdentityDirectory(home), name); err != nil {
			return err
		}
	}
	existing, err := pki.OpenCredentials(home)
	if err != nil {
		return err
	}
	return r.mergeIdentity(staging, home, archive, existing, hasKeptKey)
}

// restoreIdentity installs the identity of staging in a home that has no credentials.
func restoreIdentity(staging, home, archiveDigest string) error {
	source, destination := pki.GetIdentityDirectory(staging), pki.GetIdentityDirectory(home)
	if err := errors.Join(markTokensRestored(staging, archiveDigest), styles.AdoptRecordCopies(home)); err != nil {
		return err
	}
	if err := errors.Join(removeEnrollmentKeys(staging), recordInstalledArchive(staging, archiveDigest)); err != nil {
		return err
	}
	// The state directory has outlived the identity, and may know of pairs that became private after the backup.
	if _, err := os.Stat(filepath.Join(destination, styles.MembershipFile)); err == nil {
		if err := mergeStyleRecords(staging, home, false); err != nil {
			return err
		}
		for _, name := range []string{styles.MembershipFile, styles.DefinitionsFile} {
			if err := os.RemoveAll(filepath.Join(source, name)); err != nil {
				return err
			}
		}
	}
	return moveIdentity(source, destination)
}

// mergeStyleRecords ignores the write counts if isOrderUnknown is set, because two copies of one membership count independently.
func mergeStyleRecords(staging, home string, isOrderUnknown bool) error {
	source, destination := pki.GetIdentityDirectory(staging), pki.GetIdentityDirectory(home)
	// A home that continues the backup lacks a definition because the owner has removed it.
	_, err := os.Stat(filepath.Join(destination, styles.DefinitionsFile))
	if err != nil || ((isOrderUnknown || !styles.HasLaterMembership(staging, home)) && !hasFirstMembership(staging, home)) {
		err = mergeFiles(source, destination, styles.DefinitionsFile)
	}
	mergeMemberships := styles.MergeMemberships
	if isOrderUnknown {
		mergeMemberships = styles.MergeUnorderedMemberships
	}
	if err := errors.Join(err, mergeMemberships(staging, home)); err != nil {
		return err
	}
	// Only a damaged record is still missing. It pauses training until the owner has checked the styles.
	return errors.Join(moveMissingFiles(source, destination, styles.MembershipFile), moveMissingFiles(source, destination, styles.DefinitionsFile))
}

// hasFirstMembership reports whether home continues the identity in staging, which predates its membership, as a release's does.
func hasFirstMembership(staging, home string) bool {
	_, archivedErr := os.Stat(filepath.Join(pki.GetIdentityDirectory(staging), styles.MembershipFile))
	_, err := os.Stat(filepath.Join(pki.GetIdentityDirectory(home), styles.MembershipFile))
	return errors.Is(archivedErr, os.ErrNotExist) && err == nil && sealing.HasCommonKey(staging, home)
}

// mergeIdentity adds the records of staging to the identity in home, whose credentials are existing.
func (r *RestoreResult) mergeIdentity(staging, home string, archive archiveInfo, existing *pki.Credentials, hasKeptKey bool) error {
	source, destination := pki.GetIdentityDirectory(staging), pki.GetIdentityDirectory(home)
	if err := repairFiles(staging, home); err != nil {
		return err
	}
	if err := styles.AdoptRecordCopies(home); err != nil {
		return err
	}
	history, err := readHistory(home)
	if err != nil {
		return err
	}
	// An unrelated home has issued all its tokens and enabled all its models itself, so the backup's machine has ended none of them.
	isRelated := hasKeptKey || sealing.HasCommonKey(staging, home) || hasCommonEnrollmentKey(staging, home)
	isInHistory := slices.Contains(history.ArchiveDigests, archive.digest)
	// SettingsSource is the archive if an interrupted call has passed the steps that depend on the order.
	r.IsOrderUnknown = isRelated && !isInHistory && history.SettingsSource != archive.digest
	err = mergeStyleRecords(staging, home, r.IsOrderUnknown)
	// These files describe the restored mixes. The tokens and workers of a lost machine must not be restored.
	for _, pattern := range []string{"mix-decisions.json", "revisions-*.json"} {
		err = errors.Join(err, mergeFiles(source, destination, pattern))
	}
	if hasKeptKey {
		err = errors.Join(err, moveMissingFiles(source, destination, "authority.pem"))
	}
	if err == nil && !isInHistory && history.SettingsSource != archive.digest {
		err = mergeSettings(staging, home, archive.digest, history, isRelated)
	}
	if err != nil {
		return err
	}
	return sealing.MergeKeyrings(staging, home) // This is last, because it changes the result of HasCommonKey.
}

// moveIdentity also works if a failed join has created destination. The marker is moved first and the key last, so that an
// interrupted call leaves a home without credentials, and can be repeated with the same backup only. The sealing keys directly
// precede the key, because installIdentity takes a home that has them as otherwise complete.
func moveIdentity(source, destination string) error {
	if err := atomicfile.CreateDirectory(destination, 0o700); err != nil {
		return err
	}
	if err := atomicfile.MoveFile(filepath.Join(source, restoreMarkerFile), filepath.Join(destination, restoreMarkerFile)); err != nil {
		return err
	}
	entries, err := os.ReadDir(source)
	keyringFile := filepath.Base(sealing.GetKeyringPath(""))
	for _, entry := range entries {
		if err == nil && entry.Name() != keyFile && entry.Name() != keyringFile {
			err = atomicfile.MoveFile(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name()))
		}
	}
	if _, statErr := os.Stat(filepath.Join(source, keyringFile)); err == nil && !errors.Is(statErr, os.ErrNotExist) {
		err = atomicfile.MoveFile(filepath.Join(source, keyringFile), filepath.Join(destination, keyringFile))
	}
	if err != nil {
		return err
	}
	return atomicfile.MoveFile(filepath.Join(source, keyFile), filepath.Join(destination, keyFile))
}

func adoptConsortiumID(credentials *pki.Credentials, id string) error {
	if id == "" || id == credentials.GetConsortiumID() {
		return nil
	}
	return credentials.UpdateProfile(func(profile *pki.Profile) { profile.ConsortiumID = id })
}

// AdoptStoredConsortiumID lets credentials of a new authority open the store in home, if that is the same studio's.
func AdoptStoredConsortiumID(home string, credentials *pki.Credentials) error {
	id, err := store.ReadConsortiumID(store.GetDirectory(home), credentials.GetIdentity().Name)
	if err != nil {
		return err
	}
	return adoptConsortiumID(credentials, id)
}
