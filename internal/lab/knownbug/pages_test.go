package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// callPattern captures the ID if it is a string literal.
	callPattern = regexp.MustCompile(`knownbug\.ExpectFailure\([^,]+,\s*(?:"([^"]+)")?`)
	// idListPattern matches single words in parentheses, separated by commas, unless they are the target of a link.
	idListPattern = regexp.MustCompile(`\s\(([\w/-]+(?:,\s[\w/-]+)*)\)`)
)

func TestPagesAndExpectedFailuresHaveTheSameIDs(t *testing.T) {
	repository := os.DirFS("../../..")
	testPaths, pagePaths := map[string]string{}, map[string]string{}
	for _, root := range []string{"api", "client", "cmd", "internal"} {
		require.NoError(t, fs.WalkDir(repository, root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			for _, match := range callPattern.FindAllStringSubmatch(string(source), -1) {
				require.NotEmpty(t, match[1], "%s: the ID must be a string literal", path)
				testPaths[match[1]] = path
			}
			return err
		}))
	}
	for _, path := range []string{"docs/known-issues.md", "docs/limits.md"} {
		page, err := fs.ReadFile(repository, path)
		require.NoError(t, err)
		for _, id := range listIDs(string(page)) {
			pagePaths[id] = path
		}
	}
	require.NotEmpty(t, testPaths)
	for id, path := range testPaths {
		assert.NotEmpty(t, pagePaths[id], "%s has the ID %s, which neither page lists", path, id)
	}
	for id, path := range pagePaths {
		assert.NotEmpty(t, testPaths[id], "%s lists the ID %s, which no test has", path, id)
	}
}

func TestReadmeNamesEveryOpenBug(t *testing.T) {
	readme, err := os.ReadFile("../../../README.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(readme), "## Known issues")
	section, _, _ = strings.Cut(section, "\n## ")
	page, err := os.ReadFile("../../../docs/known-issues.md")
	require.NoError(t, err)
	require.NotEmpty(t, listIDs(section))
	assert.ElementsMatch(t, listIDs(string(page)), listIDs(section))
}

func listIDs(text string) (ids []string) {
	for _, match := range idListPattern.FindAllStringSubmatch(text, -1) {
		ids = append(ids, strings.Fields(strings.ReplaceAll(match[1], ",", ""))...)
	}
	return ids
}
