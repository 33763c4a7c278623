// Package workspace keeps each account's photos, sketches and blends in the studio's home, within a quota.
//
//	workspaces/ACCOUNT_ID/index-1      an apiv1.Workspace
//	workspaces/ACCOUNT_ID/ID           a file as it was uploaded
//	workspaces/ACCOUNT_ID/ID.jpg       its thumbnail, a blobfile value that is computed again if it is not intact
//
// A file is durable before the index names it, and leaves the index before it is deleted.
package workspace

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
)

const (
	// DefaultQuotaBytes holds 200 photos from a camera. Fifteen designers can fill 30 GiB.
	DefaultQuotaBytes = 2 << 30
	// maxItemCount bounds the files, and the blends, of an index that each change rewrites.
	maxItemCount        = 1000
	indexFile           = "index-1"
	directoryName       = "workspaces"
	uploadDirectoryName = "uploads"
)

// Store holds the workspaces of all accounts. It is safe for concurrent use.
type Store struct {
	directory  string
	quotaBytes uint64
	logger     *slog.Logger
	// readBudget bounds the bytes of the files that are in memory.
	readBudget *semaphore.Weighted
	// mutex guards the indexes, the files' presence, removedAccounts, isExpectedByPath and recreatedAccounts.
	mutex sync.Mutex
	// removedAccounts keeps a call in progress from creating the workspace of a removed account again.
	removedAccounts map[string]bool
	// isExpectedByPath has the directory of each workspace that has existed since Open, and was not removed.
	isExpectedByPath map[string]bool
	// recreatedAccounts has each account whose directory was lost since Open, and created again by a change.
	recreatedAccounts map[string]bool
}

// Open returns the store in home, and completes the removals and deletes the uploads that a crash interrupted.
func Open(home string, quotaBytes uint64, logger *slog.Logger) (*Store, error) {
	store := &Store{
		directory: filepath.Join(home, directoryName), quotaBytes: quotaBytes, logger: logger,
		readBudget: semaphore.NewWeighted(2 * MaxFileBytes), removedAccounts: map[string]bool{}, isExpectedByPath: map[string]bool{},
		recreatedAccounts: map[string]bool{},
	}
	accountIDs, err := ListAccountIDs(home)
	for _, accountID := range accountIDs {
		store.isExpectedByPath[store.getPath(accountID, "")] = true
		if err := store.removeUnlistedFiles(accountID); err != nil {
			logger.Warn("cannot delete a workspace's removed files", "error", err)
		}
	}
	return store, errors.Join(err, os.RemoveAll(store.getUploadDirectory()), os.MkdirAll(store.getUploadDirectory(), 0o700),
		atomicfile.SyncDirectory(home))
}

// removeUnlistedFiles deletes the files, thumbnails and temporary files that the account's index does not name.
func (s *Store) removeUnlistedFiles(accountID string) error {
	index, err := s.readIndex(accountID)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(s.getPath(accountID, ""))
	for _, entry := range entries {
		id := strings.TrimSuffix(entry.Name(), thumbnailSuffix)
		if (idPattern.MatchString(id) && !hasFile(index, id)) || strings.HasSuffix(entry.Name(), ".tmp") {
			err = errors.Join(err, os.Remove(s.getPath(accountID, entry.Name())))
		}
	}
	return err
}

func (s *Store) getUploadDirectory() string { return filepath.Join(s.directory, uploadDirectoryName) }

func (s *Store) getPath(accountID, name string) string {
	return filepath.Join(s.directory, accountID, name)
}

// readStoredIndex returns an empty index with an error.
func (s *Store) readStoredIndex(accountID string) (*apiv1.Workspace, error) {
	index := &apiv1.Workspace{}
	encoded, err := blobfile.Read(s.getPath(accountID, indexFile))
	if err == nil {
		err = proto.Unmarshal(encoded, index)
	}
	return index, err
}

// readIndex requires mutex.
func (s *Store) readIndex(accountID string) (*apiv1.Workspace, error) {
	index, err := s.readStoredIndex(accountID)
	if errors.Is(err, blobfile.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		err = s.rebuildIndex(accountID, index, err)
	}
	s.updateUsage(index)
	return index, err
}

// rebuildIndex fills index from the account's files. A new account has neither an index nor files.
func (s *Store) rebuildIndex(accountID string, index *apiv1.Workspace, cause error) (err error) {
	index.Files, err = s.listStoredFiles(accountID)
	if err != nil || len(index.GetFiles()) == 0 && errors.Is(cause, fs.ErrNotExist) {
		return ignoreNotExist(err)
	}
	s.logger.Error("a workspace's index is damaged or missing; its files are kept, without their names and blends", "error", cause)
	return s.writeIndex(accountID, index)
}

func (s *Store) writeIndex(accountID string, index *apiv1.Workspace) error {
	encoded, err := proto.Marshal(index)
	if err != nil {
		return err
	}
	return blobfile.Write(s.getPath(accountID, indexFile), encoded)
}

func (s *Store) updateUsage(index *apiv1.Workspace) {
	index.UsedBytes, index.QuotaBytes = 0, s.quotaBytes
	for _, file := range index.GetFiles() {
		index.UsedBytes += file.GetSizeBytes()
	}
}

// GetWorkspace returns the index of an account.
func (s *Store) GetWorkspace(accountID string) (*apiv1.Workspace, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readIndex(accountID)
}

// ListMissingDirectories returns the paths of the workspaces that were lost since Open, and a description of each that was created again.
func (s *Store) ListMissingDirectories() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	missing := atomicfile.ListMissingFiles(s.isExpectedByPath)
	for _, accountID := range slices.Sorted(maps.Keys(s.recreatedAccounts)) {
		missing = append(missing, "the earlier content of "+s.getPath(accountID, ""))
	}
	return missing
}

// updateIndex requires mutex.
func (s *Store) updateIndex(accountID string, update func(*apiv1.Workspace) error) (*apiv1.Workspace, error) {
	if s.removedAccounts[accountID] {
		return nil, apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID, "the account has been removed")
	}
	changeMutex.RLock()
	defer changeMutex.RUnlock()
	if err := os.Mkdir(s.getPath(accountID, ""), 0o700); !errors.Is(err, fs.ErrExist) {
		if err == nil && s.isExpectedByPath[s.getPath(accountID, "")] {
			s.recreatedAccounts[accountID] = true
		}
		if err := errors.Join(err, atomicfile.SyncDirectory(s.directory)); err != nil {
			return nil, err
		}
	}
	s.isExpectedByPath[s.getPath(accountID, "")] = true
	index, err := s.readIndex(accountID)
	if err == nil {
		err = update(index)
	}
	if err != nil {
		return nil, err
	}
	s.updateUsage(index)
	return index, s.writeIndex(accountID, index)
}

// SaveBlend replaces the blend of the same mix and name. A blend without weights is deleted.
func (s *Store) SaveBlend(accountID string, blend *apiv1.SavedBlend) (*apiv1.Workspace, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.updateIndex(accountID, func(index *apiv1.Workspace) error {
		index.Blends = slices.DeleteFunc(index.Blends, func(other *apiv1.SavedBlend) bool { return isSameBlend(other, blend) })
		if len(blend.GetWeights()) == 0 {
			return nil
		}
		if len(index.GetBlends()) >= maxItemCount {
			oldest := slices.IndexFunc(index.GetBlends(), func(other *apiv1.SavedBlend) bool { return other.GetName() == "" })
			if oldest < 0 {
				return newQuotaError("you have %d named blends, which is the limit; remove one first", maxItemCount)
			}
			index.Blends = slices.Delete(index.Blends, oldest, oldest+1)
		}
		index.Blends = append(index.Blends, blend)
		return nil
	})
}

func isSameBlend(first, second *apiv1.SavedBlend) bool {
	return first.GetMix() == second.GetMix() && first.GetName() == second.GetName()
}

func hasFile(index *apiv1.Workspace, id string) bool {
	return slices.ContainsFunc(index.GetFiles(), func(file *apiv1.WorkspaceFile) bool { return file.GetId() == id })
}

func newQuotaError(format string, arguments ...any) error {
	return apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_QUOTA_EXCEEDED, format, arguments...)
}

// RemoveWorkspace durably deletes everything of an account, and refuses its later changes.
func (s *Store) RemoveWorkspace(accountID string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removedAccounts[accountID] = true
	delete(s.isExpectedByPath, s.getPath(accountID, ""))
	delete(s.recreatedAccounts, accountID)
	changeMutex.RLock()
	defer changeMutex.RUnlock()
	return atomicfile.RemoveAll(s.getPath(accountID, ""))
}
