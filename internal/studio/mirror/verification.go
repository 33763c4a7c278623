package mirror

// This file remembers which files match their checksums, so that a home reads each one whole only once per scrubInterval.

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	// scrubInterval bounds the age of a verification, because a damaged sector changes no attribute of its file.
	scrubInterval = 24 * time.Hour
	// maxScrubBytes bounds the expired verifications that one comparison repeats in each directory, while confirmations wait.
	maxScrubBytes = 32 << 20
)

// verification is the result of reading a whole file, which had info before that.
type verification struct {
	info     fs.FileInfo
	time     time.Time
	isIntact bool
}

func (v verification) matchesFile(info fs.FileInfo) bool {
	return v.info != nil && os.SameFile(v.info, info) && v.info.Size() == info.Size() && v.info.ModTime().Equal(info.ModTime())
}

func (d *directoryFiles) recordVerification(name string, info fs.FileInfo, isIntact bool) {
	if d.verifications == nil {
		d.verifications = map[string]verification{}
	}
	d.verifications[name] = verification{info, time.Now().Round(0), isIntact} // The monotonic clock stops while the machine sleeps.
}

// expireVerifications forgets and returns the files that have vanished or changed, and some of those that are due for a scrub.
func (d *directoryFiles) expireVerifications() (names []string) {
	var scrubBytes int64
	for name, verified := range d.verifications {
		if info, err := os.Stat(filepath.Join(d.directory, name)); err == nil && verified.matchesFile(info) {
			if time.Since(verified.time).Abs() < scrubInterval || scrubBytes >= maxScrubBytes {
				continue
			}
			scrubBytes += info.Size()
		}
		delete(d.verifications, name)
		names = append(names, name)
	}
	return names
}
