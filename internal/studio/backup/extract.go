package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	maxRecordBytes = 1 << 30
	// A file system commits concurrent durable writes together. These bound the generators that are written in the background.
	maxConcurrentWriteCount, maxConcurrentWriteBytes = 32, 4 << 20
)

// extractArchive makes the empty directory staging a home with the contents of an archive. It returns the owner of its store.
func extractArchive(input *bufio.Reader, staging string) (owner string, err error) {
	options, header := protodelim.UnmarshalOptions{MaxSize: maxRecordBytes}, &storepb.BackupRecord{}
	if err := options.UnmarshalFrom(input, header); err != nil {
		return "", err
	}
	if version := header.GetFormatVersion(); version == 0 || version > store.FormatVersion {
		return "", fmt.Errorf("its format version is %d, expected 1 to %d; a newer backup needs a newer sketchmix", version, store.FormatVersion)
	}
	database, err := store.OpenLocked(store.GetDirectory(staging), header.GetOwner())
	if err != nil {
		return "", err
	}
	var generatorWrites errgroup.Group
	generatorWrites.SetLimit(maxConcurrentWriteCount)
	defer func() { err = errors.Join(err, generatorWrites.Wait(), database.Close()) }()
	version1Values := map[string][]byte{}
	for err == nil {
		if _, err := input.Peek(1); err == io.EOF { // A wrapped io.EOF reports a truncated file.
			return header.GetOwner(), database.ImportVersion1Records(version1Values)
		}
		record := &storepb.BackupRecord{}
		if err = options.UnmarshalFrom(input, record); header.GetFormatVersion() == 1 && len(record.GetKey()) > 0 {
			version1Values[string(record.GetKey())] = record.GetValue()
		} else if err == nil {
			err = extractRecord(record, staging, database, &generatorWrites)
		}
	}
	return "", err
}

func extractRecord(record *storepb.BackupRecord, staging string, database *store.Store, generatorWrites *errgroup.Group) error {
	name, directory := record.GetFileName(), pki.GetIdentityDirectory(staging)
	switch {
	case len(record.GetKey()) > 0:
		return database.ImportRecord(record.GetKey(), record.GetValue())
	case record.GetGeneratorRecord() != nil:
		mix := record.GetGeneratorRecord()
		generator := &storepb.Generator{Info: mix.GetGenerator(), Generator: record.GetValue()}
		if len(record.GetValue()) > maxConcurrentWriteBytes {
			return database.Generators.PutGenerator(mix, generator)
		}
		generatorWrites.Go(func() error { return database.Generators.PutGenerator(mix, generator) })
		return nil
	case strings.HasPrefix(name, "workspaces/") && name == path.Clean(name) && filepath.IsLocal(name):
		directory = staging
	case !filepath.IsLocal(name) || name != filepath.Base(name):
		return fmt.Errorf("file name %q is not allowed", name)
	}
	filePath := filepath.Join(directory, name)
	return errors.Join(os.MkdirAll(filepath.Dir(filePath), 0o700), os.WriteFile(filePath, record.GetValue(), 0o600))
}
