//go:build unix

package upgrade

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// TestWriteNewRevocationFixture stores the lists of a killed node that has seen both sides of a recovery, with the public
// certificate that verifies them. Package pki tests them.
func TestWriteNewRevocationFixture(t *testing.T) {
	if *commitFlag == "" {
		t.Skip("needs -new-fixture")
	}
	binary, outputDirectory := buildCommit(t, *commitFlag), filepath.Join("testdata", "revocations", *commitFlag)
	require.NoDirExists(t, outputDirectory)
	c := initCluster(t, binary, 3)
	c.restartNodes(binary, c.nodes...)
	runCommand(t, c.directory, binary, "cluster", "status", "--wait", "1m", "--home", admin.AdminHomeName)
	require.NoError(t, os.CopyFS(c.getPath("second-admin"), os.DirFS(c.getPath(admin.AdminHomeName))))
	c.processes["node-1"].Kill()
	runCommand(t, c.directory, binary, "cluster", "certificate", "revoke", "monitor", "lost", "--unlisted", "--home", admin.AdminHomeName)
	c.processes["node-2"].Kill()
	c.processes["node-3"].Kill()

	c.restartProcess("node-1", binary, "coordinator", "run")
	second, err := admin.NewClient(c.getPath("second-admin"), nil)
	require.NoError(t, err)
	defer second.Close()
	coordinatortest.WaitUntil(t, "the survivor answers", func() bool {
		plan, _ := second.PlanRecovery(t.Context())
		return plan != nil
	})
	runCommand(t, c.directory, binary, "cluster", "recover", "--yes", "--home", "second-admin")
	runCommand(t, c.directory, binary, "cluster", "certificate", "revoke", "monitor", "later", "--unlisted", "--home", "second-admin")
	runCommand(t, c.directory, binary, "cluster", "status", "--home", admin.AdminHomeName)
	identityDirectory := pki.GetIdentityDirectory(c.getPath("node-1"))
	coordinatortest.WaitUntil(t, "the node has stored the fork", func() bool {
		_, err := os.Stat(filepath.Join(identityDirectory, "revocation-forks.der"))
		return err == nil
	})
	c.processes["node-1"].Kill()

	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(outputDirectory), 0o755))
	for _, name := range []string{"revocations.der", "revocation-forks.der"} {
		contents, err := os.ReadFile(filepath.Join(identityDirectory, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(outputDirectory), name), contents, 0o644))
	}
	encoded, err := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(c.getPath(admin.AdminHomeName)), "authority.pem"))
	require.NoError(t, err)
	authority, _ := pem.Decode(encoded)
	require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, "authority.der"), authority.Bytes, 0o644))
}
