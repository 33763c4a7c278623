package studio

import (
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestDefiningAStyleBesideAStandbyFindsMovedPairsWhosePathsAreReused(t *testing.T) {
	for _, change := range []string{"moved", "moved and edited", "copied"} {
		t.Run(change, func(t *testing.T) {
			s, _, _ := stopWithClientPairs(t)
			laptop := startLaptop(s.owner)
			_, err := laptop.joinStandby(laptop.addStandby())
			require.NoError(t, err)
			laptop.stopAgent()
			source := t.TempDir()
			writeStyle(t, source, 11, clientPairCount)
			for _, side := range []string{"photos", "sketches"} {
				loggedPath, newPath := filepath.Join(s.directory, side, "client"), filepath.Join(s.directory, side, "new")
				require.NoError(t, os.CopyFS(newPath, os.DirFS(loggedPath)))
				if change != "copied" {
					require.NoError(t, os.RemoveAll(loggedPath))
					require.NoError(t, os.Rename(filepath.Join(source, side), loggedPath))
				}
			}
			if change == "moved and edited" {
				paths, err := filepath.Glob(filepath.Join(s.directory, "sketches", "new", "*"))
				require.NoError(t, err)
				content, err := os.ReadFile(paths[0])
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(paths[0], append(content, 0), 0o600))
			}
			request := &apiv1.DefineStyleRequest{Name: "client", Subdirectories: []string{"new"}}
			response, err := s.owner.openHomeService().DefineStyle(t.Context(), connect.NewRequest(request))
			if change == "moved and edited" {
				require.ErrorContains(t, err, "cannot tell")
				return
			}
			require.NoError(t, err)
			expectedCount := map[string]uint32{"moved": clientPairCount, "copied": 0}[change]
			require.Equal(t, expectedCount, response.Msg.GetStyles()[0].GetPairCount(), "the pairs that the log holds back in the other copy")
		})
	}
}

func TestDefiningAStyleBesideAStandbyFindsAPairThatHasReplacedOneOfItsFiles(t *testing.T) {
	for change, isEdited := range map[string]bool{"moved": false, "moved and edited": true} {
		t.Run(change, func(t *testing.T) {
			s, _, _ := stopWithClientPairs(t)
			laptop := startLaptop(s.owner)
			_, err := laptop.joinStandby(laptop.addStandby())
			require.NoError(t, err)
			laptop.stopAgent()
			for _, side := range []string{"photos", "sketches"} {
				sources, err := filepath.Glob(filepath.Join(s.directory, side, "*.png"))
				require.NoError(t, err)
				targets, err := filepath.Glob(filepath.Join(s.directory, side, "client", "*"))
				require.NoError(t, err)
				require.NoError(t, os.Rename(sources[0], targets[0]))
				if isEdited {
					content, err := os.ReadFile(targets[0])
					require.NoError(t, err)
					require.NoError(t, os.WriteFile(targets[0], append(content, 0), 0o600))
				}
			}
			request := &apiv1.DefineStyleRequest{Name: "client", Subdirectories: []string{"client"}}
			response, err := s.owner.openHomeService().DefineStyle(t.Context(), connect.NewRequest(request))
			if isEdited {
				require.ErrorContains(t, err, "cannot tell")
				return
			}
			require.NoError(t, err)
			require.EqualValues(t, clientPairCount+1, response.Msg.GetStyles()[0].GetPairCount(), "the other copy still has the overwritten pair")
		})
	}
}
