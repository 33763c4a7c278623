// Package workspace keeps each account's photos, sketches and blends in the studio's home, within a quota. Two tables per account
// list them.
//
//	workspaces/ACCOUNT_ID/ID           a file as it was uploaded, under a digest of its name and content
//	workspaces/ACCOUNT_ID/ID.jpg       its thumbnail, a blobfile value that is computed again if it is not intact
//
// A file is durable before its record, and has a tombstone before it is deleted.
package workspace

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// DefaultQuotaBytes holds 200 photos from a camera. Fifteen designers can fill 30 GiB.
	DefaultQuotaBytes = 2 << 30
	// maxItemCount bounds the files, and the blends, of a workspace, which each change returns whole.
	maxItemCount        = 1000
	defaultMaxKeyCount  = 100_000
	directoryName       = "workspaces"
	uploadDirectoryName = "uploads"
)

var accountIDPattern = regexp.MustCompile(`^[0-9a-z]+$`)

// GetFileTable returns the table of an account's files, by ID.
func GetFileTable(accountID string) records.Table[*apiv1.WorkspaceFile] {
	return records.NewMessageTable[*apiv1.WorkspaceFile]("workspace_files/" + accountID)
}

// GetBlendTable returns the table of an account's blends, by FormatBlendKey.
func GetBlendTable(accountID string) records.Table[*apiv1.SavedBlend] {
	return records.NewMessageTable[*apiv1.SavedBlend]("workspace_blends/" + accountID)
}

// FormatBlendKey identifies a blend by its mix and name.
func FormatBlendKey(blend *apiv1.SavedBlend) string {
	return fmt.Sprintf("%d/%s", blend.GetMix(), blend.GetName())
}

// Store holds the workspaces of all accounts. It is safe for concurrent use.
type Store struct {
	// RepairFile, if set before any other call, replaces a missing or damaged file with the copy of the studio's other home.
	RepairFile func(ctx context.Context, name string)

	home       string
	records    *records.Store
	quotaBytes uint64
	logger     *slog.Logger
	// maxKeyCount bounds the keys of each of an account's tables, with the tombstones, which are never deleted.
	maxKeyCount int
	// readBudget bounds the bytes of the files that are in memory.
	readBudget *semaphore.Weighted
	// mutex orders the changes of the tables and of the files' presence.
	mutex sync.Mutex
}

// Open returns the workspaces of home, whose records are in tables. It completes the removals that a crash has interrupted or a
// restore has added.
func Open(home string, tables *records.Store, quotaBytes uint64, logger *slog.Logger) (*Store, error) {
	store := &Store{
		home: home, records: tables, quotaBytes: quotaBytes, logger: logger, maxKeyCount: defaultMaxKeyCount,
		readBudget: semaphore.NewWeighted(2 * MaxFileBytes),
	}
	accountIDs, err := ListAccountIDs(home)
	for _, accountID := range accountIDs {
		if err := store.reconcileDirectory(accountID); err != nil {
			logger.Warn("cannot compare a workspace's files with its records", "error", err)
		}
	}
	return store, errors.Join(err, os.RemoveAll(store.getUploadDirectory()), atomicfile.CreateDirectory(store.getUploadDirectory(), 0o700),
		atomicfile.SyncDirectory(home))
}

// ListAccountIDs returns the accounts that have a directory in home.
func ListAccountIDs(home string) (accountIDs []string, err error) {
	entries, err := os.ReadDir(filepath.Join(home, directoryName))
	for _, entry := range entries {
		if entry.IsDir() && accountIDPattern.MatchString(entry.Name()) && entry.Name() != uploadDirectoryName {
			accountIDs = append(accountIDs, entry.Name())
		}
	}
	return accountIDs, ignoreNotExist(err)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// reconcileDirectory deletes the account's removed and temporary files. A file without a record gets one, which the original
// replaces in a merge.
func (s *Store) reconcileDirectory(accountID string) error {
	if account.IdentityTable.IsDeleted(s.records, accountID) {
		return atomicfile.RemoveAll(s.getPath(accountID, ""))
	}
	var recovered []*apiv1.WorkspaceFile
	table := GetFileTable(accountID)
	entries, err := os.ReadDir(s.getPath(accountID, ""))
	err = ignoreNotExist(err)
	for _, entry := range entries {
		name := entry.Name()
		if table.IsDeleted(s.records, strings.TrimSuffix(name, thumbnailSuffix)) || strings.HasSuffix(name, ".tmp") {
			err = errors.Join(err, os.Remove(s.getPath(accountID, name)))
		} else if info, err := entry.Info(); err == nil && idPattern.MatchString(name) && table.IsUnknown(s.records, name) {
			recovered = append(recovered,
				&apiv1.WorkspaceFile{Id: name, Name: fmt.Sprint("Recovered ", len(recovered)+1), SizeBytes: uint64(info.Size())})
		}
	}
	return errors.Join(err, s.records.Update(func(batch *records.Batch) error {
		batch.SetBaseVersion(1)
		for _, file := range recovered {
			table.Put(batch, file.GetId(), file)
		}
		return nil
	}))
}

func (s *Store) getUploadDirectory() string { return s.getPath(uploadDirectoryName, "") }

func (s *Store) getPath(accountID, name string) string {
	return filepath.Join(s.home, directoryName, accountID, name)
}

// GetWorkspace returns the files and blends of an account, oldest first. It fails for a removed account, so that a call in progress
// does not create its workspace again.
func (s *Store) GetWorkspace(accountID string) (*apiv1.Workspace, error) {
	if account.IdentityTable.IsDeleted(s.records, accountID) {
		return nil, apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID, "the account has been removed")
	}
	files, filesErr := GetFileTable(accountID).ListInWriteOrder(s.records)
	blends, blendsErr := GetBlendTable(accountID).ListInWriteOrder(s.records)
	index := &apiv1.Workspace{Files: files, Blends: blends, QuotaBytes: s.quotaBytes}
	for _, file := range files {
		index.UsedBytes += file.GetSizeBytes()
	}
	return index, errors.Join(filesErr, blendsErr)
}

// SaveBlend replaces the blend of the same mix and name. A blend without weights is deleted.
func (s *Store) SaveBlend(accountID string, blend *apiv1.SavedBlend) (*apiv1.Workspace, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, err := s.GetWorkspace(accountID)
	if err != nil {
		return nil, err
	}
	table, key := GetBlendTable(accountID), FormatBlendKey(blend)
	if err := checkKeyCount(s, table, key); err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(index.GetBlends(), func(other *apiv1.SavedBlend) bool { return FormatBlendKey(other) == key })
	err = s.records.Update(func(batch *records.Batch) error {
		if len(blend.GetWeights()) == 0 {
			table.Delete(batch, key)
			return nil
		}
		if len(others) >= maxItemCount {
			oldest := slices.IndexFunc(others, func(other *apiv1.SavedBlend) bool { return other.GetName() == "" })
			if oldest < 0 {
				return newQuotaError("you have %d named blends, which is the limit; remove one first", maxItemCount)
			}
			table.Delete(batch, FormatBlendKey(others[oldest]))
		}
		table.Put(batch, key, blend)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.GetWorkspace(accountID)
}

// checkKeyCount refuses a new key for a table that has store.maxKeyCount.
func checkKeyCount[Value any](store *Store, table records.Table[Value], key string) error {
	if table.IsUnknown(store.records, key) && table.CountKeys(store.records) >= store.maxKeyCount {
		return newQuotaError("your account has stored %d items of this kind, with the removed ones, which is the limit; "+
			"ask an owner for another account", store.maxKeyCount)
	}
	return nil
}

func newQuotaError(format string, arguments ...any) error {
	return apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_QUOTA_EXCEEDED, format, arguments...)
}

// RemoveWorkspace durably deletes the files of a removed account.
func (s *Store) RemoveWorkspace(accountID string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reconcileDirectory(accountID)
}
