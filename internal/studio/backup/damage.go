package backup

// This file finds damaged identity files. A running agent has their contents in memory, so nothing else reports them.

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const (
	keyFile     = "credentials.pem"
	profileFile = "profile.json"
)

// checkIdentityFile returns the error of a file that the agent could not decode. pki.OpenCredentials checks keyFile and profileFile.
func checkIdentityFile(home, name string) error {
	switch path := filepath.Join(pki.GetIdentityDirectory(home), name); {
	case name == profileFile:
	case path == sealing.GetKeyringPath(home):
		return sealing.CheckKeyring(home)
	case name == "accounts.json":
		return account.CheckFile(path)
	case filepath.Ext(name) == ".json":
		return jsonfile.ReadFile(path, math.MaxInt, &struct{}{})
	case filepath.Ext(name) == ".model":
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := proto.Unmarshal(encoded, &storepb.ModelFile{}); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// visitIdentityFiles also visits the damaged files, which can be repaired by hand. It reports those and the unreadable ones.
// An intact copy of a record of the styles replaces such a file, and a missing one.
func visitIdentityFiles(
	home string, excludedFiles []string, visit func(name string, content []byte) error, reportOmission func(error),
) error {
	if _, err := pki.OpenCredentials(home); errors.Is(err, pki.ErrNoIdentity) {
		reportOmission(fmt.Errorf("%s is missing", filepath.Join(pki.GetIdentityDirectory(home), keyFile)))
	} else if err != nil {
		reportOmission(err)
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
	directory := pki.GetIdentityDirectory(staging)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		name := entry.Name()
		checkErr := checkIdentityFile(staging, name)
		if _, isPathError := errors.AsType[*fs.PathError](checkErr); isPathError || errors.Is(checkErr, jsonfile.ErrNewerFormat) {
			return nil, checkErr
		} else if checkErr == nil {
			continue
		}
		if names = append(names, name); name != styles.MembershipFile && name != styles.DefinitionsFile {
			err = errors.Join(err, os.Rename(filepath.Join(directory, name), filepath.Join(directory, name+".unreadable")))
		}
	}
	return names, err
}

// readArchivedProfile also succeeds if the key in staging is damaged.
func readArchivedProfile(staging string) (profile pki.Profile, err error) {
	err = jsonfile.ReadFile(filepath.Join(pki.GetIdentityDirectory(staging), profileFile), math.MaxInt, &profile)
	return profile, err
}
