//go:build unix

package upgrade

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

var commitFlag = flag.String("new-fixture", "", "write testdata/`COMMIT`.zip and .json with the build of that commit")

// fixtureDeltaCount leaves the mix with a checkpoint and with one delta in its open round.
const fixtureDeltaCount = 71

func (c *cluster) startCohort() cohort {
	started := cohort{layout: c.registerModel()}
	for _, id := range cohortIDs {
		started.clients = append(started.clients, c.startClient(id, nil))
	}
	return started
}

func (c *cluster) listVersionHashes() (hashes [][]byte) {
	receipts, err := c.admin.ListReceipts(coordinatortest.NewContext(c.t), 1)
	require.NoError(c.t, err)
	for _, receipt := range receipts {
		hashes = append(hashes, receipt.GetHash())
	}
	return hashes
}

func (c *cluster) archiveState(path string) {
	file, err := os.Create(path)
	require.NoError(c.t, err)
	archive := zip.NewWriter(file)
	require.NoError(c.t, archive.AddFS(os.DirFS(pki.GetStateDirectory(c.getPath("node-1")))))
	require.NoError(c.t, archive.Close())
	require.NoError(c.t, file.Close())
}

// startFromArchive starts a single node on the state that archiveState has written to path.
func startFromArchive(t *testing.T, binary, path string) *cluster {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	c := initCluster(t, binary, 1)
	stateDirectory := pki.GetStateDirectory(c.getPath("node-1"))
	require.NoError(t, os.RemoveAll(stateDirectory))
	require.NoError(t, os.CopyFS(stateDirectory, archive))
	c.restartNodes(binary, c.nodes...)
	return c
}

func TestWriteNewFixture(t *testing.T) {
	if *commitFlag == "" {
		t.Skip("needs -new-fixture")
	}
	binary := buildCommit(t, *commitFlag)
	c, ctx := initCluster(t, binary, 1), coordinatortest.NewContext(t)
	c.restartNodes(binary, c.nodes...)
	studios := c.startCohort()
	spec, err := studios.createMix(ctx, "killed", nil)
	require.NoError(t, err)
	_, err = studios.uploadDeltas(ctx, spec.GetNumber(), fixtureDeltaCount)
	require.NoError(t, err)
	c.processes["node-1"].Kill()

	c.archiveState(filepath.Join("testdata", *commitFlag+".zip"))

	c.restartNodes(binary, c.nodes...)
	require.NoError(t, studios.finishMix(ctx, spec))
	encoded, err := json.MarshalIndent(c.listVersionHashes(), "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join("testdata", *commitFlag+".json"), encoded, 0o644))
}

// The expected hashes are those with which the fixture's own build finished the mix.
func TestMixOfAKilledNodeContinuesWithTheSameHashes(t *testing.T) {
	present := buildWorkTree(t)
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			encoded, err := os.ReadFile(strings.TrimSuffix(path, ".zip") + ".json")
			require.NoError(t, err)
			var expectedHashes [][]byte
			require.NoError(t, json.Unmarshal(encoded, &expectedHashes))
			c, ctx := startFromArchive(t, present, path), coordinatortest.NewContext(t)
			require.Equal(t, expectedHashes[:fixtureDeltaCount/2], c.listVersionHashes())
			studios := c.startCohort()
			mix, err := studios.clients[0].GetMix(ctx, 1)
			require.NoError(t, err)
			require.NoError(t, studios.finishMix(ctx, mix.GetSpec()))
			require.Equal(t, expectedHashes, c.listVersionHashes())
		})
	}
}
