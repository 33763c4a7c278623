//go:build unix

package upgrade

import (
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

// TestWriteNewIdentityFixture stores the files that only an outage, a recovery, a backup, a restore or a held pair creates. The
// packages that read them test them.
func TestWriteNewIdentityFixture(t *testing.T) {
	if *commitFlag == "" {
		t.Skip("needs -new-fixture")
	}
	binary, outputDirectory := buildCommit(t, *commitFlag), filepath.Join("testdata", "identity", *commitFlag)
	require.NoDirExists(t, outputDirectory)
	c := initCluster(t, binary, 3)
	c.restartNodes(binary, c.nodes...)
	c.startAgentWithHeldPair(binary)
	runCommand(t, c.directory, binary, "studio", "share", "none", "--home", "paris")
	require.NoError(t, os.WriteFile(c.getPath("passphrase.txt"), []byte("a long passphrase"), 0o600))
	runCommand(t, c.directory, binary, "studio", "backup", "paris.age", "--passphrase-file", "passphrase.txt", "--home", "paris")

	c.processes["node-2"].Kill()
	c.processes["node-3"].Kill()
	require.Contains(t, runCommand(t, c.directory, binary, "studio", "share", "all", "--home", "paris"), "has not answered")
	c.processes["paris"].Kill()

	runCommand(t, c.directory, binary, "cluster", "recover", "--yes", "--home", admin.AdminHomeName)
	runCommand(t, c.directory, binary, "cluster", "backup", "cluster.backup", "--home", admin.AdminHomeName)
	c.processes["node-1"].Kill()
	_, peerPort, err := net.SplitHostPort(c.nodes[0].PeerAddress)
	require.NoError(t, err)
	runCommand(t, c.directory, binary, "cluster", "restore", "cluster.backup", "--output", "restored",
		"--node", "node-4="+c.nodes[0].ClientAddress+":"+peerPort, "--home", admin.AdminHomeName)

	require.NoError(t, os.CopyFS(filepath.Join(outputDirectory, "pairs"), os.DirFS(c.getPath("pairs"))))
	require.NoError(t, os.Mkdir(pki.GetIdentityDirectory(outputDirectory), 0o755))
	for name, home := range map[string]string{
		"profile.json": admin.AdminHomeName, "recoveries.json": admin.AdminHomeName,
		consent.PendingSharingFile: "paris", "style-membership.json": "paris", "style-definitions.json": "paris",
		"sharing-revision.json": "paris", "backup-history.json": "paris",
	} {
		contents, err := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(c.getPath(home)), name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(outputDirectory), name), contents, 0o644))
	}
}

// startAgentWithHeldPair starts the studio paris, and moves one pair of its private style anna into its shared default style.
func (c *cluster) startAgentWithHeldPair(binary string) {
	const pairCount, imageSize = 2, 16
	random := rand.NewChaCha8([32]byte{})
	for _, directory := range []string{"pairs", "pairs/styles/anna"} {
		pairs := dataset.NewPairs(pairCount, imageSize)
		for index := range pairCount {
			_, _ = random.Read(pairs.GetPhoto(index))
			_, _ = random.Read(pairs.GetSketch(index)[:imageSize])
		}
		require.NoError(c.t, dataset.WritePairs(c.getPath(directory), pairs))
	}
	require.NoError(c.t, os.WriteFile(c.getPath("pairs/styles/flats.txt"), []byte("000001.png\n"), 0o644))
	c.enrollStudio("paris")
	c.restartProcess("paris", binary, "studio", "run", "--data", c.getPath("pairs"), "--listen", "127.0.0.1:0")
	waitForStyleList := func(expectedText string) {
		coordinatortest.WaitUntil(c.t, "studio style list prints "+expectedText, func() bool {
			output, _ := exec.CommandContext(c.t.Context(), binary, "studio", "style", "list", "--home", c.getPath("paris")).Output()
			return strings.Contains(string(output), expectedText)
		})
	}
	waitForStyleList("anna")
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(c.t, os.Rename(c.getPath("pairs/styles/anna/"+side+"/000000.png"), c.getPath("pairs/"+side+"/moved.png")))
	}
	waitForStyleList("held back")
}
