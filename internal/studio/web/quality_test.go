package web_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

func TestOwnerSeesThatAStyleWasLearnedPoorly(t *testing.T) {
	t.Parallel()
	page, data := browsertest.OpenPage(t), t.TempDir()
	// Each sketch is a single dot at a position that does not depend on its photo.
	pairs := synthetic.NewStudio(dataSeed, 0).RenderPairs(2*dataset.MinPairCount, 16)
	clear(pairs.Sketches)
	for index := range pairs.GetCount() {
		pairs.GetSketch(index)[(2+index/12)*pairs.Size+2+index%12] = 255
	}
	require.NoError(t, dataset.WritePairs(data, pairs))
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home
	paris := &testStudio{t: t, config: studio.Config{Home: home, DataDirectory: data, SlotCount: 1, Models: gan.ListTestModels()}}

	page.Navigate(paris.startAgent().getOwnerLink())
	page.Click("nav a", "Our styles")
	page.WaitForText("[data-part=quality]", "learned poorly")
}

// poorTrainer marks every partner's style as poor.
type poorTrainer struct{ training.DepositTrainer }

func (t poorTrainer) LearnPartner(ctx context.Context, task training.PartnerTask) (*training.PartnerStyle, error) {
	style, err := t.DepositTrainer.LearnPartner(ctx, task)
	if err == nil {
		style.QualityProblem = "its strokes are missing"
	}
	return style, err
}

// startRequesterOfPoorStyles returns paris, which marks the style of its partner lagos as poor.
func startRequesterOfPoorStyles(t *testing.T) *testStudio {
	models := gan.ListTestModels()
	model := models[slices.IndexFunc(models, studio.Model.UsesDeposits)]
	newTrainer := model.NewDepositTrainer
	model.NewDepositTrainer = func(base []byte) (training.DepositTrainer, error) {
		trainer, err := newTrainer(base)
		return poorTrainer{trainer}, err
	}
	_, paris, _ := startDepositorsWith(t, []studio.Model{model})
	return paris
}

func TestPoorTrialIsUsedAgain(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), startRequesterOfPoorStyles(t)
	page.Navigate(web.FormatSignInLink(paris.URL, paris.addDesigner("alice")))
	for range 2 {
		page.Click("a", "New mix")
		page.Click(".partner button", "Try")
		page.WaitForText(".trial-note", "Poor result")
		browsertest.Evaluate[any](page, `location.hash = "#/mixes"`)
		page.WaitForText(".mix-row", "Trial of lagos")
	}
	require.Len(t, studiotest.CallMethod(t, paris.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes(), 1)
}

func TestDesignerSeesThatAPartnersStyleWasLearnedPoorly(t *testing.T) {
	t.Parallel()
	page, paris := browsertest.OpenPage(t), startRequesterOfPoorStyles(t)
	paris.startMixOnPage(page, "lagos")
	page.WaitForText(".mix-view .state", "Poor result")
	page.WaitForText(".mix-view", "its strokes are missing")
}

// startMixOnPage signs in as a new designer.
func (s *testStudio) startMixOnPage(page *browsertest.Page, partner string) {
	page.Navigate(web.FormatSignInLink(s.URL, s.addDesigner("alice")))
	page.Click("a", "New mix")
	page.Click(".partner", partner)
	page.Click("button", "Start mixing")
}
