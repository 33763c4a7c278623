//go:build unix

package upgrade

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var keptCommitFlag = flag.String("new-kept-fixture", "", "write studio/partners/testdata/`COMMIT` with that commit's build")

func TestWriteNewKeptStyleFixture(t *testing.T) {
	if *keptCommitFlag == "" {
		t.Skip("needs -new-kept-fixture")
	}
	binary := buildCommit(t, *keptCommitFlag)
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	for index, id := range cohortIDs {
		c.joinWithPairs(binary, id, index)
		c.restartAgent(binary, id)
	}
	runCommand(t, c.directory, binary, "mix", "create", "--with", "lagos", "--wait", "--home", "paris")
	c.processes["paris"].Kill()
	require.NoError(t, os.CopyFS(filepath.Join("..", "..", "..", "studio", "partners", "testdata", *keptCommitFlag),
		os.DirFS(c.getPath("paris/state/kept-styles"))))
}
