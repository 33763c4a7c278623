// Package backup writes a node's scheduled backups. Several nodes may share one directory:
//
//	NODE-20270108T060000Z.backup  the replicated state at that time
//	NODE.roster                   the studios and their consent, rewritten within seconds of each change
//	NODE-20270108T060000Z.roster  the last roster of an earlier node of that name, or of a lost history
//	NODE.erasures                 the revision of the erasures that all backups reflect, unless that is 0
//	.NODE.directory               empty; it tells the directory of --backup-directory from an unmounted disk's mount point
//
// Backups and rosters are encrypted with pki.Credentials.EncryptStream. A node replaces or deletes only those that its own key
// decrypts. The others come from an earlier node of its name, which may have belonged to another cluster.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	backupSuffix, rosterSuffix = ".backup", ".roster"
	erasuresSuffix             = ".erasures"
	timeLayout                 = "20060102T150405Z"
	// minFreeBytes stays free for the node's log and store, which often share the disk.
	minFreeBytes = 512 << 20
	// spaceCheckBytes is the output between two checks of the free space.
	spaceCheckBytes = 16 << 20
)

// ErrNewerRoster reports a roster of a later release.
var ErrNewerRoster = errors.New("the roster has a newer format")

// ReadRosters returns the rosters in directory by path, and an error for each one that it cannot read with a key in home.
func ReadRosters(directory, home string) (rosters map[string]*apiv1.Roster, failures []error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		failures = append(failures, err)
	}
	rosters = map[string]*apiv1.Roster{}
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); strings.HasSuffix(path, rosterSuffix) {
			if roster, err := ReadRoster(path, home); err == nil {
				rosters[path] = roster
			} else {
				failures = append(failures, fmt.Errorf("%s: %w", path, err))
			}
		}
	}
	return rosters, failures
}

// ReadRoster reads one roster, which may be encrypted.
func ReadRoster(path, home string) (*apiv1.Roster, error) {
	roster := &apiv1.Roster{}
	return roster, ReadFile(path, home, func(reader io.Reader) error {
		encoded, err := io.ReadAll(reader)
		if err == nil {
			encoded, err = removeChecksum(encoded)
		}
		if err = errors.Join(err, proto.Unmarshal(encoded, roster)); err == nil && len(encoded) == 0 {
			err = errors.New("the roster is empty")
		} else if err == nil && roster.FormatVersion > apiv1.RosterFormatVersion {
			err = fmt.Errorf("%w: it has version %d, and this release reads up to %d; upgrade sketchmix",
				ErrNewerRoster, roster.FormatVersion, apiv1.RosterFormatVersion)
		}
		return err
	})
}

// ReadFile calls read with the contents of path. If they are encrypted, a key in home decrypts them.
func ReadFile(path, home string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := pki.DecryptStream(home, file)
	if err != nil {
		return err
	}
	return read(reader)
}

func (s *Scheduler) formatBackupName(startTime time.Time) string {
	return s.nodeName + "-" + startTime.UTC().Format(timeLayout) + backupSuffix
}

// readOwnFile calls read with the contents of a file that this node has written, and fails for any other.
func (s *Scheduler) readOwnFile(name string, read func(io.Reader) error) error {
	file, err := os.Open(filepath.Join(s.schedule.Directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := s.credentials.DecryptOwnStream(file)
	if err != nil {
		return err
	}
	return read(reader)
}

func (s *Scheduler) isOwnFile(name string) bool {
	return s.readOwnFile(name, func(io.Reader) error { return nil }) == nil
}

// keepOtherRoster renames the stored roster unless next continues it. That of an earlier node of this name, or of a history that
// a recovery has lost, may hold restrictions that no other file does.
func (s *Scheduler) keepOtherRoster(next *apiv1.Roster) error {
	path, stored := filepath.Join(s.schedule.Directory, s.nodeName+rosterSuffix), &apiv1.Roster{}
	readErr := s.readOwnFile(s.nodeName+rosterSuffix, func(reader io.Reader) error {
		encoded, err := io.ReadAll(reader)
		return errors.Join(err, proto.Unmarshal(encoded, stored))
	})
	info, err := os.Stat(path)
	if err != nil || readErr == nil && next.GetPosition().Includes(stored.GetPosition()) {
		return nil
	}
	return atomicfile.Rename(path,
		filepath.Join(s.schedule.Directory, s.nodeName+"-"+info.ModTime().UTC().Format(timeLayout)+rosterSuffix))
}

// listBackupTimes returns the times of the backups that this node has written, oldest first.
func (s *Scheduler) listBackupTimes() (times []time.Time, err error) {
	entries, err := os.ReadDir(s.schedule.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		text := strings.TrimSuffix(strings.TrimPrefix(entry.Name(), s.nodeName+"-"), backupSuffix)
		startTime, err := time.Parse(timeLayout, text)
		if err == nil && entry.Name() == s.formatBackupName(startTime) && s.isOwnFile(entry.Name()) {
			times = append(times, startTime)
		}
	}
	return times, err
}

// writeEncrypted reuses one temporary name for each kind of file, so that crashes leave no growing remains.
func (s *Scheduler) writeEncrypted(ctx context.Context, name string, write func(context.Context, io.Writer) error) error {
	if err := s.prepareDirectory(); err != nil {
		return err
	}
	temporaryPath := filepath.Join(s.schedule.Directory, "."+s.nodeName+filepath.Ext(name)+".tmp")
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(temporaryPath)
	encrypted, err := s.credentials.EncryptStream(file)
	if err == nil {
		err = errors.Join(write(ctx, encrypted), encrypted.Close(), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return atomicfile.Rename(temporaryPath, filepath.Join(s.schedule.Directory, name))
}

// writeBackupFile is writeEncrypted that leaves minFreeBytes free.
func (s *Scheduler) writeBackupFile(ctx context.Context, name string, write func(context.Context, io.Writer) error) error {
	return s.writeEncrypted(ctx, name, func(ctx context.Context, writer io.Writer) error {
		return write(ctx, &spaceLimitedWriter{writer: writer, directory: s.schedule.Directory, minFreeBytes: s.minFreeBytes})
	})
}

// spaceLimitedWriter fails before it fills the file system of directory.
type spaceLimitedWriter struct {
	writer       io.Writer
	directory    string
	minFreeBytes uint64
	// allowedBytes may be written before the next check.
	allowedBytes uint64
}

func (w *spaceLimitedWriter) Write(data []byte) (int, error) {
	sizeBytes := uint64(len(data))
	if sizeBytes > w.allowedBytes {
		w.allowedBytes = max(spaceCheckBytes, sizeBytes)
		if usage, err := vfs.Default.GetDiskUsage(w.directory); err == nil {
			w.allowedBytes = min(w.allowedBytes, usage.AvailBytes-min(usage.AvailBytes, w.minFreeBytes))
			if sizeBytes > w.allowedBytes {
				return 0, fmt.Errorf("%s has %d free bytes, and %d must stay free", w.directory, usage.AvailBytes, w.minFreeBytes)
			}
		}
	}
	w.allowedBytes -= sizeBytes
	return w.writer.Write(data)
}
