package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// startQuickAgent runs an agent whose models take only a few training steps, and returns once it is ready.
func (s testHome) startQuickAgent(dataDirectory string) (stopAgent func()) {
	config := studio.Config{Home: s.path, DataDirectory: dataDirectory, SlotCount: 1, Models: gan.ListTestModels()}
	return studiotest.StartAgent(s.t, config).Stop
}

// startStyledStudio runs an agent on a default style and the named ones. It returns its data directory.
func startStyledStudio(t *testing.T, cluster *coordinatortest.Cluster, id string, styles ...string) (testHome, string) {
	home, data := testHome{t, cluster.EnrollStudio(id).Home}, t.TempDir()
	for i, style := range append([]string{".."}, styles...) {
		pairs := synthetic.NewStudio(uint64(id[0]), i).RenderPairs(dataset.MinPairCount+8, 16)
		require.NoError(t, dataset.WritePairs(filepath.Join(data, dataset.StylesDirectory, style), pairs))
	}
	home.startQuickAgent(data)
	return home, data
}

func (s testHome) waitForOutput(expected string, arguments ...string) {
	s.t.Helper()
	coordinatortest.WaitUntil(s.t, strings.Join(arguments, " ")+" prints "+expected, func() bool {
		output, _ := s.executeCommand(s.t.Context(), arguments...)
		return strings.Contains(output, expected)
	})
}

func TestNamedStylesAreSharedBlendedAndRefreshed(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	requester, _ := startStyledStudio(t, cluster, "a", "Maria", "kenji")
	partner, partnerData := startStyledStudio(t, cluster, "b", "flats", "private")
	maria := "--token=" + strings.TrimSpace(requester.requireSuccess("studio", "account", "add", "maria", "--style", "maria"))

	create := []string{"mix", "create", maria, "--with", "b/flats=30%,a/kenji", "--name", "spring", "--id", "first", "--wait"}
	requester.requireFailure("see `sketchmix mix partners`", create...)
	require.NotContains(t, requester.requireSuccess("mix", "partners"), "flats")
	partner.requireSuccess("studio", "share", "a", "--style", "flats")
	partner.requireSuccess("studio", "describe", "Flats in ink", "--style", "flats")
	requester.waitForOutput("Flats in ink", "mix", "partners")
	requester.requireSuccess("studio", "policy", "--forbid-unshared-requests")
	requester.requireFailure("owner forbids such mixes", create...)
	requester.requireSuccess("studio", "policy", "--forbid-unshared-requests=false")
	requester.requireSuccess(create...)
	require.Regexp(t, `(?s)Model +sketch16.*a/Maria +35.0% +35.0%.*b/flats +30.0% +30.0%.* \d+\na/kenji +35.0% +35.0%`,
		requester.requireSuccess("mix", "status", "spring"))
	require.NotContains(t, requester.requireSuccess("mix", "list", "--outdated"), "spring")

	deleted := filepath.Join(dataset.StylesDirectory, "flats", dataset.PhotosDirectory, "000001.png")
	require.NoError(t, os.Remove(filepath.Join(partnerData, deleted)))
	requester.waitForOutput("spring", "mix", "list", "--outdated")
	requester.requireSuccess("mix", "refresh", maria, "spring", "--id", "second", "--wait")
	requester.requireSuccess("mix", "refresh", maria, "spring", "--id", "second")
	require.Regexp(t, `^ID.*\nfirst .*outdated.*\n$`, requester.requireSuccess("mix", "list", "--outdated"))
	require.Regexp(t, `(?s)^Mix +second.*a/Maria +35.0%`, requester.requireSuccess("mix", "status", "spring"))
	requester.requireFailure("2 mixes are named", "mix", "delete", "spring")
	requester.requireSuccess("mix", "export", "first", filepath.Join(t.TempDir(), "old.safetensors"))
	require.Regexp(t, `^NUMBER.*\n1 +a +maria .*the style.*\n\nHOLDER.*\na +flats +the style +1 `,
		partner.requireSuccess("studio", "uses", deleted))
	require.NotContains(t, partner.requireSuccess("studio", "uses", "styles/private"), "maria")
	partner.requireFailure("no record of a photo at", "studio", "uses", "photos/misspelled")
	partner.requireFailure("not of sketches", "studio", "uses", "styles/flats/sketches")

	cluster.StopNode("node-1")
	require.Regexp(t, `(?s)State +complete.*a/kenji +50.0%.*a/Maria +50.0%`,
		requester.requireSuccess("mix", "create", "--style", "kenji", "--with", "a/maria", "--wait"))
}

func TestOwnerSplitsAStyleAndSharesOnlyOnePart(t *testing.T) {
	const size, pairCount = 16, 3 * dataset.MinPairCount // The three parts are more than groups.ShownPairCount.
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	owner, data := testHome{t, cluster.EnrollStudio("a").Home}, t.TempDir()
	pairs := synthetic.NewStudio(1, 0).RenderPairs(3*pairCount, size)
	copy(pairs.Sketches, pairs.Photos[:pairCount*size*size]) // A third of the garments are filled with ink.
	require.NoError(t, dataset.WritePairs(filepath.Join(data, dataset.StylesDirectory, "archive"), pairs))
	owner.startQuickAgent(data)
	partner, _ := startStyledStudio(t, cluster, "b")

	owner.requireSuccess("studio", "share", "all", "--style", "archive")
	listed, groupPattern := owner.requireSuccess("studio", "style", "list"), regexp.MustCompile(`group \d: .*`)
	require.Contains(t, listed, "archive has clearly different groups")
	checked := owner.requireSuccess("dataset", "check", data, "--preview", filepath.Join(t.TempDir(), "preview.png"))
	require.Len(t, groupPattern.FindAllString(listed, -1), 2)
	require.Equal(t, groupPattern.FindAllString(checked, -1), groupPattern.FindAllString(listed, -1))
	owner.requireSuccess("studio", "style", "split", "-", "filled", "--style", "archive")
	coordinatortest.WaitUntil(t, "the groups are separate styles", func() bool {
		return regexp.MustCompile(`\narchive +\d+ +\d+ +all +ready\nfilled +\d+ +\d+ +none +ready\n`).
			MatchString(owner.requireSuccess("studio", "style", "list"))
	})
	require.NotContains(t, owner.requireSuccess("studio", "style", "list"), "archive has clearly different groups")
	coordinatortest.WaitUntil(t, "the catalogue has only the shared style", func() bool {
		return regexp.MustCompile(`\na +true +false.*\na/archive +true +true.*\n$`).MatchString(partner.requireSuccess("mix", "partners"))
	})
	partner.requireFailure("such as a/archive", "mix", "create", "--with", "a")

	owner.requireFailure("add --allow-wider-sharing", "studio", "style", "remove", "filled")
	require.NotContains(t, owner.requireSuccess("studio", "style", "remove", "filled", "--allow-wider-sharing"), "\nfilled")
	owner.requireFailure(`style "archive" exists`, "studio", "style", "add", "Archive", "styles/archive/photos")
}

func TestStyleThatWasNotLearnedIsReportedAsPoor(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	designer, data := startStyledStudio(t, cluster, "a")
	// Each sketch is a single dot at a position that does not depend on its photo.
	pairs := synthetic.NewStudio(1, 0).RenderPairs(2*dataset.MinPairCount, 16)
	clear(pairs.Sketches)
	for index := range pairs.GetCount() {
		pairs.GetSketch(index)[(2+index/12)*pairs.Size+2+index%12] = 255
	}
	require.NoError(t, dataset.WritePairs(filepath.Join(data, "incoming", "dots"), pairs))
	require.NoError(t, os.Rename(filepath.Join(data, "incoming"), filepath.Join(data, dataset.StylesDirectory)))

	coordinatortest.WaitUntil(t, "the owner is told before any mix", func() bool {
		return strings.Contains(designer.requireSuccess("studio", "events"), "a/dots: The style was learned poorly")
	})
	require.Contains(t, designer.requireSuccess("studio", "status"), "Style dots is poor. ")

	designer.requireSuccess("mix", "create", "--with", "a/dots", "--id", "dots", "--wait")
	require.Regexp(t, `(?s)The result is poor: .*for a/dots, .*Generator +stored .*, poor\n`,
		designer.requireSuccess("mix", "status", "dots"))
	require.Regexp(t, `"quality_problem": "[^"]*for a/dots, `, designer.requireSuccess("mix", "status", "dots", "--json"))
	require.Contains(t, designer.requireSuccess("mix", "list"), "poor")
	photo := filepath.Join(data, dataset.PhotosDirectory, "000001.png")
	require.Contains(t, designer.requireWarnings("draw", "dots", photo, "--output", t.TempDir()), "for a/dots, ")
}

func TestRemovingAStyleDoesNotSilentlyAllowItsOfflineUse(t *testing.T) {
	owner, _ := startStyledStudio(t, coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...), "a")
	owner.requireSuccess("studio", "style", "add", "couture", "000000.png")
	owner.requireSuccess("studio", "share", "all", "--style", "couture", "--offline-use=false")
	owner.requireFailure("add --allow-wider-sharing", "studio", "style", "remove", "couture")
	owner.requireSuccess("studio", "policy", "--offline-use=false")
	owner.requireSuccess("studio", "style", "remove", "couture")
}
