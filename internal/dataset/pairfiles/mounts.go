package pairfiles

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// DeviceReader returns the space-separated identifiers of the file system of path. All of them change at a mount point.
type DeviceReader func(path string) (string, error)

// isSameFileSystem takes the results of a DeviceReader for a directory and its parent.
func isSameFileSystem(device, parentDevice string) bool {
	parentIDs := strings.Fields(parentDevice)
	return device == parentDevice || slices.ContainsFunc(strings.Fields(device), func(id string) bool { return slices.Contains(parentIDs, id) })
}

// MountFinder tells an unmounted file system from a deleted directory.
type MountFinder struct {
	// Directory is that of the data set.
	Directory string
	// ReadDevice, if not nil, replaces the operating system's.
	ReadDevice DeviceReader
}

func (m MountFinder) readDevice(name string) (string, error) {
	if m.ReadDevice != nil {
		return m.ReadDevice(name)
	}
	return readDevice(name)
}

// ListMountPoints returns the mount points of the file systems that a scan has read, by the relative path of the directory at which
// the data set enters each. That of the data set's own directory is ".".
func (m MountFinder) ListMountPoints(listing *Listing) map[string]string {
	devices, mountPoints := map[string]string{}, map[string]string{}
	for _, name := range listing.visited {
		for _, isRead := devices[name]; !isRead; _, isRead = devices[name] {
			devices[name], _ = m.readDevice(filepath.Join(m.Directory, name)) // After an error, findMountPoint fails too.
			name = path.Dir(name)
		}
	}
	for name, device := range devices {
		if name == "." || !isSameFileSystem(device, devices[path.Dir(name)]) {
			if mountPoint, err := m.findMountPoint(resolveLinks(filepath.Join(m.Directory, name))); err == nil {
				mountPoints[name] = mountPoint
			}
		}
	}
	return mountPoints
}

// findMountPoint takes an absolute path without symbolic links.
func (m MountFinder) findMountPoint(name string) (string, error) {
	device, err := m.readDevice(name)
	for ; err == nil && name != filepath.Dir(name); name = filepath.Dir(name) {
		parentDevice, err := m.readDevice(filepath.Dir(name))
		if err != nil || !isSameFileSystem(device, parentDevice) {
			break
		}
		device = parentDevice
	}
	return name, err
}

// IsUnmounted reports whether the directory name, which ListMountPoints has returned with mountPoint, lacks its files only because
// that file system is unmounted or unreachable.
func (m MountFinder) IsUnmounted(name, mountPoint string) bool {
	target := resolveLinks(filepath.Join(m.Directory, name))
	if !isInDirectory(target, mountPoint) { // The owner has removed or changed a link.
		return false
	}
	entries, err := os.ReadDir(target)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOTDIR) && !errors.Is(err, syscall.ELOOP)
	} else if len(slices.DeleteFunc(entries, isSystemEntry)) > 0 {
		return false
	}
	if current, err := m.findMountPoint(mountPoint); err == nil {
		return current != mountPoint
	}
	// An automounter removes its mount point. Inside the data set, the owner has.
	return name == "." || !isInDirectory(mountPoint, resolveLinks(m.Directory))
}

func isInDirectory(name, directory string) bool {
	relative, err := filepath.Rel(directory, name)
	return err == nil && filepath.IsLocal(relative)
}

// resolveLinks is resolvePath for a path that need not exist, as the target of a dangling link.
func resolveLinks(name string) string {
	const maxLinkCount = 40
	name, _ = filepath.Abs(name) // If it fails, the result is below no mount point.
	for rest, linkCount := "", 0; ; {
		if resolved, err := filepath.EvalSymlinks(name); err == nil {
			return filepath.Join(resolved, rest)
		}
		parent, _ := filepath.EvalSymlinks(filepath.Dir(name)) // It exists if name is a link.
		switch target, err := os.Readlink(name); {
		case name == filepath.Dir(name) || linkCount == maxLinkCount:
			return filepath.Join(name, rest)
		case err != nil:
			name, rest = filepath.Dir(name), filepath.Join(filepath.Base(name), rest)
		case filepath.IsAbs(target):
			name, linkCount = filepath.Clean(target), linkCount+1
		default:
			name, linkCount = filepath.Join(parent, target), linkCount+1
		}
	}
}

// ListSidePaths returns the relative path name, and its counterparts on the other side of each layout that it may be in.
func ListSidePaths(name string) []string {
	paths, names := []string{name}, strings.Split(name, "/")
	for index := range names {
		for _, layout := range layouts {
			isName := func(side string) bool { return strings.EqualFold(side, names[index]) }
			if side := slices.IndexFunc(layout, isName); side >= 0 && len(layout) == sideCount {
				paths = append(paths, path.Join(slices.Concat(names[:index], []string{layout[sideCount-1-side]}, names[index+1:])...))
			}
		}
	}
	return paths
}
