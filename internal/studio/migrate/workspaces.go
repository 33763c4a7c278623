package migrate

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

func migrateWorkspaces(home string, batch *records.Batch) error {
	accountIDs, err := workspace.ListAccountIDs(home)
	for _, accountID := range accountIDs {
		err = errors.Join(err, migrateWorkspace(filepath.Join(home, "workspaces", accountID), accountID, batch))
	}
	return err
}

func migrateWorkspace(directory, accountID string, batch *records.Batch) error {
	encoded, err := blobfile.Read(filepath.Join(directory, "index-1"))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, blobfile.ErrDamaged) {
		return nil // workspace.Open lists the files without their names.
	}
	index, files := &apiv1.Workspace{}, workspace.GetFileTable(accountID)
	entries, listErr := os.ReadDir(directory)
	if err := errors.Join(err, listErr, proto.Unmarshal(encoded, index)); err != nil {
		return err
	}
	for _, blend := range index.GetBlends() {
		workspace.GetBlendTable(accountID).Put(batch, workspace.FormatBlendKey(blend), blend)
	}
	for _, file := range index.GetFiles() {
		files.Put(batch, file.GetId(), file)
	}
	for _, entry := range entries {
		if id := entry.Name(); len(id) == 32 && files.IsUnknown(batch, id) {
			files.Delete(batch, id) // A crash has interrupted its removal.
		}
	}
	return nil
}
