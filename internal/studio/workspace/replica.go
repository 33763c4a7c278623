package workspace

// This file describes the stored files to the replication. A name is ACCOUNT_ID/ID, relative to GetDirectory.

import (
	"errors"
	"path"
	"path/filepath"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// GetDirectory returns the directory of the workspaces of home.
func GetDirectory(home string) string { return filepath.Join(home, directoryName) }

// GetListedName returns the name of the file that record lists or removes.
func GetListedName(record records.Record) (name string, isFile bool) {
	accountID, isFile := strings.CutPrefix(record.Table, GetFileTable("").GetName())
	return path.Join(accountID, record.Key), isFile && accountIDPattern.MatchString(accountID) && idPattern.MatchString(record.Key)
}

// IsRemoved reports whether a file or its account has a tombstone.
func IsRemoved(reader records.Reader, name string) bool {
	accountID, id, _ := strings.Cut(name, "/")
	return account.IdentityTable.IsDeleted(reader, accountID) || GetFileTable(accountID).IsDeleted(reader, id)
}

// CheckContent fails unless content has the checksum in a file's record.
func CheckContent(reader records.Reader, name string, content []byte) error {
	accountID, id, _ := strings.Cut(name, "/")
	file, exists, err := GetFileTable(accountID).Get(reader, id)
	if exists && !isIntact(file, content) {
		return blobfile.ErrDamaged
	}
	return err
}

// DeleteRemovedFiles deletes the files and the workspaces for which written has a tombstone.
func DeleteRemovedFiles(home string, reader records.Reader, written []records.Record) (err error) {
	for _, record := range written {
		name, isFile := GetListedName(record)
		if !isFile {
			name = record.Key
		}
		isAccount := record.Table == account.IdentityTable.GetName() && accountIDPattern.MatchString(name)
		if stored := filepath.Join(GetDirectory(home), name); (isFile || isAccount) && IsRemoved(reader, name) {
			err = errors.Join(err, atomicfile.RemoveAll(stored), atomicfile.RemoveAll(stored+thumbnailSuffix))
		}
	}
	return err
}
