package styles

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
)

// File names hold a style's name in hexadecimal, because many file systems ignore case or change Unicode normalization.
const (
	baseExtension, checkpointExtension = ".base", ".checkpoint"
	baseFormatVersion                  = 3
	// uncompressedFormatVersion is that of release 88e3997.
	uncompressedFormatVersion = 2
)

// BaseFilePattern matches the finished one-time trainings in GetBaseDirectory.
const BaseFilePattern = "*" + baseExtension

// GetBaseDirectory returns the directory of a home's one-time trainings.
func GetBaseDirectory(home string) string { return filepath.Join(pki.GetStateDirectory(home), "bases") }

func (c *Config) getBasePath(styleName, modelName, extension string) string {
	return filepath.Join(GetBaseDirectory(c.Home), fmt.Sprintf("%s-%x%s", modelName, styleName, extension))
}

// readStoredBase returns nil if the file is absent, damaged or of an unknown format version.
func (c *Config) readStoredBase(key baseKey, extension string) (*apiv1.StoredBase, error) {
	encoded, err := blobfile.Read(c.getBasePath(key.styleName, key.modelName, extension))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, blobfile.ErrDamaged) {
		return nil, err
	}
	stored := &apiv1.StoredBase{}
	switch {
	case proto.Unmarshal(encoded, stored) != nil:
	case stored.GetFormatVersion() == baseFormatVersion:
		return stored, nil
	case stored.GetFormatVersion() == uncompressedFormatVersion:
		stored.Result, err = compressResult(stored.GetResult())
		return stored, err
	}
	return nil, nil
}

func (c *Config) writeStoredBase(key baseKey, extension string, stored *apiv1.StoredBase) error {
	stored.FormatVersion = baseFormatVersion
	encoded, err := proto.Marshal(stored)
	path := c.getBasePath(key.styleName, key.modelName, extension)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	return blobfile.Write(path, encoded)
}

// removeBases removes a style's bases and checkpoints, except those of retainedModel.
func (c *Config) removeBases(styleName, retainedModel string) (err error) {
	for _, candidate := range c.Models {
		if name := candidate.GetName(); name != retainedModel {
			err = errors.Join(err, atomicfile.RemoveAll(c.getBasePath(styleName, name, baseExtension)),
				atomicfile.RemoveAll(c.getBasePath(styleName, name, checkpointExtension)))
		}
	}
	return err
}
