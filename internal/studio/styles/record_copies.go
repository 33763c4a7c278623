package styles

// The records that keep private pairs private are in the identity directory, which a backup includes. The state directory has a
// copy of each, so that the loss of either directory releases no pair.

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// The file names of the records.
const (
	MembershipFile  = "style-membership.json"
	DefinitionsFile = "style-definitions.json"
)

func getRecordCopyPath(home, name string) string {
	return filepath.Join(pki.GetStateDirectory(home), name)
}

// updateRecordCopy requires that the record in the identity directory is intact.
func updateRecordCopy(home, name string) error {
	record, err := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(home), name))
	if copied, _ := os.ReadFile(getRecordCopyPath(home, name)); err != nil || bytes.Equal(record, copied) {
		return err
	}
	if err := atomicfile.CreateDirectory(pki.GetStateDirectory(home), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteFile(getRecordCopyPath(home, name), record)
}

// adoptRecordCopy replaces a missing record with its copy, if that exists.
func adoptRecordCopy(home, name string) error {
	path := filepath.Join(pki.GetIdentityDirectory(home), name)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	copied, err := os.ReadFile(getRecordCopyPath(home, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = jsonfile.CheckFile(getRecordCopyPath(home, name))
	}
	if err != nil {
		return addRepairAdvice(err, "every pair is in its intended style", getRecordCopyPath(home, name))
	}
	if err := atomicfile.CreateDirectory(pki.GetIdentityDirectory(home), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteFile(path, copied)
}

// ReadRecordCopy returns nil unless name is that of a record whose copy is intact.
func ReadRecordCopy(home, name string) []byte {
	if name != MembershipFile && name != DefinitionsFile {
		return nil
	}
	copied, err := os.ReadFile(getRecordCopyPath(home, name))
	if err != nil || jsonfile.CheckFile(getRecordCopyPath(home, name)) != nil {
		return nil
	}
	return copied
}

// adoptLaterRecordCopies replaces both records if the copy of the membership is a later state, as after the identity directory was
// replaced by an older one. A copy is written after its record, so it is never later otherwise. Records with different IDs have
// no order, and are merged.
func adoptLaterRecordCopies(home string) error {
	var copied, stored membership
	readErr := errors.Join(jsonfile.ReadFile(getRecordCopyPath(home, MembershipFile), membershipFormatVersion, &copied),
		jsonfile.ReadFile(getMembershipPath(home), membershipFormatVersion, &stored))
	if readErr == nil && stored.RecordID != copied.RecordID {
		return mergeRecordCopies(home, stored.cloneMembership(), &copied)
	}
	if isLater := readErr == nil && stored.isEarlierStateOf(&copied) && stored.WriteCount < copied.WriteCount; !isLater {
		return nil
	}
	// The membership is last, so that an interrupted call is repeated.
	for _, name := range []string{DefinitionsFile, MembershipFile} {
		if content := ReadRecordCopy(home, name); content != nil {
			if err := atomicfile.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), name), content); err != nil {
				return err
			}
		}
	}
	return nil
}

// mergeRecordCopies writes the membership last, so that an interrupted call is repeated.
func mergeRecordCopies(home string, stored, copied *membership) error {
	var definitions, copiedDefinitions storedDefinitions
	path := filepath.Join(pki.GetIdentityDirectory(home), DefinitionsFile)
	// readDefinitions replaces a missing record with its copy, and reports a damaged one.
	readErr := errors.Join(jsonfile.ReadFile(path, definitionsFormatVersion, &definitions),
		jsonfile.ReadFile(getRecordCopyPath(home, DefinitionsFile), definitionsFormatVersion, &copiedDefinitions))
	if merged := copiedDefinitions.Definitions; readErr == nil && len(merged) > 0 {
		for name, lines := range definitions.Definitions {
			merged[name] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(merged[name], lines))))
		}
		if err := jsonfile.WriteFile(path, &storedDefinitions{definitionsFormatVersion, merged}); err != nil {
			return err
		}
	}
	stored.addMembership(copied)
	return writeMembership(home, stored)
}

// AdoptRecordCopies replaces the missing and the outdated records of home with their copies. No agent may run in home.
func AdoptRecordCopies(home string) error {
	if err := adoptLaterRecordCopies(home); err != nil {
		return err
	}
	return errors.Join(adoptRecordCopy(home, MembershipFile), adoptRecordCopy(home, DefinitionsFile))
}
