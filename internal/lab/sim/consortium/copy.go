package consortium

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// timestampResolution is the coarsest resolution of modification times among common file systems.
const timestampResolution = 2 * time.Second

func (m *Member) getCopyDirectory(copyName string) string {
	return m.Home + "." + copyName
}

// CopyState saves the member's state directory as it is at one instant, for a later rollback. It copies everything
// while the process runs, and pauses the process only to copy the files that have changed since.
func (m *Member) CopyState(copyName string) error {
	source, destination := pki.GetStateDirectory(m.Home), m.getCopyDirectory(copyName)
	draft := destination + ".draft"
	unchangedBefore := time.Now().Add(-timestampResolution)
	if err := copyTree(source, draft, "", time.Time{}); err != nil {
		return err
	}
	m.mutex.Lock()
	err := m.process.SetPaused(true)
	if err == nil {
		err = copyTree(source, destination, draft, unchangedBefore)
	}
	err = errors.Join(err, m.process.SetPaused(m.hasActionLocked(scenario.ActionPause)))
	m.mutex.Unlock()
	return errors.Join(err, os.RemoveAll(draft))
}

// copyTree copies source to destination and omits files that are deleted meanwhile. A file that was last modified
// before unchangedBefore is moved from the earlier copy in draft instead.
func copyTree(source, destination, draft string, unchangedBefore time.Time) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		target := filepath.Join(destination, path)
		switch {
		case err != nil:
		case entry.IsDir():
			err = os.MkdirAll(target, 0o700)
		case !info.ModTime().Before(unchangedBefore) || os.Rename(filepath.Join(draft, path), target) != nil:
			err = copyFile(filepath.Join(source, path), target)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(source, destination string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	output, err := os.Create(destination)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}
