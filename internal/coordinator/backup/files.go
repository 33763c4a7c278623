// Package backup writes a node's scheduled backups. Several nodes may share one directory:
//
//	NODE-20270108T060000Z.backup  the replicated state at that time
//	NODE.roster                   the studios and their consent, rewritten within seconds of each change
//	NODE.erasures                 the Source.CountErasures that all backups reflect, unless that is 0
//
// The first two are encrypted with pki.Credentials.EncryptStream.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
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

// ReadRosters returns the rosters in directory that a key in home decrypts. The others belong to other nodes or consortia.
func ReadRosters(directory, home string) (rosters []*apiv1.Roster) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), rosterSuffix) {
			if roster, err := ReadRoster(filepath.Join(directory, entry.Name()), home); err == nil {
				rosters = append(rosters, roster)
			}
		}
	}
	return rosters
}

// ReadRoster reads one roster, which may be encrypted.
func ReadRoster(path, home string) (*apiv1.Roster, error) {
	roster := &apiv1.Roster{}
	return roster, ReadFile(path, home, func(reader io.Reader) error {
		encoded, err := io.ReadAll(reader)
		return errors.Join(err, proto.Unmarshal(encoded, roster))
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

// listBackupTimes returns the times of this node's backups, oldest first.
func (s *Scheduler) listBackupTimes() (times []time.Time, err error) {
	entries, err := os.ReadDir(s.schedule.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		text := strings.TrimSuffix(strings.TrimPrefix(entry.Name(), s.nodeName+"-"), backupSuffix)
		if startTime, err := time.Parse(timeLayout, text); err == nil && entry.Name() == s.formatBackupName(startTime) {
			times = append(times, startTime)
		}
	}
	return times, err
}

func (s *Scheduler) readErasureCount() uint64 {
	text, _ := os.ReadFile(filepath.Join(s.schedule.Directory, s.nodeName+erasuresSuffix))
	count, _ := strconv.ParseUint(string(text), 10, 64)
	return count
}

// removeOtherBackups keeps only the backup of keptTime, which reflects erasureCount.
func (s *Scheduler) removeOtherBackups(keptTime time.Time, erasureCount uint64) error {
	times, err := s.listBackupTimes()
	for _, other := range times {
		if !other.Equal(keptTime) {
			err = errors.Join(err, os.Remove(filepath.Join(s.schedule.Directory, s.formatBackupName(other))))
		}
	}
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(filepath.Join(s.schedule.Directory, s.nodeName+erasuresSuffix), fmt.Append(nil, erasureCount))
}

// writeEncrypted reuses one temporary name for each kind of file, so that crashes leave no growing remains.
func (s *Scheduler) writeEncrypted(ctx context.Context, name string, write func(context.Context, io.Writer) error) error {
	if err := os.MkdirAll(s.schedule.Directory, 0o700); err != nil {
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

// spaceLimitedWriter fails before it fills the file system of directory.
type spaceLimitedWriter struct {
	writer         io.Writer
	directory      string
	minFreeBytes   uint64
	uncheckedBytes int
}

func (w *spaceLimitedWriter) Write(data []byte) (int, error) {
	if w.uncheckedBytes += len(data); w.uncheckedBytes >= spaceCheckBytes {
		w.uncheckedBytes = 0
		if usage, err := vfs.Default.GetDiskUsage(w.directory); err == nil && usage.AvailBytes < w.minFreeBytes {
			return 0, fmt.Errorf("%s has %d free bytes, and %d must stay free", w.directory, usage.AvailBytes, w.minFreeBytes)
		}
	}
	return w.writer.Write(data)
}
