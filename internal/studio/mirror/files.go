package mirror

// This file has the collections of files.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sync/errgroup"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
	"github.com/sketchmix/sketchmix/internal/studio/partners"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

const (
	// versionTailBytes is the end of a file that is part of its version. It has the file's checksum, or all of a file without one.
	versionTailBytes = 4096
	// maxConcurrentWriteCount bounds the durable writes that a file system may commit together.
	maxConcurrentWriteCount = 16
)

var keyringName = filepath.Base(sealing.GetKeyringPath(""))

// errUnreadable wraps the error of a damaged file, whose copy in the other home must stay.
var errUnreadable = errors.New("unreadable file")

// directoryFiles has the files of a directory, by their relative paths with forward slashes.
type directoryFiles struct {
	directory string
	// namePattern matches the replicated files, at the depth of globPattern.
	globPattern string
	namePattern *regexp.Regexp
	// checkContent fails for a damaged file.
	checkContent func(name string, content []byte) error
	// isRemoved, if set, selects the files that count as absent, because their removal is only pending.
	isRemoved func(name string) bool
}

func checkBlob(_ string, content []byte) error {
	_, err := blobfile.Decode(content)
	return err
}

// newIdentityFiles omits the certificates, the profile and the pin, which belong to one home.
func newIdentityFiles(home string) *directoryFiles {
	directory := pki.GetIdentityDirectory(home)
	checkFile := func(name string, _ []byte) (err error) {
		if _, isModel := external.ParseModelPath(name); isModel {
			_, err = external.ReadModelFile(filepath.Join(directory, name))
		} else if name == keyringName {
			err = sealing.CheckKeyring(home)
		}
		return err
	}
	return &directoryFiles{directory, "*", regexp.MustCompile(`^(owner-token|` + regexp.QuoteMeta(keyringName) + `|[0-9a-f]+\.model)$`), checkFile, nil}
}

func newBaseFiles(home string) *directoryFiles {
	return &directoryFiles{styles.GetBaseDirectory(home), styles.BaseFilePattern, regexp.MustCompile(`^\w[\w.-]*$`), checkBlob, nil}
}

func newKeptStyleFiles(home string) *directoryFiles {
	return &directoryFiles{partners.GetDirectory(home), "*", regexp.MustCompile(`^[0-9a-f]+$`), checkBlob, nil}
}

func newGeneratorFiles(home string) *directoryFiles {
	return &directoryFiles{store.GetGeneratorDirectory(store.GetDirectory(home)), "*", regexp.MustCompile(`^[0-9]+$`), checkBlob, nil}
}

func newWorkspaceFiles(home string, tables *records.Store) *directoryFiles {
	return &directoryFiles{
		workspace.GetDirectory(home), "*/*", regexp.MustCompile(`^[0-9a-z]+/[0-9a-f]{32}$`),
		func(name string, content []byte) error { return workspace.CheckContent(tables, name, content) },
		func(name string) bool { return workspace.IsRemoved(tables, name) },
	}
}

func (d *directoryFiles) getPath(name string) (string, error) {
	if !d.namePattern.MatchString(name) {
		return "", fmt.Errorf("%q is no replicated file of %s", name, d.directory)
	}
	return filepath.Join(d.directory, name), nil
}

func (d *directoryFiles) findPath(name string) (string, error) {
	if d.isRemoved != nil && d.isRemoved(name) {
		return "", fs.ErrNotExist
	}
	return d.getPath(name)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *directoryFiles) visitVersions(visit func(key string, version []byte)) error {
	names, err := fs.Glob(os.DirFS(d.directory), d.globPattern)
	for i := 0; i < len(names) && err == nil; i++ {
		var version []byte
		if d.namePattern.MatchString(names[i]) {
			version, err = d.readVersion(names[i])
		}
		if version != nil {
			visit(names[i], version)
		}
	}
	return err
}

// readVersion gives a file that can be opened but not read a version that no intact one has.
func (d *directoryFiles) readVersion(name string) ([]byte, error) {
	path, pathErr := d.findPath(name)
	file, err := os.Open(path)
	if err != nil {
		return nil, ignoreNotExist(cmp.Or(pathErr, err))
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	tail := make([]byte, min(info.Size(), versionTailBytes))
	count, _ := file.ReadAt(tail, info.Size()-int64(len(tail)))
	return binary.AppendVarint(tail[:count], info.Size()), nil
}

func (d *directoryFiles) readValue(name string) ([]byte, error) {
	path, err := d.findPath(name)
	if err != nil {
		return nil, ignoreNotExist(err)
	}
	content, err := os.ReadFile(path)
	if err == nil {
		err = d.checkContent(name, content)
	}
	if ignoreNotExist(err) != nil {
		return nil, fmt.Errorf("%w %s: %w", errUnreadable, path, err)
	}
	return content, nil
}

func (d *directoryFiles) writeValues(items []*mirrorpb.Item) error {
	var writers errgroup.Group
	writers.SetLimit(maxConcurrentWriteCount)
	latest := map[string][]byte{}
	for _, item := range items {
		latest[string(item.GetKey())] = item.GetValue()
	}
	for name, content := range latest {
		writers.Go(func() error { return d.writeValue(name, content) })
	}
	return writers.Wait()
}

func (d *directoryFiles) writeValue(name string, content []byte) error {
	path, err := d.getPath(name)
	if err != nil {
		return err
	} else if content == nil {
		return atomicfile.RemoveAll(path)
	}
	if err := atomicfile.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteFile(path, content)
}
