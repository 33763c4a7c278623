package styles

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func TestRenamedSidesAndCorrectedLinesKeepEveryStyle(t *testing.T) {
	t.Parallel()
	for _, hasNewMetadata := range []bool{false, true} {
		t.Run(fmt.Sprint("hasNewMetadata=", hasNewMetadata), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.removeFiles(".")
				f.writeDirectory(".", "main", "public")
				f.writeDirectory(".", "season", "season")
				f.writeDirectory(".", "season/client", "secret")
				f.renameFile("photos", "trainA")
				f.renameFile("sketches", "trainB")
				f.writeDefinition("season.txt", "trainA/season")
				f.writeDefinition("client.txt", "trainA/season/client")
				f.shareStyles("", "season")
				f.restartLibrary()
				f.declarePhotoSide("A")
				requireStyles := func() {
					for name, seed := range map[string]string{"": "public", "season": "season", "client": "secret"} {
						f.requireSeeds(name, seed)
						require.Equal(t, name == "client", policy.IsPrivate(f.getSharing(), name), name)
					}
				}
				requireStyles()

				f.stopLibrary()
				for index := 0; hasNewMetadata && index < smallPairCount; index++ {
					name := fmt.Sprintf("trainA/season/client/secret-%d.png", index)
					f.rewriteFile(name, name, func(content []byte) []byte { return append(content, 0) })
				}
				f.renameFile("trainA", "photos")
				f.renameFile("trainB", "sketches")
				f.restartLibrary()
				require.NotContains(t, f.listSeeds(""), "secret")
				f.writeDefinition("season.txt", "photos/season")
				f.advanceToNextScan()
				require.NotContains(t, f.listSeeds("season"), "secret")
				f.writeDefinition("client.txt", "photos/season/client")
				requireStyles()
			})
		})
	}
}

func TestCorrectedPhotoSideKeepsTheSharing(t *testing.T) {
	t.Parallel()
	for name, correctSides := range map[string]func(*fixture){
		"declaration": func(f *fixture) { f.declarePhotoSide("anna=B") },
		"rename": func(f *fixture) {
			f.renameFile("styles/anna/trainB", "styles/anna/photos")
			f.renameFile("styles/anna/trainA", "styles/anna/sketches")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.writeDirectory("styles/anna", "", "first")
				f.writeDirectory("styles/other", "", "second")
				f.renameFile("styles/anna/sketches", "styles/anna/trainA")
				f.renameFile("styles/other/sketches", "styles/anna/trainB")
				for index := range smallPairCount {
					f.renameFile(fmt.Sprintf("styles/anna/trainB/second-%d.png", index), filepath.Join("styles/anna/trainB", fmt.Sprintf("first-%d.png", index)))
				}
				f.removeFiles("styles/anna/photos")
				f.removeFiles("styles/other")
				f.shareStyles("anna")
				f.restartLibrary()
				f.updateSides(&apiv1.UpdateSidesRequest{PhotoSides: []string{"anna=A"}})
				f.requireSeeds("anna", "first")
				correctSides(f)
				f.requireSeeds("anna", "first")
				require.False(t, policy.IsPrivate(f.getSharing(), "anna"))
			})
		})
	}
}
