package backup

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// endObserver is an empty reader that calls itself when it is read.
type endObserver func()

func (o endObserver) Read([]byte) (int, error) {
	o()
	return 0, io.EOF
}

// Each directory of a home may be a file system of its own, into which no file can be renamed.
func TestRestoreRenamesNoFileIntoADirectoryOfTheHome(t *testing.T) {
	t.Parallel()
	original := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	addDesigner(t, original, "maria")
	var archive bytes.Buffer
	records := openStore(t, original)
	record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7}}, Generator: &apiv1.GeneratorInfo{}}
	require.NoError(t, records.Generators.PutGenerator(record, &storepb.Generator{Info: record.GetGenerator(), Generator: []byte("weights")}))
	require.NoError(t, records.PutMix(record))
	require.NoError(t, writeArchive(t, &archive, original, records))

	home, linkDirectory := t.TempDir(), t.TempDir()
	listFiles := func(pattern string) (paths []string) {
		roots, err := filepath.Glob(filepath.Join(home, pattern))
		require.NoError(t, err)
		for _, root := range roots {
			require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() {
					paths = append(paths, path)
				}
				return err
			}))
		}
		return paths
	}
	var stagedFiles []fs.FileInfo
	stagedGenerator := filepath.Join(stagingPrefix+"*", "state", "generators", "7")
	_, err := RestoreArchive(io.MultiReader(&archive, endObserver(func() {
		coordinatortest.WaitUntil(t, "the generator is staged", func() bool {
			return len(listFiles(stagedGenerator)) == 1
		})
		for _, path := range append(listFiles(stagingPrefix+"*"), listFiles(stagedGenerator)...) {
			link := filepath.Join(linkDirectory, strconv.Itoa(len(stagedFiles)))
			require.NoError(t, os.Link(path, link)) // The link keeps the inode from being reused.
			info, err := os.Stat(link)
			require.NoError(t, err)
			stagedFiles = append(stagedFiles, info)
		}
	})), home)
	require.NoError(t, err)
	require.NotEmpty(t, stagedFiles)
	for _, directory := range []string{"identity", "state", filepath.Join("state", "generators"), "workspaces"} {
		require.NotEmpty(t, listFiles(directory))
		for _, path := range listFiles(directory) {
			info, err := os.Stat(path)
			require.NoError(t, err)
			for _, staged := range stagedFiles {
				require.False(t, os.SameFile(staged, info), path)
			}
		}
	}
	require.Empty(t, listFiles(filepath.Join("state", stagingPrefix+"*")))
}
