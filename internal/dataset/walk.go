package dataset

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Problem names a file or directory and what is wrong with it.
type Problem struct {
	// Path is relative to the data set's directory, with forward slashes.
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

type fileStatus struct {
	isDirectory, isRegular           bool
	sizeBytes, modifiedNs, changedNs int64
}

// imageFile is a file with an image extension.
type imageFile struct {
	path   string // relative to the walker's root, with forward slashes
	status fileStatus
}

// systemNames are the lower-case names, besides those that start with a dot, that operating systems and file servers create.
var systemNames = []string{
	"thumbs.db", "ehthumbs.db", "desktop.ini", "icon\r", "__macosx", "@eadir", "#recycle", "$recycle.bin", "system volume information", "lost+found",
}

// walker collects the image files below root.
type walker struct {
	root     string
	files    []imageFile
	problems []Problem
	// visited maps each resolved directory to its first relative path, which ends cycles of symbolic links.
	visited map[string]string
}

func newWalker(root string) *walker { return &walker{root: root, visited: map[string]string{}} }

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
	if err := images.walkDirectory(context.Background(), "."); err != nil {
		return nil, nil, fmt.Errorf("list images in %q: %w", directory, err)
	}
	paths := make([]string, len(images.files))
	for index, file := range images.files {
		paths[index] = filepath.Join(directory, file.path)
	}
	return paths, images.problems, nil
}

// walkDirectory follows symbolic links.
func (w *walker) walkDirectory(ctx context.Context, directory string) error {
	resolved, err := resolvePath(filepath.Join(w.root, directory))
	if err != nil {
		return err
	}
	if first, isVisited := w.visited[resolved]; isVisited {
		return fmt.Errorf("same directory as %q; remove the link", first)
	}
	w.visited[resolved] = directory
	entries, err := os.ReadDir(resolved)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), ".") || slices.Contains(systemNames, strings.ToLower(entry.Name()))
	})
	statuses, failures := make([]fileStatus, len(entries)), make([]error, len(entries))
	runParallel(ctx, len(entries), func(index int) {
		statuses[index], failures[index] = readFileStatus(filepath.Join(resolved, entries[index].Name()))
	})
	for index, entry := range entries {
		file, failure := imageFile{path.Join(directory, entry.Name()), statuses[index]}, failures[index]
		if failure == nil && ctx.Err() == nil {
			failure = w.addEntry(ctx, file)
		}
		if failure != nil {
			w.problems = append(w.problems, newProblem(file.path, failure))
		}
	}
	return ctx.Err()
}

func (w *walker) addEntry(ctx context.Context, file imageFile) error {
	extension := path.Ext(file.path)
	switch {
	case file.status.isDirectory:
		return w.walkDirectory(ctx, file.path)
	case !file.status.isRegular:
		return errors.New("not a regular file")
	case !slices.Contains(imageExtensions, strings.ToLower(extension)):
		return fmt.Errorf("extension %q is not that of %s; export the file in one of these formats or remove it", extension, formatNames)
	}
	w.files = append(w.files, file)
	return nil
}

// newProblem drops the absolute path that a file system error repeats.
func newProblem(relativePath string, cause error) Problem {
	if pathError, ok := errors.AsType[*fs.PathError](cause); ok {
		cause = pathError.Err
	}
	return Problem{Path: relativePath, Reason: cause.Error()}
}

// runParallel calls process for each index below count on every core. It stops early when ctx is cancelled.
func runParallel(ctx context.Context, count int, process func(index int)) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < count && ctx.Err() == nil; index = int(nextIndex.Add(1)) - 1 {
				process(index)
			}
		})
	}
	workers.Wait()
}
