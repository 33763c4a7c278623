package workspace

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// listedFile is a file that the records list.
type listedFile struct {
	accountID string
	file      *apiv1.WorkspaceFile
}

// getName returns a path with forward slashes, relative to a home.
func (l listedFile) getName() string { return path.Join(directoryName, l.accountID, l.file.GetId()) }

func (l listedFile) readIntactContent(home string) ([]byte, error) {
	path := filepath.Join(home, l.getName())
	content, err := os.ReadFile(path)
	if err == nil && !isIntact(l.file, content) {
		return nil, fmt.Errorf("%s: %w", path, blobfile.ErrDamaged)
	}
	return content, err
}

func listAllFiles(tables *records.Store) (listed []listedFile, err error) {
	identities, err := account.IdentityTable.List(tables)
	for _, accountID := range append(slices.Sorted(maps.Keys(identities)), account.OwnerName) {
		files, listErr := GetFileTable(accountID).ListInWriteOrder(tables)
		err = errors.Join(err, listErr)
		for _, file := range files {
			if accountIDPattern.MatchString(accountID) && idPattern.MatchString(file.GetId()) {
				listed = append(listed, listedFile{accountID, file})
			}
		}
	}
	return listed, err
}

// VisitStoredFiles calls visit with the name, relative to home, and the content of each file that tables list, while the agent may
// change them. It calls reportOmission for each one that is missing, unreadable or damaged.
func VisitStoredFiles(home string, tables *records.Store, visit func(name string, content []byte) error, reportOmission func(error)) error {
	files, err := listAllFiles(tables)
	for i := 0; i < len(files) && err == nil; i++ {
		accountID, file := files[i].accountID, files[i].file
		if content, readErr := files[i].readIntactContent(home); readErr == nil {
			err = visit(files[i].getName(), content)
		} else if !GetFileTable(accountID).IsDeleted(tables, file.GetId()) && !account.IdentityTable.IsDeleted(tables, accountID) {
			reportOmission(fmt.Errorf("kept file %q: %w", file.GetName(), readErr))
		}
	}
	return err
}

// RestoreFiles copies each file that tables list, and that home lacks or has damaged, from sourceHome, if that has it.
func RestoreFiles(sourceHome, home string, tables *records.Store) error {
	files, err := listAllFiles(tables)
	for _, listed := range files {
		if _, readErr := listed.readIntactContent(home); readErr == nil {
			continue
		}
		if content, readErr := listed.readIntactContent(sourceHome); readErr == nil {
			path := filepath.Join(home, listed.getName())
			err = errors.Join(err, atomicfile.CreateDirectory(filepath.Dir(path), 0o700), atomicfile.WriteFile(path, content),
				os.Remove(filepath.Join(sourceHome, listed.getName())))
		}
	}
	return errors.Join(err, atomicfile.SyncDirectory(home))
}
