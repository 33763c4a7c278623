package standby

// chmod, chown and a new hard link alter a file's change time, as a restore does. This file keeps the directory ID through them.
// A running home stores its ID as an alias of the changed one. A stopping home leaves the stop marker: a new directory, whose only
// entry names the ID and has a modification time that follows from that directory's birth time. A copy has another birth time, and a
// restore in place returns an earlier entry. No directory has hard links.

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

const (
	// stopMarkerOffset keeps an entry from matching that a tool has created together with its directory.
	stopMarkerOffset = -time.Second
	// boundIDFormat has a directory ID, and the value for which it holds.
	boundIDFormat = "%x-%x"
)

func getAliasPath(home string) string { return getStampPath(home) + "-alias" }

func getStopMarkerPath(home string) string { return getStampPath(home) + "-stop" }

// parseBoundID returns 0 unless text binds an ID to expectedValue.
func parseBoundID(text string, expectedValue uint64) uint64 {
	var directoryID, value uint64
	if _, err := fmt.Sscanf(text, boundIDFormat, &directoryID, &value); err != nil || value != expectedValue {
		return 0
	}
	return directoryID
}

// resolveAlias returns the directory ID for a result of computeFileID.
func resolveAlias(home string, fileID uint64) uint64 {
	content, _ := os.ReadFile(getAliasPath(home)) // Most homes have none.
	return cmp.Or(parseBoundID(string(content), fileID), fileID)
}

// readStopMarker returns the directory ID of an intact stop marker, or 0.
func readStopMarker(home string) uint64 {
	markerTime := readBirthTime(getStopMarkerPath(home))
	entries, err := os.ReadDir(getStopMarkerPath(home))
	if err != nil || len(entries) != 1 || markerTime.IsZero() {
		return 0
	} else if info, err := entries[0].Info(); err != nil || !info.ModTime().Equal(markerTime.Add(stopMarkerOffset)) {
		return 0
	}
	// A backup may lack the stamp, but then has an earlier lease. A command can write a later one.
	var leaseTime time.Time
	content, _ := os.ReadFile(filepath.Join(getStopMarkerPath(home), entries[0].Name())) // An empty text is invalid.
	if leaseTime.UnmarshalText(content) != nil || readModificationTime(getLeasePath(home)).Before(leaseTime) {
		return 0
	}
	return parseBoundID(entries[0].Name(), combineTimes(home, readBirthTime(getDirectoryIDPath(home)), readModificationTime(getStampPath(home))))
}

// combineTimes includes the stamp's time, because the backup of a running home has no stop marker that could replace a later one.
// It includes the modification time of the ID's file, because a tool that keeps no times changes only that.
func combineTimes(home string, birthTime, stampTime time.Time) uint64 {
	return uint64(birthTime.UnixNano() + stampTime.UnixNano() + readModificationTime(getDirectoryIDPath(home)).UnixNano())
}

// idKeeper belongs to the process that has locked the home. Its failures only make a home with changed attributes count as a copy.
type idKeeper struct {
	home        string
	directoryID uint64
	// birthTime is that of the ID's file. It is zero if there is none, or once anything else has replaced that file or the stamp.
	birthTime time.Time
	stampTime time.Time
}

func newIDKeeper(home string, directoryID uint64) *idKeeper {
	keeper := &idKeeper{home, directoryID, readBirthTime(getDirectoryIDPath(home)), readModificationTime(getStampPath(home))}
	keeper.updateStamp()
	_ = atomicfile.RemoveAll(getStopMarkerPath(home))
	return keeper
}

func readModificationTime(path string) time.Time {
	if info, err := os.Stat(path); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

// updateStamp also updates the alias.
func (k *idKeeper) updateStamp() {
	fileID, err := computeFileID(k.home)
	switch {
	case k.birthTime.IsZero():
	case err != nil || !k.birthTime.Equal(readBirthTime(getDirectoryIDPath(k.home))) || !k.stampTime.Equal(readModificationTime(getStampPath(k.home))):
		k.birthTime = time.Time{}
		_ = os.Remove(getAliasPath(k.home))
	case resolveAlias(k.home, fileID) != k.directoryID:
		_ = atomicfile.WriteFile(getAliasPath(k.home), fmt.Appendf(nil, boundIDFormat, k.directoryID, fileID))
	}
	if hasForeignModificationTime(getStampPath(k.home)) { // A backup's hard link must not follow the updates.
		_ = os.Remove(getStampPath(k.home))
	}
	_ = updateStamp(k.home)
	k.stampTime = readModificationTime(getStampPath(k.home))
}

func (k *idKeeper) writeStopMarker() {
	path := getStopMarkerPath(k.home)
	if k.updateStamp(); k.birthTime.IsZero() || k.stampTime.IsZero() || os.Mkdir(path, 0o700) != nil {
		return
	}
	entryPath := filepath.Join(path, fmt.Sprintf(boundIDFormat, k.directoryID, combineTimes(k.home, k.birthTime, k.stampTime)))
	if os.WriteFile(entryPath, readModificationTime(getLeasePath(k.home)).UTC().AppendFormat(nil, time.RFC3339Nano), 0o600) == nil {
		_ = os.Chtimes(entryPath, time.Time{}, readBirthTime(path).Add(stopMarkerOffset))
	}
}
