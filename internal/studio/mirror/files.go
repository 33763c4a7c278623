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
	// versionTailBytes is the end of an intact file that is part of its version. It has the checksum of all of the file's content, unless
	// the file's name or record determines that.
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
	// isCache is set if the files can be computed again, and may hold what was learned from a deleted pair. Only such a file is deleted
	// because the agent lacks it, and only if the agent has its directory.
	isCache       bool
	verifications map[string]verification
}

func checkBlob(_ string, content []byte) error {
	_, err := blobfile.Decode(content)
	return err
}

// newIdentityFiles omits the certificates, the profile and the pin, which belong to one home.
func newIdentityFiles(home string, tables *records.Store) *directoryFiles {
	directory := pki.GetIdentityDirectory(home)
	checkFile := func(name string, _ []byte) (err error) {
		if _, isModel := external.ParseModelPath(name); isModel {
			_, err = external.ReadModelFile(filepath.Join(directory, name))
		} else if name == keyringName {
			err = sealing.CheckKeyring(home)
		}
		return err
	}
	return &directoryFiles{
		directory: directory, globPattern: "*", checkContent: checkFile,
		namePattern: regexp.MustCompile(`^(owner-token|` + regexp.QuoteMeta(keyringName) + `|[0-9a-f]+\.model)$`),
		isRemoved: func(name string) bool {
			model, isModel := external.ParseModelPath(name)
			return isModel && external.EnabledTable.IsDeleted(tables, model)
		},
	}
}

func newBlobFiles(directory, globPattern, namePattern string, isCache bool) *directoryFiles {
	return &directoryFiles{
		directory: directory, globPattern: globPattern, namePattern: regexp.MustCompile(namePattern), checkContent: checkBlob, isCache: isCache,
	}
}

func newBaseFiles(home string) *directoryFiles {
	return newBlobFiles(styles.GetBaseDirectory(home), styles.BaseFilePattern, `^\w[\w.-]*$`, true)
}

func newKeptStyleFiles(home string) *directoryFiles {
	return newBlobFiles(partners.GetDirectory(home), "*", `^[0-9a-f]+$`, true)
}

func newGeneratorFiles(home string) *directoryFiles {
	return newBlobFiles(store.GetGeneratorDirectory(store.GetDirectory(home)), "*", `^[0-9]+$`, false)
}

func newWorkspaceFiles(home string, tables *records.Store) *directoryFiles {
	return &directoryFiles{
		directory: workspace.GetDirectory(home), globPattern: "*/*", namePattern: regexp.MustCompile(`^[0-9a-z]+/[0-9a-f]{32}$`),
		checkContent: func(name string, content []byte) error { return workspace.CheckContent(tables, name, content) },
		isRemoved:    func(name string) bool { return workspace.IsRemoved(tables, name) },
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

// readVersion returns nil for a damaged file too, so that the other home's copy replaces it.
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
	if !d.verifications[name].matchesFile(info) {
		if _, err := d.readValue(name); err != nil && !errors.Is(err, errUnreadable) {
			return nil, err
		}
	}
	if !d.verifications[name].isIntact {
		return nil, nil
	}
	tail := make([]byte, min(info.Size(), versionTailBytes))
	count, _ := file.ReadAt(tail, info.Size()-int64(len(tail)))
	return binary.AppendVarint(tail[:count], info.Size()), nil
}

// readValue returns errUnreadable only for damage. Any other error, such as a lack of descriptors, says nothing of the file.
func (d *directoryFiles) readValue(name string) ([]byte, error) {
	path, pathErr := d.findPath(name)
	info, err := os.Stat(path)
	if err != nil {
		return nil, ignoreNotExist(cmp.Or(pathErr, err))
	}
	content, err := os.ReadFile(path)
	if err == nil {
		err = d.checkContent(name, content)
	}
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError && pathError.Op != "read" {
		return nil, ignoreNotExist(err)
	} else if d.recordVerification(name, info, err == nil); err != nil {
		return nil, fmt.Errorf("%w %s: %w", errUnreadable, path, err)
	}
	return content, nil
}

// sendsDeletion reports whether the agent tells the follower of an absent file. A follower of release 2f407166 needs that for a model.
func (d *directoryFiles) sendsDeletion(item itemKey) bool {
	return (d.isCache && !isMissing(d.directory)) || (item.collection == identityCollection && d.isRemoved(item.key))
}

// writeValues ignores the absence of a file that is no cache, which only a tombstone deletes.
func (d *directoryFiles) writeValues(items []*mirrorpb.Item) error {
	var writers errgroup.Group
	writers.SetLimit(maxConcurrentWriteCount)
	latest := map[string][]byte{}
	for _, item := range items {
		if item.Value != nil || d.isCache {
			latest[string(item.GetKey())] = item.GetValue()
		}
	}
	for name, content := range latest {
		writers.Go(func() error { return d.writeValue(name, content) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	for name := range latest {
		if info, err := os.Stat(filepath.Join(d.directory, name)); err == nil {
			d.recordVerification(name, info, true) // The sender has verified the content.
		}
	}
	return nil
}

// deleteRemovedFiles deletes the files of home for which written has a tombstone.
func deleteRemovedFiles(home string, tables *records.Store, written []records.Record) (err error) {
	for _, record := range written {
		if record.Table == external.EnabledTable.GetName() && external.EnabledTable.IsDeleted(tables, record.Key) {
			err = errors.Join(err, external.RemoveModel(home, record.Key))
		}
	}
	return errors.Join(err, workspace.DeleteRemovedFiles(home, tables, written))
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
