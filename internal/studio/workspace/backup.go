package workspace

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
)

var storedNamePattern = regexp.MustCompile(
	"^" + directoryName + `/[0-9a-z]+/(` + indexFile + `|[0-9a-f]{32}(` + regexp.QuoteMeta(thumbnailSuffix) + `)?)$`)

// IsStoredName reports whether name, a path with forward slashes relative to a home, is that of an index, a file or a thumbnail.
func IsStoredName(name string) bool { return storedNamePattern.MatchString(name) }

// VisitStoredFiles calls visit with each stored name in home and its content, while the agent may change them. It reads an
// index before it lists the files, so it omits an indexed file only if that has been removed since. It calls reportOmission
// with the error of each file that it cannot read.
func VisitStoredFiles(home string, visit func(name string, content []byte) error, reportOmission func(error)) error {
	root := os.DirFS(home)
	visitName := func(name string) error {
		content, err := fs.ReadFile(root, name)
		if err == nil {
			return visit(name, content)
		}
		if ignoreNotExist(err) != nil {
			reportOmission(err)
		}
		return nil
	}
	accountIDs, err := ListAccountIDs(home)
	for _, accountID := range accountIDs {
		if err := visitName(path.Join(directoryName, accountID, indexFile)); err != nil {
			return err
		}
		entries, err := fs.ReadDir(root, path.Join(directoryName, accountID))
		if ignoreNotExist(err) != nil {
			reportOmission(err)
		}
		for _, entry := range entries {
			if name := path.Join(directoryName, accountID, entry.Name()); entry.Name() != indexFile && IsStoredName(name) {
				if err := visitName(name); err != nil {
					return err
				}
			}
		}
	}
	return err
}

// ListAccountIDs returns the accounts that have a workspace in home.
func ListAccountIDs(home string) (accountIDs []string, err error) {
	entries, err := os.ReadDir(filepath.Join(home, directoryName))
	for _, entry := range entries {
		if entry.IsDir() && IsStoredName(path.Join(directoryName, entry.Name(), indexFile)) {
			accountIDs = append(accountIDs, entry.Name())
		}
	}
	return slices.DeleteFunc(accountIDs, func(name string) bool { return name == uploadDirectoryName }), ignoreNotExist(err)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// MergeWorkspaces moves the files and blends of sourceHome to home, except those that home has. No agent may run in either.
func MergeWorkspaces(sourceHome, home string) error {
	logger := slog.New(slog.DiscardHandler)
	source := &Store{directory: filepath.Join(sourceHome, directoryName), logger: logger}
	destination, openErr := Open(home, 0, logger)
	accountIDs, err := ListAccountIDs(sourceHome)
	if err := errors.Join(openErr, err); err != nil {
		return err
	}
	for _, accountID := range accountIDs {
		_, err := destination.updateIndex(accountID, func(index *apiv1.Workspace) error {
			return destination.moveMissingItems(source, accountID, index)
		})
		if err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(home)
}

func (s *Store) moveMissingItems(source *Store, accountID string, index *apiv1.Workspace) error {
	archived, err := source.readIndex(accountID)
	for _, blend := range archived.GetBlends() {
		if !slices.ContainsFunc(index.GetBlends(), func(other *apiv1.SavedBlend) bool { return isSameBlend(other, blend) }) {
			index.Blends = append(index.Blends, blend)
		}
	}
	for _, file := range archived.GetFiles() {
		oldPath, newPath := source.getPath(accountID, file.GetId()), s.getPath(accountID, file.GetId())
		if _, err := source.FindPath(accountID, file.GetId(), false); err != nil || hasFile(index, file.GetId()) {
			continue
		}
		index.Files = append(index.Files, file)
		err = errors.Join(err, ignoreNotExist(atomicfile.Rename(oldPath+thumbnailSuffix, newPath+thumbnailSuffix)),
			atomicfile.Rename(oldPath, newPath))
	}
	return err
}
