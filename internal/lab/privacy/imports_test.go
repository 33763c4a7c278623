package privacy

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var forbiddenImportPattern = regexp.MustCompile(
	`^(image|golang\.org/x/image|github\.com/sketchmix/sketchmix/internal/(dataset|model/\w+|studio|lab))(/|$)`)

// listForbiddenImports returns the image, data set and generator packages that pattern depends on, directly or not.
func listForbiddenImports(t *testing.T, pattern string) []string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", pattern).Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	var forbidden []string
	for path := range strings.FieldsSeq(string(output)) {
		if forbiddenImportPattern.MatchString(path) {
			forbidden = append(forbidden, path)
		}
	}
	return forbidden
}

func TestPromise5CoordinatorImportsNoImageOrGeneratorCode(t *testing.T) {
	t.Parallel()
	require.Empty(t, listForbiddenImports(t, "github.com/sketchmix/sketchmix/internal/coordinator/..."))
	require.Contains(t, listForbiddenImports(t, "github.com/sketchmix/sketchmix/internal/dataset"), "image/png",
		"the check can fail")
}

func TestPartsOfTheSystemImportOnlyLowerParts(t *testing.T) {
	t.Parallel()
	const root = "github.com/sketchmix/sketchmix/internal/"
	for part, forbiddenParts := range map[string]string{
		"common":  "cli|coordinator|dataset|lab|studio",
		"dataset": "cli|coordinator|lab|model|studio",
		"model":   "cli|coordinator|dataset/(decoding|pairfiles)|lab|studio",
	} {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", root+part+"/...").Output()
		require.NoError(t, err)
		require.Contains(t, string(output), root+part)
		require.Empty(t, regexp.MustCompile(root+"("+forbiddenParts+").*").FindAllString(string(output), -1), part)
	}
}
