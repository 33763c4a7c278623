//go:build unix

package upgrade

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

var keyringCommitFlag = flag.String("new-keyring-fixture", "", "write testdata/keyring/`COMMIT` with that commit's build")

// publishedKeyName is the file of a keyring fixture that holds the head_key that partners saw before the rotation, and then the one after it.
const publishedKeyName = "published-key"

func TestWriteNewKeyringFixture(t *testing.T) {
	if *keyringCommitFlag == "" {
		t.Skip("needs -new-keyring-fixture")
	}
	binary := buildCommit(t, *keyringCommitFlag)
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	c.joinWithPairs(binary, "paris", 0)
	partner := c.startClient("lagos", nil)
	waitForOutput := func(expected string, arguments ...string) {
		coordinatortest.WaitUntil(t, expected, func() bool {
			output, _ := exec.CommandContext(t.Context(), binary, append(arguments, "--home", c.getPath("paris"))...).Output()
			return strings.Contains(string(output), expected)
		})
	}
	waitForKey := func(previous []byte) (key []byte) {
		coordinatortest.WaitUntil(t, "a new key is published", func() bool {
			response, err := partner.ListPartners(coordinatortest.NewContext(t))
			require.NoError(t, err)
			for _, listed := range response.GetPartners() {
				if listed.GetStudio() == "paris" {
					key = listed.GetProfile().GetHeadKey()
				}
			}
			return len(key) > 0 && string(key) != string(previous)
		})
		return key
	}
	c.restartProcess("paris", binary, "studio", "run", "--worker-listen", "127.0.0.1:0")
	waitForOutput("ready", "studio", "status")
	token := strings.TrimSpace(runCommand(t, c.directory, binary, "studio", "standby", "add", "desk", "--home", "paris"))
	runCommand(t, c.directory, binary, "studio", "standby", "join", token, "--data", c.getPath("paris-pairs"), "--home", "desk")
	c.restartAgent(binary, "desk")
	waitForOutput(" in sync", "studio", "standby", "list")
	firstKey := waitForKey(nil)
	runCommand(t, c.directory, binary, "studio", "standby", "remove", "desk", "--home", "paris")
	rotatedKey := waitForKey(firstKey)
	c.processes["paris"].Kill()
	content, err := os.ReadFile(c.getPath("paris/identity/sealing-keys.json"))
	require.NoError(t, err)
	directory := filepath.Join("testdata", "keyring", *keyringCommitFlag)
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "identity"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "identity", "sealing-keys.json"), content, 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(directory, publishedKeyName), append(firstKey, rotatedKey...), 0o644))
}

func TestKilledAgentKeepsItsRotatedKey(t *testing.T) {
	directories, err := filepath.Glob("testdata/keyring/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		home := t.TempDir()
		require.NoError(t, os.CopyFS(home, os.DirFS(directory)))
		published, err := os.ReadFile(filepath.Join(home, publishedKeyName))
		require.NoError(t, err)
		keyring, err := sealing.OpenKeyring(home)
		require.NoError(t, err)
		key, endorsements := keyring.SelectHeadKey(apiv1.MaxFeatureLevel)
		require.Equal(t, published[len(published)/2:], key)
		require.True(t, sealing.IsEndorsed(published[:len(published)/2], &apiv1.HeadKeySuccession{HeadKey: key, Endorsements: endorsements}))
	}
}
