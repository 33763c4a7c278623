package backup

// This file finds damaged identity files. A running agent has their contents in memory, so nothing else reports them.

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

	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const (
	keyFile       = "credentials.pem"
	profileFile   = "profile.json"
	damagedSuffix = ".unreadable"
)

// checkIdentityFile returns the error of a file that does not decode, or fails its checksum or its signatures.
func checkIdentityFile(home, name string) error {
	switch path := filepath.Join(pki.GetIdentityDirectory(home), name); {
	case name == keyFile, name == "lan.pem", name == "authority.pem":
		return checkCertificateFile(path, name != "authority.pem")
	case filepath.Ext(name) == ".model":
		_, err := external.ReadModelFile(path)
		return err
	case name == profileFile:
		return jsonfile.ReadFile(path, math.MaxInt, &pki.Profile{})
	case path == sealing.GetKeyringPath(home):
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

func isStyleRecord(name string) bool {
	return name == styles.MembershipFile || name == styles.DefinitionsFile
}

// listDamagedFiles returns the names of the damaged identity files of home. It fails for an unreadable file and a newer format.
func listDamagedFiles(home string) (names []string, err error) {
	entries, err := os.ReadDir(pki.GetIdentityDirectory(home))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if entry.IsDir() || strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		if err := checkIdentityFile(home, entry.Name()); isDamageError(err) {
			names = append(names, entry.Name())
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return names, err
}

// visitIdentityFiles also visits the damaged files, which can be repaired by hand. It reports those and the unreadable ones.
// An intact copy of a record of the styles replaces such a file, and a missing one.
func visitIdentityFiles(
	home string, excludedFiles []string, visit func(name string, content []byte) error, reportOmission func(error),
) error {
	for _, name := range []string{keyFile, profileFile} {
		if errors.Is(checkIdentityFile(home, name), fs.ErrNotExist) {
			reportOmission(fmt.Errorf("%s is missing", filepath.Join(pki.GetIdentityDirectory(home), name)))
		}
	}
	entries, err := os.ReadDir(pki.GetIdentityDirectory(home))
	if err != nil {
		reportOmission(err)
	}
	for _, entry := range entries {
		if entry.IsDir() || strings.HasPrefix(entry.Name(), ".") || slices.Contains(excludedFiles, entry.Name()) {
			continue
		}
		content, err := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(home), entry.Name()))
		isRead := err == nil
		if isRead {
			err = checkIdentityFile(home, entry.Name())
		}
		if err != nil {
			if copied := styles.ReadRecordCopy(home, entry.Name()); copied != nil {
				content, isRead = copied, true
			}
		}
		if isRead {
			if err := visit(entry.Name(), content); err != nil {
				return err
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // The agent may have removed the file since the listing.
			reportOmission(err)
		}
	}
	for _, name := range []string{styles.MembershipFile, styles.DefinitionsFile} {
		isListed := slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == name })
		if copied := styles.ReadRecordCopy(home, name); !isListed && copied != nil {
			if err := visit(name, copied); err != nil {
				return err
			}
		}
	}
	return nil
}

// reportMissingKeyring reports the absence of the sealing keys if a mix in records has used them.
func reportMissingKeyring(home string, records *store.Store, reportOmission func(error)) error {
	if _, err := os.Stat(sealing.GetKeyringPath(home)); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return records.VisitMixes(func(record *storepb.MixRecord) error {
		if !record.GetMix().GetSpec().IsSealed() {
			return nil
		}
		reportOmission(fmt.Errorf("%s is missing", sealing.GetKeyringPath(home)))
		return store.ErrStop
	})
}

// renameDamagedFiles gives a suffix to the damaged identity files of an extracted backup, with which no agent would start. It returns
// their names. The records of the styles keep theirs: their damage pauses training, and their absence would release held pairs.
func renameDamagedFiles(staging string) (names []string, err error) {
	names, err = listDamagedFiles(staging)
	for _, name := range names {
		if !isStyleRecord(name) {
			err = errors.Join(err, setAsideFile(staging, name, nil))
		}
	}
	return names, err
}

// readArchivedProfile also succeeds if the key in staging is damaged.
func readArchivedProfile(staging string) (profile pki.Profile, err error) {
	err = jsonfile.ReadFile(filepath.Join(pki.GetIdentityDirectory(staging), profileFile), math.MaxInt, &profile)
	return profile, err
}
