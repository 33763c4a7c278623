package backup

// This file handles the files of the identity directory: the keys, the profile and the models.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

const (
	keyFile       = "credentials.pem"
	lanKeyFile    = "lan.pem"
	profileFile   = "profile.json"
	keyringFile   = "sealing-keys.json"
	damagedSuffix = ".unreadable"
)

// unlistedPatterns match the files that are neither copied nor checked. The owner's token and the pinned generation belong to one
// machine. With the key of an enrollment, a join with the used invitation would count as a repetition.
var unlistedPatterns = []string{".*", "*" + damagedSuffix, records.FileName, "owner-token", pki.PinFile, "enrollment-*.pem"}

func listIdentityFiles(home string) (names []string, err error) {
	entries, err := os.ReadDir(pki.GetIdentityDirectory(home))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		isUnlisted := slices.ContainsFunc(unlistedPatterns, func(pattern string) bool {
			isMatch, _ := filepath.Match(pattern, entry.Name())
			return isMatch
		})
		if !entry.IsDir() && !isUnlisted {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func getIdentityPath(home, name string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), name)
}

// GetLANKeyPath returns the file of the pki.LANIdentity of home.
func GetLANKeyPath(home string) string { return getIdentityPath(home, lanKeyFile) }

// checkIdentityFile returns the error of a file that does not decode, or fails its checksum or its signatures.
func checkIdentityFile(home, name string) error {
	switch path := getIdentityPath(home, name); {
	case name == keyFile, name == lanKeyFile, name == "authority.pem":
		return checkCertificateFile(path, name != "authority.pem")
	case filepath.Ext(name) == ".model":
		_, err := external.ReadModelFile(path)
		return err
	case name == profileFile:
		return jsonfile.ReadFile(path, math.MaxInt, &pki.Profile{})
	case name == keyringFile:
		// The checksum takes precedence, so that a damaged format_version does not count as a newer one.
		return cmp.Or(jsonfile.CheckFile(path), sealing.CheckKeyring(home))
	case filepath.Ext(name) == ".json":
		return jsonfile.CheckFile(path)
	}
	return nil
}

// isDamageError reports whether err, a result of checkIdentityFile, proves that the file's contents are invalid.
func isDamageError(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	return err != nil && !isPathError && !errors.Is(err, jsonfile.ErrNewerFormat)
}

// writeIdentityFiles also writes the damaged files, which can be repaired by hand. A running agent has their contents in memory, so
// only their omissions report them.
func (a *archiveWriter) writeIdentityFiles(home string, excludedFiles []string) error {
	names, err := listIdentityFiles(home)
	if err != nil {
		a.reportOmission(err)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(names, keyFile, profileFile, keyringFile)))) {
		content, err := os.ReadFile(getIdentityPath(home, name))
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%s is missing", getIdentityPath(home, name))
		} else if err == nil && !slices.Contains(excludedFiles, name) {
			if err := a.writeFile(name, content); err != nil {
				return err
			}
			err = checkIdentityFile(home, name)
		}
		if err != nil {
			a.reportOmission(err)
		}
	}
	return nil
}

// setAsideDamagedFiles gives damagedSuffix to the damaged identity files of home, so that they count as lost, and returns their
// names. It fails for an unreadable file and a newer format.
func setAsideDamagedFiles(home string) (damagedNames []string, err error) {
	names, err := listIdentityFiles(home)
	for i := 0; i < len(names) && err == nil; i++ {
		if strings.HasPrefix(names[i], "style-") {
			continue // The migration must see damage to these files of an earlier release, because their absence would release held pairs.
		}
		if err = checkIdentityFile(home, names[i]); isDamageError(err) {
			damagedNames = append(damagedNames, names[i])
			err = atomicfile.Rename(getIdentityPath(home, names[i]), getIdentityPath(home, names[i]+damagedSuffix))
		}
	}
	return damagedNames, err
}

// hasLaterKey reports whether the key in staging has replaced that in home. tables has the records of both.
func hasLaterKey(staging, home string, tables *records.Store) (bool, error) {
	archived, archivedErr := pki.OpenCredentials(staging)
	existing, existingErr := pki.OpenCredentials(home)
	if archivedErr != nil || existingErr != nil {
		return false, nil //nolint:nilerr // Without both keys, there is nothing to choose.
	}
	return decisions.IsLaterEnrollment(tables, archived.GetEnrollmentFingerprint(), existing.GetEnrollmentFingerprint())
}

// removeEnrollmentFiles deletes what a join has ended or replaced. The key is first, so that a repeated restore finds a home without one.
func removeEnrollmentFiles(home string, keepsPin bool) error {
	names, err := listIdentityFiles(home)
	if !keepsPin {
		names = append(names, pki.PinFile)
	}
	err = cmp.Or(err, account.DiscardOwnerToken(home), pki.RemoveLANIdentity(home))
	for _, name := range slices.Concat([]string{keyFile}, names) {
		if err == nil && name != keyringFile && filepath.Ext(name) != ".model" {
			err = atomicfile.RemoveAll(getIdentityPath(home, name))
		}
	}
	return err
}

// installIdentityFiles gives home the files of staging that it lacks, and its sealing keys. A home with another key gets no
// certificate, unless that of staging is later. The key is last, so that an agent does not start in a new home that is incomplete.
func (r *RestoreResult) installIdentityFiles(staging, home, owner string) error {
	archived, existing := readOrigin(staging), readOrigin(home)
	if r.hasLaterKey {
		if err := removeEnrollmentFiles(home, archived.authorityID == existing.authorityID); err != nil {
			return err
		}
	}
	r.IsIdentityRestored = existing.keyFingerprint == "" || r.hasLaterKey
	r.HasArchivedKey = r.IsIdentityRestored || existing.keyFingerprint == archived.keyFingerprint
	names, err := listIdentityFiles(staging)
	if err := cmp.Or(err, sealing.MergeKeyrings(staging, home)); err != nil {
		return err
	}
	if index := slices.Index(names, keyFile); index >= 0 {
		names = append(slices.Delete(names, index, index+1), keyFile)
	}
	_, profileErr := os.Stat(getIdentityPath(home, profileFile))
	for _, name := range names {
		_, err := os.Stat(getIdentityPath(home, name))
		if errors.Is(err, fs.ErrNotExist) && (r.HasArchivedKey || name == profileFile || filepath.Ext(name) == ".model") {
			if err := atomicfile.MoveFile(getIdentityPath(staging, name), getIdentityPath(home, name)); err != nil {
				return err
			}
		}
	}
	credentials, err := pki.OpenCredentials(home)
	if err != nil {
		return fmt.Errorf("the rest is restored, but neither the home nor the backup has an intact %s and %s; "+
			"move the first away and run `sketchmix studio join` with a new invitation in this --home: %w", keyFile, profileFile, err)
	}
	if profileErr != nil { // The proxy of the last run is a setting of the archived machine.
		if err := credentials.SetAgentProxyURL(credentials.GetProfile().ProxyURL); err != nil {
			return err
		}
	}
	_, id := store.ParseOwner(owner)
	return AdoptConsortiumID(credentials, id)
}
