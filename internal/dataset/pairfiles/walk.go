package pairfiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

// Problem names a file or directory and what is wrong with it.
type Problem struct {
	// Path is relative to the data set's directory, with forward slashes.
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// walker collects the image files below root.
type walker struct {
	root     string
	files    []imageFile
	problems []Problem
	// visited maps each resolved directory to its first relative path, which ends cycles of symbolic links.
	visited map[string]string
	// directoryStatuses holds the status that each directory had before it was read.
	directoryStatuses directoryStatuses
	// layoutStatuses is the part of the data set whose changes no watcher reports. See Listing.HasChangedLayout.
	layoutStatuses directoryStatuses
	// unreadable holds the problems that are errors of the file system.
	unreadable []Problem
	// reserved maps the resolved root of each tree that will be walked to its relative path.
	reserved map[string]string
	// pendingLinks holds the symbolic links to directories that walkTree has yet to follow.
	pendingLinks []string
	// watcher may be nil. hasUnwatchedFile is set if an image can change without its notice.
	watcher          *Watcher
	hasUnwatchedFile bool
}

// directoryStatuses is by path. The status of a directory that cannot be read is the zero value.
type directoryStatuses map[string]fileStatus

func (d directoryStatuses) recordStatus(path string) { d[path], _ = readFileStatus(path) }

func (d directoryStatuses) hasChanged() bool {
	for path, scanned := range d {
		if current, _ := readFileStatus(path); current != scanned {
			return true
		}
	}
	return false
}

func newWalker(root string) *walker {
	return &walker{
		root: root, visited: map[string]string{}, reserved: map[string]string{}, directoryStatuses: directoryStatuses{},
		layoutStatuses: directoryStatuses{},
	}
}

// resolvePath returns the absolute form of an existing path without symbolic links.
func resolvePath(name string) (string, error) {
	absolute, err := filepath.Abs(name)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// ListImages returns the paths, each starting with directory, of the image files in directory and its
// subdirectories, in lexical order. It omits hidden files and system files. Other file types and unreadable
// subdirectories are problems.
func ListImages(directory string) ([]string, []Problem, error) {
	images := newWalker(directory)
	if err := images.walkTree(context.Background(), "."); err != nil {
		return nil, nil, fmt.Errorf("list images in %q: %w", directory, err)
	}
	paths := make([]string, 0, len(images.files))
	for _, file := range images.files {
		if file.isPlaceholder {
			images.addProblem(file.path, errNotDownloaded)
		} else {
			paths = append(paths, filepath.Join(directory, file.path))
		}
	}
	slices.Sort(paths)
	return paths, images.problems, nil
}

// reserveTree keeps symbolic links from leading into directory, where they would take its files.
func (w *walker) reserveTree(directory string) {
	if resolved, err := resolvePath(filepath.Join(w.root, directory)); err == nil && w.reserved[resolved] == "" {
		w.reserved[resolved] = directory
	}
}

// walkTree follows symbolic links only after the real directories, so that a directory keeps its own name.
func (w *walker) walkTree(ctx context.Context, directory string) error {
	w.layoutStatuses.recordStatus(filepath.Join(w.root, directory))
	err := w.walkDirectory(ctx, directory)
	for ; len(w.pendingLinks) > 0; w.pendingLinks = w.pendingLinks[1:] {
		w.layoutStatuses.recordStatus(filepath.Join(w.root, w.pendingLinks[0]))
		if failure := w.followLink(ctx, w.pendingLinks[0]); failure != nil {
			w.addProblem(w.pendingLinks[0], failure)
		}
	}
	return errors.Join(err, ctx.Err())
}

func (w *walker) followLink(ctx context.Context, linkPath string) error {
	target, err := resolvePath(filepath.Join(w.root, linkPath))
	if err != nil {
		return err
	}
	for _, tree := range slices.Sorted(maps.Keys(w.reserved)) {
		if relative, err := filepath.Rel(tree, target); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("same directory as %q; remove the link", path.Join(w.reserved[tree], filepath.ToSlash(relative)))
		}
		if relative, err := filepath.Rel(target, tree); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("the link's target contains %q; remove the link", w.reserved[tree])
		}
	}
	return w.walkDirectory(ctx, linkPath)
}

func (w *walker) walkDirectory(ctx context.Context, directory string) error {
	resolved, err := resolvePath(filepath.Join(w.root, directory))
	if err != nil {
		return err
	}
	if first, isVisited := w.visited[resolved]; isVisited {
		return fmt.Errorf("same directory as %q; remove the link", first)
	}
	w.visited[resolved] = directory
	w.hasUnwatchedFile = !w.watcher.addDirectory(resolved) || w.hasUnwatchedFile
	w.directoryStatuses.recordStatus(resolved)
	entries, err := os.ReadDir(resolved)
	if err != nil {
		return err
	}
	for _, name := range listPlaceholders(entries) {
		w.files = append(w.files, imageFile{path: path.Join(directory, name), isPlaceholder: true})
	}
	entries = slices.DeleteFunc(entries, isSystemEntry)
	statuses, failures := make([]fileStatus, len(entries)), make([]error, len(entries))
	_ = runOnAllCores(ctx, len(entries), func(_ context.Context, index int) error { // It fails only with ctx.Err().
		statuses[index], failures[index] = readFileStatus(filepath.Join(resolved, entries[index].Name()))
		return nil
	})
	for index, entry := range entries {
		file, failure := imageFile{path: path.Join(directory, entry.Name()), status: statuses[index]}, failures[index]
		if isRetentionEntry(entry) {
			failure = errRetentionDirectory
		} else if file.status.isDirectory && !entry.IsDir() {
			w.pendingLinks = append(w.pendingLinks, file.path)
		} else if failure == nil && ctx.Err() == nil {
			failure = w.addEntry(ctx, file)
			w.hasUnwatchedFile = w.hasUnwatchedFile || entry.Type() == fs.ModeSymlink || file.status.hasOtherLinks
		}
		if failure != nil {
			w.addProblem(file.path, failure)
		}
	}
	return ctx.Err()
}

func hasImageExtension(name string) bool {
	return slices.Contains(decoding.ImageExtensions, strings.ToLower(path.Ext(name)))
}

func (w *walker) addEntry(ctx context.Context, file imageFile) error {
	switch {
	case file.status.isDirectory:
		return w.walkDirectory(ctx, file.path)
	case !file.status.isRegular:
		return errors.New("not a regular file")
	case !hasImageExtension(file.path):
		return fmt.Errorf("extension %q is not that of %s; export the file in one of these formats or remove it",
			path.Ext(file.path), decoding.FormatNames)
	}
	w.files = append(w.files, file)
	return nil
}

func (w *walker) addProblem(relativePath string, cause error) {
	problem := newProblem(relativePath, cause)
	_, isErrno := errors.AsType[syscall.Errno](cause) // readFileStatus does not wrap it.
	if w.problems = append(w.problems, problem); isErrno || importing.IsReadError(cause) {
		w.unreadable = append(w.unreadable, problem)
	}
}

// newProblem drops the absolute path that a file system error repeats.
func newProblem(relativePath string, cause error) Problem {
	if pathError, ok := errors.AsType[*fs.PathError](cause); ok {
		cause = pathError.Err
	}
	return Problem{Path: relativePath, Reason: cause.Error()}
}
