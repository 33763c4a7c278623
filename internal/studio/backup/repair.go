package backup

// This file repairs the identity of the home into which a backup is restored. A damaged file is treated as a lost one, except where
// its absence would share more. Nothing is changed until the home is known to be that of the backup's studio.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// repairAndInstallIdentity is installIdentity for a home whose identity files may be damaged. It records the outcome in r, also after
// an error.
func (r *RestoreResult) repairAndInstallIdentity(staging, home, owner string, archive archiveInfo) error {
	damagedNames, err := listDamagedFiles(home)
	if err != nil {
		return err
	}
	if r.IsConsentWithdrawn, err = repairCredentials(staging, home, r.IsStoreKept); err == nil {
		previous, _ := readArchivedProfile(home)
		r.IsIdentityRestored, err = r.installIdentity(staging, home, owner, archive)
		current, _ := readArchivedProfile(home)
		r.IsConsentRestricted = (!r.IsIdentityRestored || r.IsOrderUnknown) && !proto.Equal(previous.Sharing, current.Sharing)
	}
	for _, name := range damagedNames {
		if isDamageError(checkIdentityFile(home, name)) {
			r.UnrepairedFiles = append(r.UnrepairedFiles, name)
		} else {
			r.RepairedFiles = append(r.RepairedFiles, name)
		}
	}
	return err
}

// repairCredentials leaves home with an intact key and profile, or without a key.
func repairCredentials(staging, home string, isStoreKept bool) (isConsentWithdrawn bool, err error) {
	keyErr, profileErr := checkIdentityFile(home, keyFile), checkIdentityFile(home, profileFile)
	if keyErr == nil && profileErr == nil {
		return false, nil
	}
	hasKeyFile, isContinued := !errors.Is(keyErr, fs.ErrNotExist), continuesIdentity(staging, home, isStoreKept)
	archived, err := pki.OpenCredentials(staging)
	switch {
	case err != nil && !hasKeyFile:
		return false, nil // installIdentity reports it.
	case err != nil:
		return false, fmt.Errorf("%w; the backup has no usable %s and %s either, so use another one, or move %s away, "+
			"run `sketchmix studio join` and repeat the restore", errors.Join(keyErr, profileErr), keyFile, profileFile, keyFile)
	case isDamageError(keyErr) && !isContinued:
		return false, fmt.Errorf("%w; nothing else shows that the home is of %s, so restore into another --home",
			keyErr, store.FormatOwner(archived))
	case keyErr == nil:
		err = adaptArchivedProfile(home, archived, isStoreKept)
	default:
		err = setAsideFile(home, keyFile, nil)
	}
	if err != nil || profileErr == nil {
		return false, err
	}
	if isConsentWithdrawn, err = withdrawUnknownConsent(home, archived); err != nil || (keyErr != nil && !isContinued) {
		return isConsentWithdrawn, err // restoreIdentity installs every file.
	}
	profile, err := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(staging), profileFile))
	if err != nil {
		return false, err
	}
	return isConsentWithdrawn, setAsideFile(home, profileFile, profile)
}

// adaptArchivedProfile fails unless the profile of archived can serve the key of home. A kept store shows that a key of another
// authority belongs to the same consortium.
func adaptArchivedProfile(home string, archived *pki.Credentials, isStoreKept bool) error {
	existing, err := readCredentialsWithoutProfile(home)
	if err != nil {
		return err
	}
	hasSameAuthority, consortiumID := existing.GetAuthorityID() == archived.GetAuthorityID(), archived.GetConsortiumID()
	if existing.GetIdentity().Name != archived.GetIdentity().Name || (!hasSameAuthority && !isStoreKept) {
		return newOwnerError(home, store.FormatOwner(archived), existing)
	} else if hasSameAuthority {
		return nil
	}
	return archived.UpdateProfile(func(profile *pki.Profile) { profile.ConsortiumID = consortiumID })
}

// withdrawUnknownConsent makes archived share nothing if the lost profile of home had a change that the coordinator has not
// confirmed, which may have been any restriction. Otherwise the agent intersects the consent with the coordinator's, which is the latest.
func withdrawUnknownConsent(home string, archived *pki.Credentials) (isWithdrawn bool, err error) {
	if _, err := os.Stat(filepath.Join(pki.GetIdentityDirectory(home), "sharing-pending")); errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return true, archived.UpdateProfile(func(profile *pki.Profile) {
		profile.Sharing = &apiv1.Sharing{RequiresApproval: true, ForbidsPrivateRequests: true}
	})
}

// repairFiles prepares the damaged identity files of home for mergeIdentity.
func repairFiles(staging, home string) error {
	names, err := listDamagedFiles(home)
	for _, name := range names {
		var replacement []byte
		switch {
		case isStyleRecord(name):
			// The backup's record could release a pair that became private later. The damaged one pauses training.
			if replacement = styles.ReadRecordCopy(home, name); replacement == nil {
				continue
			}
		case filepath.Ext(name) == ".model", name == filepath.Base(sealing.GetKeyringPath(home)):
			// mergeIdentity takes a missing model as a disabled one, and missing sealing keys as those of a new machine.
			replacement, err = os.ReadFile(filepath.Join(pki.GetIdentityDirectory(staging), name))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if err = setAsideFile(home, name, replacement); err != nil {
			return err
		}
	}
	return err
}

// setAsideFile keeps the identity file name of home, if it exists, with damagedSuffix. A replacement other than nil takes its name
// atomically.
func setAsideFile(home, name string, replacement []byte) error {
	path := filepath.Join(pki.GetIdentityDirectory(home), name)
	content, err := os.ReadFile(path)
	if err == nil {
		err = atomicfile.WriteFile(path+damagedSuffix, content)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case replacement == nil:
		return atomicfile.RemoveAll(path)
	}
	return atomicfile.WriteFile(path, replacement)
}
