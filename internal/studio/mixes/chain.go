package mixes

import (
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/model"
)

// chain follows the versions of one mix and verifies their hashes.
type chain struct {
	mix     uint64
	version uint32
	hash    []byte
	// weights is nil if nothing trains on them: for a synthetic model, and for a model that is not enabled.
	weights *model.Weights
}

func (r *Runner) newChain(spec *apiv1.MixSpec, layout *model.Layout) *chain {
	versions := &chain{mix: spec.GetNumber(), hash: spec.GetGenesisHash()}
	if layout != nil && !r.config.IsSynthetic {
		versions.weights = layout.NewWeights(spec)
	}
	return versions
}

func (c *chain) getKnownMix() client.KnownMix {
	return client.KnownMix{Mix: c.mix, Version: c.version, Hash: c.hash}
}

func getReceipt(link *apiv1.GetVersionsResponse) *apiv1.Receipt {
	if link.GetCheckpoint() != nil {
		return link.GetCheckpoint().GetReceipt()
	}
	return link.GetVersion().GetReceipt()
}

// applyLink advances the chain by a checkpoint or by the next version.
func (c *chain) applyLink(link *apiv1.GetVersionsResponse) error {
	var err error
	switch {
	case c.weights != nil && link.GetCheckpoint() != nil:
		err = c.weights.LoadCheckpoint(link.GetCheckpoint())
	case c.weights != nil:
		err = c.weights.ApplyVersion(link.GetVersion())
	case link.GetVersion() != nil:
		err = model.VerifyVersion(c.hash, link.GetVersion())
	}
	receipt := getReceipt(link)
	if err != nil {
		return fmt.Errorf("version %d does not verify: %w", receipt.GetVersion(), err)
	}
	c.version, c.hash = receipt.GetVersion(), receipt.GetHash()
	return nil
}

// getStoredForm returns what a restart needs of link. Without weights, that is only its receipt.
func (c *chain) getStoredForm(link *apiv1.GetVersionsResponse) *apiv1.GetVersionsResponse {
	if c.weights != nil {
		return link
	}
	return &apiv1.GetVersionsResponse{Checkpoint: &apiv1.Checkpoint{Receipt: getReceipt(link)}}
}
