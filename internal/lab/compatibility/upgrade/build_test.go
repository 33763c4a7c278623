//go:build unix

package upgrade

import (
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const repositoryDirectory = "../../../.."

// These are the earlier releases whose nodes and agents can run beside the present ones.
const (
	releasedCommit      = "88e3997"
	latestReleaseCommit = "2f407166"
)

// runForEachRelease passes test the commit of each such release.
func runForEachRelease(t *testing.T, test func(t *testing.T, commit string)) {
	t.Parallel()
	for _, commit := range []string{releasedCommit, latestReleaseCommit} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, commit)
		})
	}
}

// builds maps the path of a binary to the *sync.Once that builds it for all tests.
var builds sync.Map

func buildBinary(t *testing.T, name string, getSourceDirectory func() string) string {
	path := filepath.Join(binaryDirectory, "sketchmix-"+name)
	build, _ := builds.LoadOrStore(path, new(sync.Once))
	build.(*sync.Once).Do(func() {
		// With -trimpath, the build cache serves a commit in any temporary directory.
		runCommand(t, getSourceDirectory(), "go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/sketchmix")
	})
	require.FileExists(t, path, "the build failed in another test")
	return path
}

func buildWorkTree(t *testing.T) string {
	return buildBinary(t, "present", func() string { return repositoryDirectory })
}

func buildCommit(t *testing.T, commit string) string {
	if err := exec.CommandContext(t.Context(), "git", "-C", repositoryDirectory, "cat-file", "-e", commit).Run(); err != nil {
		isShallow, _ := exec.CommandContext(t.Context(), "git", "-C", repositoryDirectory, "rev-parse", "--is-shallow-repository").Output()
		require.NotEqual(t, "false\n", string(isShallow), "a clone with the whole history must have commit %s: %v", commit, err)
		t.Skipf("this checkout lacks commit %s: %v", commit, err)
	}
	return buildBinary(t, commit, func() string {
		directory := t.TempDir()
		archivePath := filepath.Join(directory, "source.tar")
		runCommand(t, repositoryDirectory, "git", "archive", "-o", archivePath, commit)
		runCommand(t, directory, "tar", "-xf", archivePath)
		return directory
	})
}
