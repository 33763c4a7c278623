// Package atomicfile replaces files so that a crash or a power loss leaves either the old or the new contents.
package atomicfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"
)

const (
	// maxLinkCount is the limit of Linux on a chain of symbolic links.
	maxLinkCount = 40
	// Windows refuses to replace or remove a file that is open. Readers and virus scanners hold it briefly.
	openFileTimeout, openFileRetryInterval = 2 * time.Second, 10 * time.Millisecond
)

// WriteFile durably replaces path with data. Only the owner can read a new file.
func WriteFile(path string, data []byte) error {
	return WriteStream(path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteStream durably replaces path with the output of write. If write fails, path is unchanged. A symbolic link
// remains, and its target is replaced. A stream (see IsStream) also remains, and receives the output directly.
func WriteStream(path string, write func(io.Writer) error) error {
	if output := findStandardOutput(path); output != nil {
		return write(output)
	}
	if IsStream(path) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	target, err := resolveLinks(path)
	if err != nil {
		return err
	}
	return replaceFile(target, write)
}

// IsStream reports whether path is a FIFO, a device or a standard output of this process, where a write cannot be undone.
func IsStream(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeDevice|fs.ModeSocket) != 0 || findStandardOutput(path) != nil
}

// findStandardOutput recognizes /dev/stdout also when the shell has redirected it to a regular file.
func findStandardOutput(path string) *os.File {
	if info, err := os.Stat(path); err == nil {
		for _, output := range []*os.File{os.Stdout, os.Stderr} {
			if outputInfo, err := output.Stat(); err == nil && os.SameFile(info, outputInfo) {
				return output
			}
		}
	}
	return nil
}

// resolveLinks is filepath.EvalSymlinks for a file that need not exist.
func resolveLinks(path string) (string, error) {
	// The kernel refuses to follow another user's link in a shared directory such as /tmp.
	if _, err := os.Stat(path); errors.Is(err, fs.ErrPermission) {
		return "", err
	}
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		target, _ := os.Readlink(path) // empty unless path is a link
		switch {
		case target == "":
			return path, nil
		case filepath.IsAbs(target):
			path = target
		default:
			path = directory + string(filepath.Separator) + target // filepath.Join would resolve ".." lexically
		}
	}
	return "", fmt.Errorf("%s is part of a chain of more than %d symbolic links", path, maxLinkCount)
}

func replaceFile(path string, write func(io.Writer) error) error {
	// The name is truncated to 50 characters, so that the temporary name stays within 255 bytes.
	file, err := os.CreateTemp(filepath.Dir(path), fmt.Sprintf(".%.50s.*.tmp", filepath.Base(path)))
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		copyOwnership(path, file)
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// Rename renames oldPath and makes the directory entry of newPath durable.
func Rename(oldPath, newPath string) error {
	if err := retryWhileOpen(func() error { return renameFile(oldPath, newPath) }); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(newPath))
}

func retryWhileOpen(changeFile func() error) error {
	for start := time.Now(); ; time.Sleep(openFileRetryInterval) {
		if err := changeFile(); runtime.GOOS != "windows" || err == nil || errors.Is(err, fs.ErrNotExist) || time.Since(start) >= openFileTimeout {
			return err
		}
	}
}

// MoveFile is Rename for a regular file whose newPath may be on another file system. A crash can leave both files.
func MoveFile(oldPath, newPath string) error {
	source, err := os.Open(oldPath)
	if err != nil {
		return err
	}
	err = replaceFile(newPath, func(writer io.Writer) error {
		_, err := io.Copy(writer, source)
		return err
	})
	if err = errors.Join(err, source.Close()); err != nil {
		return err
	}
	return os.Remove(oldPath)
}

// SyncDirectory makes the entries of a directory durable, where the file system offers that operation.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot flush a directory, so renameFile writes through.
	}
	directory, err := os.Open(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if IsSyncUnsupported(err) {
		return nil
	}
	return err
}

// IsSyncUnsupported reports whether err is a refusal to sync a directory, as opposed to an I/O failure. SMB, FUSE and
// write-only directories refuse it.
func IsSyncUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EBADF) ||
		errors.Is(err, fs.ErrPermission)
}

// RemoveAll is os.RemoveAll, after which a power loss does not bring path back.
func RemoveAll(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := retryWhileOpen(func() error { return os.RemoveAll(path) }); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// CreateDirectory creates directory and its missing parents. It syncs the parent of each, or a power loss could drop it.
func CreateDirectory(directory string, permissions fs.FileMode) error {
	parent := filepath.Dir(directory)
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return err
	}
	return cmp.Or(CreateDirectory(parent, permissions), os.MkdirAll(directory, permissions), SyncDirectory(parent))
}

// CopyAccess gives replacement the owner, the group and all permissions of the file at path, as far as the file system allows.
func CopyAccess(path string, replacement *os.File) {
	if info, err := os.Stat(path); err == nil {
		copyOwnership(path, replacement)
		_ = replacement.Chmod(info.Mode().Perm())
	}
}

// ListMissingFiles returns, in order, the paths that are true in isExpectedByPath and do not exist.
func ListMissingFiles(isExpectedByPath map[string]bool) (paths []string) {
	for path, isExpected := range isExpectedByPath {
		if _, err := os.Stat(path); isExpected && errors.Is(err, fs.ErrNotExist) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}
