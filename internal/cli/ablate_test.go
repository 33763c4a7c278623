package cli

import (
	"bytes"
	"image/png"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAblatePrintsTheSelectedVariantsAndWritesASheet(t *testing.T) {
	var output bytes.Buffer
	command, sheetPath := newRootCommand(), filepath.Join(t.TempDir(), "sheet.png")
	command.SetOut(&output)
	command.SetArgs([]string{
		"ablate", "--home", t.TempDir(), "--quick", "--mixes", "1", "--variants", "interpolated-renderer", "--sheet", sheetPath,
	})
	require.NoError(t, command.ExecuteContext(t.Context()))
	require.Regexp(t, `^VARIANT .*\ndefault +\d\.\d.*\ninterpolated-renderer +0\..*\n$`, output.String())
	sheet, err := os.ReadFile(sheetPath)
	require.NoError(t, err)
	_, err = png.Decode(bytes.NewReader(sheet))
	require.NoError(t, err)
}
