package external

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	modelFormatVersion = 2
	modelFileSuffix    = ".model"
	// checksumFieldNumber is that of ModelFile.checksum.
	checksumFieldNumber = 3
)

// getModelPath is in the identity directory, which a wipe keeps and a backup includes. The name is in hexadecimal,
// because model names are case-sensitive and many file systems are not.
func getModelPath(home, name string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), FormatModelFileName(name))
}

// FormatModelFileName inverts ParseModelPath.
func FormatModelFileName(name string) string {
	return hex.EncodeToString([]byte(name)) + modelFileSuffix
}

// EnabledTable has a tombstone for each disabled model, so that a restore of its file does not enable it.
var EnabledTable = records.NewTable[bool]("enabled_models")

// DisableModel stores the tombstone of a model and removes its file, also on a full disk.
func DisableModel(home string, tables *records.Store, name string) error {
	err := tables.Update(func(batch *records.Batch) error {
		EnabledTable.Delete(batch, name)
		batch.UseReserve()
		return nil
	})
	return errors.Join(err, RemoveModel(home, name))
}

// ParseModelPath returns the name of the model whose file is path.
func ParseModelPath(path string) (name string, isModel bool) {
	stem, hasSuffix := strings.CutSuffix(filepath.Base(path), modelFileSuffix)
	decoded, err := hex.DecodeString(stem)
	return string(decoded), hasSuffix && err == nil
}

// WriteModel durably records that the owner has enabled a model.
func WriteModel(home string, definition *apiv1.Model) error {
	encoded, err := proto.Marshal(&storepb.ModelFile{FormatVersion: modelFormatVersion, Model: definition})
	if err != nil {
		return err
	}
	encoded = protowire.AppendTag(encoded, checksumFieldNumber, protowire.Fixed32Type)
	encoded = protowire.AppendFixed32(encoded, crc32.ChecksumIEEE(encoded))
	return atomicfile.WriteFile(getModelPath(home, definition.GetManifest().GetName()), encoded)
}

// RemoveModel reverts WriteModel. It renames the file first, because only that is durable.
func RemoveModel(home, name string) error {
	path := getModelPath(home, name)
	if err := atomicfile.Rename(path, path+".removed"); errors.Is(err, os.ErrNotExist) {
		return atomicfile.SyncDirectory(filepath.Dir(path))
	} else if err != nil {
		return err
	}
	return os.Remove(path + ".removed")
}

// ListMissingModelFiles returns the path of the file of the enabled model name if that is missing.
func ListMissingModelFiles(home, name string) []string {
	return atomicfile.ListMissingFiles(map[string]bool{getModelPath(home, name): true})
}

// ReadModels returns the enabled models, and gives each file of format version 1 a checksum.
func ReadModels(home string) (definitions []*apiv1.Model, err error) {
	entries, err := os.ReadDir(pki.GetIdentityDirectory(home))
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), modelFileSuffix) {
			continue
		}
		path := filepath.Join(pki.GetIdentityDirectory(home), entry.Name())
		file, err := ReadModelFile(path)
		if err != nil {
			return nil, err
		}
		if file.Checksum == nil && path == getModelPath(home, file.GetModel().GetManifest().GetName()) {
			_ = WriteModel(home, file.GetModel()) // After a failure, the file is still valid and the next call migrates it.
		}
		definitions = append(definitions, file.GetModel())
	}
	return definitions, err
}

// ReadModelFile decodes path. The error of a newer format wraps jsonfile.ErrNewerFormat.
func ReadModelFile(path string) (*storepb.ModelFile, error) {
	file := &storepb.ModelFile{}
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = proto.Unmarshal(encoded, file)
	}
	switch {
	case err != nil:
	case file.Checksum != nil && file.GetChecksum() != crc32.ChecksumIEEE(encoded[:len(encoded)-crc32.Size]),
		file.Checksum == nil && file.GetFormatVersion() == modelFormatVersion:
		err = errors.New("the contents do not match the checksum")
	case file.GetFormatVersion() > modelFormatVersion:
		err = fmt.Errorf("format_version %d is newer than %d; %w", file.GetFormatVersion(), modelFormatVersion, jsonfile.ErrNewerFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("enabled model %s: %w", path, err)
	}
	return file, nil
}
