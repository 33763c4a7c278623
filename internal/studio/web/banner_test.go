package web_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestBannerNamesALaterStyleInPreparationAndAnOutage(t *testing.T) {
	t.Parallel()
	page, model := browsertest.OpenPage(t), gan.ListTestModels()[0]
	var isBlocked atomic.Bool
	pretrain := model.Pretrain
	model.Pretrain = func(
		ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
	) (*apiv1.PretrainResult, error) {
		if isBlocked.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return pretrain(ctx, pairs, task, reportProgress)
	}
	dataDirectory, stylesDirectory := t.TempDir(), filepath.Join(t.TempDir(), dataset.StylesDirectory)
	for styleIndex, directory := range []string{dataDirectory, filepath.Join(stylesDirectory, "anna")} {
		source := simdata.NewDrawnSource(dataSeed, styleIndex, 2*dataset.MinPairCount)[""]
		require.NoError(t, dataset.WritePairs(directory, source.RenderPairs(model.ImageSize)))
	}
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	paris := enrollTrainingStudio(t, cluster, "paris", 0, model)
	paris.config.Data = styles.DirectorySource(dataDirectory)
	page.Navigate(paris.startAgent().getOwnerLink())
	isBlocked.Store(true)
	require.NoError(t, os.Rename(stylesDirectory, filepath.Join(dataDirectory, dataset.StylesDirectory)))
	page.WaitForText(".banner", "is preparing the style anna: its one-time training")
	cluster.StopNode("node-1")
	page.WaitForText(".banner", "not connected to the consortium")
}
