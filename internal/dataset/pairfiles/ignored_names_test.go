package pairfiles

import (
	"testing"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

func TestRecycleBinsAndSnapshotsAreIgnoredAndNamed(t *testing.T) {
	t.Parallel()
	marks, expected, expectedInStyles := map[string]uint8{}, map[string]string{}, map[string]string{}
	for _, side := range []string{dataset.PhotosDirectory, dataset.SketchesDirectory} {
		for index, name := range []string{"#12", "@anna", "_recycled", "Archive", "Recycled", "snapback", "Snapshots", "Versions"} {
			marks[side+"/"+name+"/trash.png"] = uint8(index)
		}
		for _, name := range []string{
			"#recycle", "#snapshot", "@sharesnap", "#SynoRecycle", "@Recycle", "@Recently-Snapshot", "Network Recycle Bin 1", "~snapshot",
			".snapshots", ".zfs", "@GMT-2026.01.02-03.04.05", "$RECYCLE.BIN", "RECYCLER", "Recycle Bin", "trashbox", ".Trash-1000", ".Trashes",
			"FileHistory", ".stversions", ".sync", ".dropbox.cache", "_gsdata_", "files_versions", "RecycleBin~1a2b.ffs_tmp",
		} {
			marks[side+"/fall/"+name+"/daily/deleted.png"], marks["styles/"+name+"/"+side+"/deleted.png"] = 99, 99
			expected[side+"/fall/"+name], expectedInStyles["styles/"+name] = "recycle bin", "recycle bin"
		}
	}
	directory := writeMarkedFiles(t, marks)
	requireStyles(t, directory, map[string][]uint8{DefaultStyle: {0, 1, 2, 3, 4, 5, 6, 7}})
	requireProblems(t, loadContents(t, directory, 4, "").Problems, expected)
	requireProblems(t, scanListing(t, directory).Problems, expectedInStyles)
}
