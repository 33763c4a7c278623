package pairfiles

import (
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strings"
)

// systemNames are the lower-case names, besides those that start with a dot, under which operating systems and file servers keep
// metadata, thumbnails and temporary files.
var systemNames = []string{
	"thumbs.db", "ehthumbs.db", "desktop.ini", "icon\r", "__macosx", "temporary items", "thevolumesettingsfolder",
	"system volume information", "lost+found", "@eadir", "@tmp", "@__thumb", "@transcode", "onedrivetemp",
}

// retentionPattern matches the directories in which products keep deleted files and earlier versions. A word that can also name a
// collection, such as "recycled" or "snapshots", counts only after a mark that products use.
var retentionPattern = regexp.MustCompile(`(?i)^(` + strings.Join([]string{
	// Synology, QNAP, ASUSTOR, NetApp, Samba, Btrfs, Ceph, macOS, Linux desktops, pCloud
	`[.@#~$_]+(syno|recently-|share|nas_)?(recycle|trash(es)?|snap(shots?)?|versions)([^a-z].*)?`,
	// Windows, ReadyNAS, Buffalo, Zyxel, AppleShare
	`\$?(network )?recycle[ ._-]?bin( \d+)?|recycler|trash(box)?|network trash folder|snapshot|found\.\d{3}`,
	// Shadow copies, ZFS, File History, DFS replication, Time Machine
	`@gmt-.*|\.zfs|filehistory|dfsrprivate|backups\.backupdb|\.documentrevisions-v\d+`,
	// Syncthing, Resilio, Dropbox, MEGA, Nextcloud, Synology Drive, Qsync, GoodSync, SyncBack, FreeFileSync
	`\.stversions|\.sync|\.?sync(archive|trash|debris)|\.dropbox\.cache|\.debris|rubbish|files_(trashbin|versions)`,
	`@synologydrive.*|@cloudstation|\.qsync|_gsdata_|\$sbv\$|.*\.ffs_tmp`,
}, "|") + `)$`)

var errRetentionDirectory = errors.New("a recycle bin, snapshot or version history holds deleted files, so it is ignored; " +
	"rename the directory if it is none of these")

// IsRetentionDirectory reports whether a directory of this name is a recycle bin, a snapshot or a version history.
func IsRetentionDirectory(name string) bool { return retentionPattern.MatchString(name) }

func isRetentionEntry(entry fs.DirEntry) bool {
	return !entry.Type().IsRegular() && !hasImageExtension(entry.Name()) && IsRetentionDirectory(entry.Name())
}

// isSystemEntry reports whether entry is ignored without a report.
func isSystemEntry(entry fs.DirEntry) bool {
	return (strings.HasPrefix(entry.Name(), ".") || slices.Contains(systemNames, strings.ToLower(entry.Name()))) && !isRetentionEntry(entry)
}
