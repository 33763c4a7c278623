package external

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	modelFormatVersion = 1
	modelFileSuffix    = ".model"
)

// getModelPath is in the identity directory, which a wipe keeps and a backup includes. The name is in hexadecimal,
// because model names are case-sensitive and many file systems are not.
func getModelPath(home, name string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), hex.EncodeToString([]byte(name))+modelFileSuffix)
}

// WriteModel durably records that the owner has enabled a model.
func WriteModel(home string, definition *apiv1.Model) error {
	encoded, err := proto.Marshal(&storepb.ModelFile{FormatVersion: modelFormatVersion, Model: definition})
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(getModelPath(home, definition.GetManifest().GetName()), encoded)
}

// RemoveModel reverts WriteModel. It renames the file first, because only that is durable.
func RemoveModel(home, name string) error {
	path := getModelPath(home, name)
	if err := atomicfile.Rename(path, path+".removed"); err != nil {
		return err
	}
	return os.Remove(path + ".removed")
}

// ReadModels returns the enabled models.
func ReadModels(home string) (definitions []*apiv1.Model, err error) {
	entries, err := os.ReadDir(pki.GetIdentityDirectory(home))
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), modelFileSuffix) {
			continue
		}
		path, file := filepath.Join(pki.GetIdentityDirectory(home), entry.Name()), &storepb.ModelFile{}
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = proto.Unmarshal(encoded, file)
		}
		if file.GetFormatVersion() > modelFormatVersion {
			err = fmt.Errorf("format_version %d is newer than %d; install a newer sketchmix",
				file.GetFormatVersion(), modelFormatVersion)
		}
		if err != nil {
			return nil, fmt.Errorf("enabled model %s: %w", path, err)
		}
		definitions = append(definitions, file.GetModel())
	}
	return definitions, err
}
