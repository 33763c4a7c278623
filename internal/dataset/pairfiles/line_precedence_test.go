package pairfiles

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countPairsByStyle omits the styles without a pair.
func countPairsByStyle(t *testing.T, directory string) map[string]int {
	styles, err := scanListing(t, directory).IdentifyPairs(t.Context(), DecodeFingerprints(nil), time.Time{})
	require.NoError(t, err)
	counts := map[string]int{}
	for _, style := range styles {
		if len(style.Pairs) > 0 {
			counts[style.Name] = len(style.Pairs)
		}
	}
	return counts
}

func TestLongestLineWinsOnEitherSide(t *testing.T) {
	for name, test := range map[string]struct {
		files                  []string
		seasonLine, clientLine string
		expectedStyle          string
	}{
		"suffixes":        {[]string{"train/s/a_A.png", "train/s/a_B.png"}, "train/s", "train/s/a_B.png", "client"},
		"directories":     {[]string{"trainA/s/c/a.png", "trainB/s/c/a.png"}, "trainA/s", "trainB/s/c", "client"},
		"named sides":     {[]string{"photos/s/c/a.png", "sketches/s/c/a.png"}, "s", "sketches/s/c", "client"},
		"unsorted sketch": {[]string{"photos/s/c/a.png", "sketches/a.png"}, "s/c", "sketches/a.png", "client"},
		"side by side":    {[]string{"train/s/a.png"}, "train/s", "train/s/a.png", "client"},
		"equal lines":     {[]string{"trainA/s/a.png", "trainB/s/a.png"}, "trainA/s", "trainB/s", ConflictStyle},
	} {
		marks := map[string]uint8{}
		for _, filePath := range test.files {
			marks[filePath] = 1
		}
		directory := writeMarkedFiles(t, marks)
		writeFile(t, directory, "styles/season.txt", []byte(test.seasonLine))
		writeFile(t, directory, "styles/client.txt", []byte(test.clientLine))
		require.Equal(t, map[string]int{test.expectedStyle: 1}, countPairsByStyle(t, directory), name)
	}
}

func TestNewDefinitionTakesTheLinesOfTheOtherSide(t *testing.T) {
	for _, test := range []struct {
		line               string
		isPrivate, isTaken bool
	}{
		{"sketches/s", true, true}, {"sketches/s/c", false, true}, {"sketches/s/c/a.png", true, true}, {"sketches/s/c", true, false},
	} {
		directory := writeMarkedPairs(t, map[string]uint8{"%s/s/c/a.png": 1})
		writeFile(t, directory, "styles/old.txt", []byte(test.line))
		_, err := scanListing(t, directory).DefineStyle(directory, "new", []string{"s"}, func(string) bool { return test.isPrivate })
		require.NoError(t, err)
		expectedStyle := map[bool]string{true: "new", false: "old"}[test.isTaken]
		require.Equal(t, map[string]int{expectedStyle: 1}, countPairsByStyle(t, directory), test)
	}
}

func TestUnmatchedLineIsInsideADefinitionOfTheOtherSide(t *testing.T) {
	directory := writeMarkedFiles(t, map[string]uint8{"trainA/s/renamed/a.png": 1, "trainB/s/renamed/a.png": 1})
	writeFile(t, directory, "styles/season.txt", []byte("trainA/s"))
	writeFile(t, directory, "styles/client.txt", []byte("trainB/s/c"))
	require.Equal(t, []string{"client"}, scanListing(t, directory).FindStyle("season").unmatchedInnerStyles)
}

func TestNewDefinitionLeavesAnOtherSideLineWithMorePairs(t *testing.T) {
	for _, oldLine := range []string{"photos/client", "photos/client/b.png"} {
		directory := writeMarkedFiles(t, map[string]uint8{
			"photos/client/a.png": 1, "sketches/client/a.png": 1, "photos/client/b.png": 2, "sketches/b.png": 2,
		})
		writeFile(t, directory, "styles/old.txt", []byte(oldLine))
		require.NoError(t, defineStyle(t, directory, "new", []string{"sketches/client"}))
		counts := countPairsByStyle(t, directory)
		require.Equal(t, 1, counts["old"], oldLine)
		require.NotContains(t, counts, DefaultStyle, oldLine)
	}
}

func TestNewDefinitionIsRefusedIfASharedLineWouldKeepItsPairs(t *testing.T) {
	for _, test := range []struct {
		line                 string
		isPrivate, isRefused bool
		expectedCounts       map[string]int
	}{
		{"sketches/client", false, true, map[string]int{"season": 2, DefaultStyle: 1}},
		{"sketches/client", true, false, map[string]int{"season": 2, "secret": 1}},
		{"photos/client", false, false, map[string]int{"secret": 3}},
		{"sketches/client/2026/a.png", false, false, map[string]int{"season": 1, "secret": 1, DefaultStyle: 1}},
	} {
		directory := writeMarkedFiles(t, map[string]uint8{
			"photos/client/2026/a.png": 1, "sketches/client/2026/a.png": 1, "photos/client/2026/b.png": 2, "sketches/b.png": 2,
			"photos/client/c.png": 3, "sketches/client/c.png": 3,
		})
		writeFile(t, directory, "styles/season.txt", []byte("photos/client/2026"))
		isPrivate := func(string) bool { return test.isPrivate }
		_, err := scanListing(t, directory).DefineStyle(directory, "secret", []string{test.line}, isPrivate)
		require.Equal(t, test.isRefused, err != nil, "%v: %v", test, err)
		require.Equal(t, test.expectedCounts, countPairsByStyle(t, directory), test)
	}
}

func TestNewDefinitionSeesLinesWhosePairsAllConflict(t *testing.T) {
	for line, expectedCounts := range map[string]map[string]int{
		"client":            {"secret": 3},
		"client/2026/a.png": {"secret": 1, "season": 1, DefaultStyle: 1},
	} {
		t.Run(line, func(t *testing.T) {
			directory := writeMarkedFiles(t, map[string]uint8{
				"photos/client/2026/a.png": 1, "sketches/client/2026/a.png": 1, "photos/client/2026/b.png": 2, "sketches/b.png": 2,
				"photos/client/c.png": 3, "sketches/client/c.png": 3,
			})
			writeFile(t, directory, "styles/season.txt", []byte("photos/client/2026"))
			writeFile(t, directory, "styles/spring.txt", []byte("sketches/client/2026"))
			_, err := scanListing(t, directory).DefineStyle(directory, "secret", []string{line}, func(string) bool { return false })
			require.NoError(t, err)
			require.Equal(t, expectedCounts, countPairsByStyle(t, directory))
		})
	}
}
