package styles

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
)

// File names hold a style's name in hexadecimal, because many file systems ignore case or change Unicode normalization.
const (
	historyPrefix, historyExtension    = "revisions-", ".json"
	baseExtension, checkpointExtension = ".base", ".checkpoint"
	baseFormatVersion                  = 2
)

// writeHistory writes to the identity directory, which a backup includes, because a history cannot be recomputed.
func writeHistory(home, styleName string, content *history) error {
	name := historyPrefix + hex.EncodeToString([]byte(styleName)) + historyExtension
	return jsonfile.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), name), content)
}

// readHistories sets an unreadable history aside. Its style's earlier revisions then count as having deleted pairs.
func readHistories(home string, logger *slog.Logger) (map[string]*history, error) {
	histories := map[string]*history{}
	entries, err := os.ReadDir(pki.GetIdentityDirectory(home))
	for _, entry := range entries {
		encodedName, hasPrefix := strings.CutPrefix(entry.Name(), historyPrefix)
		styleName, err := hex.DecodeString(strings.TrimSuffix(encodedName, historyExtension))
		if !hasPrefix || err != nil {
			continue
		}
		path, content := filepath.Join(pki.GetIdentityDirectory(home), entry.Name()), &history{}
		if err := jsonfile.ReadAndMigrateFile(path, historyFormatVersion, content); errors.Is(err, jsonfile.ErrNewerFormat) {
			return nil, err
		} else if err != nil {
			logger.Error("cannot read a style's revisions", "renamed_to", path+".unreadable", "error", err)
			if err := os.Rename(path, path+".unreadable"); err != nil {
				return nil, err
			}
			continue
		}
		content.addImpliedRemovals()
		histories[string(styleName)] = content
	}
	return histories, err
}

func (l *Library) getBasePath(styleName, modelName, extension string) string {
	return filepath.Join(pki.GetStateDirectory(l.config.Home), "bases", fmt.Sprintf("%s-%x%s", modelName, styleName, extension))
}

// readStoredBase returns nil if the file is absent, damaged or of another format version.
func (l *Library) readStoredBase(prepared *preparation, extension string) (*apiv1.StoredBase, error) {
	encoded, err := blobfile.Read(l.getBasePath(prepared.style.name, prepared.model.GetName(), extension))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, blobfile.ErrDamaged) {
		return nil, err
	}
	stored := &apiv1.StoredBase{}
	if proto.Unmarshal(encoded, stored) != nil || stored.GetFormatVersion() != baseFormatVersion {
		return nil, nil
	}
	return stored, nil
}

func (l *Library) writeStoredBase(prepared *preparation, extension string, stored *apiv1.StoredBase) error {
	stored.FormatVersion = baseFormatVersion
	encoded, err := proto.Marshal(stored)
	path := l.getBasePath(prepared.style.name, prepared.model.GetName(), extension)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	return blobfile.Write(path, encoded)
}

// removeBases removes a style's bases and checkpoints, except those of retainedModel.
func (l *Library) removeBases(styleName, retainedModel string) (err error) {
	for _, candidate := range l.config.Models {
		if name := candidate.GetName(); name != retainedModel {
			err = errors.Join(err, removeFile(l.getBasePath(styleName, name, baseExtension)),
				removeFile(l.getBasePath(styleName, name, checkpointExtension)))
		}
	}
	return err
}

// removeDeletedData removes the cached images that snapshot lacks, and the bases of the styles that it lacks or that
// are too small for a training to replace them.
func (l *Library) removeDeletedData(snapshot *Snapshot) (err error) {
	l.mutex.Lock()
	styles := l.listStyles()
	l.mutex.Unlock()
	for _, target := range styles {
		if scanned := snapshot.Styles[target.name]; scanned == nil || scanned.GetPairCount() < dataset.MinPairCount {
			err = errors.Join(err, l.removeBases(target.name, ""))
		}
	}
	if snapshot.RemoveDeletedImages != nil {
		err = errors.Join(err, snapshot.RemoveDeletedImages(l.cache))
	}
	return err
}

func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
