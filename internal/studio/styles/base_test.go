package styles

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lru"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/training"
)

func TestUncompressedStoredBaseIsReused(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		config := f.state.config
		stored, err := config.readStoredBase(baseKey{smallModel, ""}, baseExtension)
		require.NoError(t, err)
		stored.FormatVersion, stored.Result = uncompressedFormatVersion, &apiv1.PretrainResult{Base: []byte("old base"), Warnings: []string{"Poor."}}
		encoded, err := proto.Marshal(stored)
		require.NoError(t, err)
		require.NoError(t, blobfile.Write(config.getBasePath("", smallModel, baseExtension), encoded))
		f.restartLibrary()
		require.Equal(t, "old base", f.getBaseText(smallModel, ""))
		require.Equal(t, "Poor.", f.ListStyles()[0].QualityProblem)
		require.Len(t, f.listTasks(), 1)
	})
}

func TestEvictedBaseIsLoadedAgain(t *testing.T) {
	t.Parallel()
	loadCount, shared := 0, &state{loadedBases: lru.NewCache[string, *LoadedBase](1500)}
	model := training.Model{NewTrainer: func([]byte) (training.StyleTrainer, error) {
		loadCount++
		return nil, nil
	}}
	bases := map[string]*Base{}
	for _, version := range []string{"a", "b"} {
		compressed, err := compressResult(&apiv1.PretrainResult{Base: bytes.Repeat([]byte(version), 1000)})
		require.NoError(t, err)
		require.Less(t, len(compressed.GetBase()), 100)
		bases[version], err = shared.newBase(run{model: model}, &apiv1.StoredBase{Version: version, Result: compressed})
		require.NoError(t, err)
	}
	for _, version := range []string{"b", "a", "a"} {
		loaded, err := bases[version].LoadContent()
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat([]byte(version), 1000), loaded.Result.GetBase())
	}
	require.Equal(t, 3, loadCount)
}
