package pairfiles

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
)

// maxComparedFileCount bounds the files that one check reads, because an upload continues meanwhile.
const maxComparedFileCount = 16

// FileChange is what has happened to the files of a style's pairs since the scan.
type FileChange int

// The values of FileChange.
const (
	FilesUnchanged FileChange = iota
	// FilesTouched means that some have another status, and all have the same bytes.
	FilesTouched
	// FilesChanged means that the bytes of one differ, or may differ.
	FilesChanged
)

// FindFileChange compares the bytes of a file only if its status has changed. It returns FilesUnchanged if ctx ends before it finds a change.
func (s *Style) FindFileChange(ctx context.Context, fingerprints *Fingerprints) FileChange {
	errChanged := errors.New("a file has changed")
	var comparedCount atomic.Int64
	err := runOnAllCores(ctx, len(s.pairs), func(_ context.Context, index int) error {
		for side, file := range s.pairs[index] {
			current, _ := readFileStatus(filepath.Join(s.directory, file.path))
			if current == file.status {
				continue
			}
			expected := fingerprints.getFingerprint(s.buildFingerprintKey(s.pairs[index], side)).FileDigest
			if expected == 0 || !current.isRegular || current.sizeBytes != file.status.sizeBytes || comparedCount.Add(1) > maxComparedFileCount {
				return errChanged
			}
			file.status = current
			if digest, err := file.computeFileDigest(s.directory); err != nil || digest != expected {
				return errChanged
			}
		}
		return nil
	})
	if errors.Is(err, errChanged) {
		return FilesChanged
	} else if comparedCount.Load() > 0 {
		return FilesTouched
	}
	return FilesUnchanged
}
