package styles

import (
	"context"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/lru"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
)

func TestUncompressedStoredBaseIsReused(t *testing.T) {
	t.Parallel()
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

func TestEvictedBaseIsReadOrTrainedAgain(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		f.state.loadedBases = lru.NewCache[string, *LoadedBase](0)
		require.Equal(t, "base 1", f.getBaseText(smallModel, ""))
		require.NoError(t, os.Truncate(f.state.config.getBasePath("", smallModel, baseExtension), 10))
		_, err := f.FindBase(smallModel, "").LoadContent()
		require.ErrorIs(t, err, ErrBaseReplaced)
		synctest.Wait()
		require.Equal(t, "base 2", f.getBaseText(smallModel, ""))
	})
}

func TestBaseThatCannotBeStoredStaysInMemory(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setPretrainHook(func(context.Context, func(*apiv1.PretrainProgress)) error {
			return os.MkdirAll(f.state.config.getBasePath("", smallModel, baseExtension), 0o700)
		})
		f.restartLibrary()
		f.state.loadedBases = lru.NewCache[string, *LoadedBase](0)
		require.Equal(t, "base 1", f.getBaseText(smallModel, ""))
	})
}
