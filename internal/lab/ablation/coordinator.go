package ablation

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// coordinator holds the versions of one trunk.
type coordinator struct {
	layout   *model.Layout
	weights  *model.Weights
	averager *model.Averager
}

// NewLayout returns the codec of a built-in model.
func NewLayout(config *gan.Config) (*model.Layout, error) {
	definition, err := config.CreateDefinition()
	if err != nil {
		return nil, err
	}
	return model.NewLayout(definition)
}

func (m *Mix) newCoordinator() (*coordinator, error) {
	layout, err := NewLayout(m.Config)
	if err != nil {
		return nil, err
	}
	spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: make([]*apiv1.Share, len(m.Studios))}}
	return &coordinator{layout: layout, weights: layout.NewWeights(spec), averager: layout.NewAverager(apiv1.MaxBudgetBytes)}, nil
}

// commitRound averages payloads into the next version of c.
func (m *Mix) commitRound(c *coordinator, payloads [][]byte) (err error) {
	version := &apiv1.Version{Receipt: &apiv1.Receipt{Version: c.weights.GetVersion() + 1}}
	if version.Update, version.Receipt.NormLimit, err = c.averager.AverageRound(payloads); err != nil {
		return err
	}
	if version.GetReceipt().GetNormLimit() > 0 {
		m.ClippedRoundCount++
	}
	version.Receipt.UpdateDigest = model.Digest(version.GetUpdate())
	version.Receipt.Hash = model.HashReceipt(c.weights.GetHash(), version.GetReceipt())
	return c.weights.ApplyVersion(version)
}
