package retired

import "github.com/sketchmix/sketchmix/internal/retired/nn"

// A studio's statistics depend on its garments as well as on its style: a skirt has other edges than a jacket. So a head
// holds their difference from the statistics of a fixed reference drawing of the same photos, and the requester adds
// those of the reference drawing of its own photos. This control variate cancels much of the difference in garments.

// drawReference draws a batch, given its distances from the outline, as a plain outline with a light fill.
func drawReference(distance nn.Plane) nn.Plane {
	const lineInk, fillInk = 0.7, 0.17
	line, inside := nn.NewPlane(distance.GetSize()), nn.NewPlane(distance.GetSize())
	inside.SetRamp(distance, 0, -1)
	line.SetActivated(distance, -1)
	line.SetRamp(line, 1, 0)
	line.SetWeightedSum(line, lineInk, inside, fillInk)
	return line
}

// createHead returns the head of the statistics of pass.
func (w *workspace) createHead(pass *trunkPass) []float32 {
	head := make([]float32, w.config.getHeadLength())
	w.projector.computeHead(head, pass)
	return head
}

// shiftHead sets shifted to head plus sign times referenceHead. It keeps the evidence of head.
func shiftHead(shifted, head, referenceHead []float32, sign float32) {
	copy(shifted, head)
	addScaled(shifted, referenceHead[:len(head)-regionCount], sign)
}
