package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
)

var storedNamePattern = regexp.MustCompile(
	"^" + directoryName + `/[0-9a-z]+/(` + indexFile + `|[0-9a-f]{32}(` + regexp.QuoteMeta(thumbnailSuffix) + `)?)$`)

// changeMutex is locked shared by each change of a workspace's directory, and exclusively while a backup compares an index with the
// files. A first upload precedes its index, and a removal deletes the index and the files in any order.
var changeMutex sync.RWMutex

// IsStoredName reports whether name, a path with forward slashes relative to a home, is that of an index, a file or a thumbnail.
func IsStoredName(name string) bool { return storedNamePattern.MatchString(name) }

// VisitStoredFiles calls visit with the stored name and content of each index in home, and of the files that it names, while the
// agent may change them. It calls reportOmission for each of them that is missing, unreadable or damaged.
func VisitStoredFiles(home string, visit func(name string, content []byte) error, reportOmission func(error)) error {
	store := &Store{directory: filepath.Join(home, directoryName)}
	accountIDs, err := ListAccountIDs(home)
	for _, accountID := range accountIDs {
		visitName := func(name string, content []byte) error {
			return visit(path.Join(directoryName, accountID, name), content)
		}
		if err := store.visitAccountFiles(accountID, visitName, reportOmission); err != nil {
			return err
		}
	}
	return err
}

func (s *Store) visitAccountFiles(accountID string, visit func(name string, content []byte) error, reportOmission func(error)) error {
	changeMutex.Lock()
	index, indexErr := s.readStoredIndex(accountID)
	var err error
	if indexErr != nil {
		index.Files, err = s.listStoredFiles(accountID)
	}
	changeMutex.Unlock()
	if indexErr != nil {
		if len(index.GetFiles()) == 0 {
			indexErr = ignoreNotExist(indexErr)
		}
		if err := errors.Join(indexErr, ignoreNotExist(err)); err != nil {
			reportOmission(err)
		}
	} else if encoded, err := proto.Marshal(index); err != nil {
		return err
	} else if err := visit(indexFile, blobfile.Encode(encoded)); err != nil {
		return err
	}
	for _, file := range index.GetFiles() {
		content, err := s.readIntactFile(accountID, file)
		if err != nil {
			// The designer may have removed the file since the index was read.
			changeMutex.Lock()
			current, _ := s.readStoredIndex(accountID)
			changeMutex.Unlock()
			if !errors.Is(err, fs.ErrNotExist) || hasFile(current, file.GetId()) {
				reportOmission(fmt.Errorf("kept file %q: %w", file.GetName(), err))
			}
			continue
		}
		if err := visit(file.GetId(), content); err != nil {
			return err
		}
		if thumbnail, err := os.ReadFile(s.getPath(accountID, file.GetId()+thumbnailSuffix)); err == nil {
			if err := visit(file.GetId()+thumbnailSuffix, thumbnail); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) readIntactFile(accountID string, file *apiv1.WorkspaceFile) ([]byte, error) {
	path := s.getPath(accountID, file.GetId())
	content, err := os.ReadFile(path)
	if err == nil && !isIntact(file, content) {
		return nil, fmt.Errorf("%s: %w", path, blobfile.ErrDamaged)
	}
	return content, err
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

// MergeWorkspaces moves the files and blends of sourceHome to home, except those that home has intact. No agent may run in either.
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

// addRestoredBlend adds blend unless index has it. A named one that differs from that of index may be the later one, so it is added
// with a suffix.
func addRestoredBlend(index *apiv1.Workspace, blend *apiv1.SavedBlend) {
	// maxStemBytes leaves room for the suffix within the local API's limit of 128 bytes.
	const maxStemBytes = 110
	stem := strings.ToValidUTF8(blend.GetName()[:min(len(blend.GetName()), maxStemBytes)], "")
	for copyNumber := 1; ; copyNumber++ {
		position := slices.IndexFunc(index.GetBlends(), func(other *apiv1.SavedBlend) bool { return isSameBlend(other, blend) })
		if position < 0 {
			index.Blends = append(index.Blends, blend)
		}
		if position < 0 || blend.GetName() == "" || proto.Equal(index.GetBlends()[position], blend) {
			return
		}
		blend.Name = fmt.Sprintf("%s (restored %d)", stem, copyNumber)
	}
}

func (s *Store) moveMissingItems(source *Store, accountID string, index *apiv1.Workspace) error {
	archived, err := source.readIndex(accountID)
	for _, blend := range archived.GetBlends() {
		addRestoredBlend(index, blend)
	}
	for _, file := range archived.GetFiles() {
		if !idPattern.MatchString(file.GetId()) {
			continue
		}
		// An ID determines the name and the content, so two entries differ only if one is of a rebuilt index.
		if file.Checksum != nil {
			index.Files = slices.DeleteFunc(index.Files, func(other *apiv1.WorkspaceFile) bool {
				return other.GetId() == file.GetId() && other.Checksum == nil
			})
		}
		if _, readErr := s.readIntactFile(accountID, file); readErr != nil {
			oldPath, newPath := source.getPath(accountID, file.GetId()), s.getPath(accountID, file.GetId())
			err = errors.Join(err, ignoreNotExist(atomicfile.MoveFile(oldPath+thumbnailSuffix, newPath+thumbnailSuffix)),
				ignoreNotExist(atomicfile.MoveFile(oldPath, newPath)))
		}
		if _, findErr := s.FindPath(accountID, file.GetId(), false); findErr == nil && !hasFile(index, file.GetId()) {
			index.Files = append(index.Files, file)
		}
	}
	return err
}
