package gan

// A studio's statistics depend on its garments as well as on its style: a skirt has other edges than a jacket. So a head
// holds their difference from the statistics of a fixed reference drawing of the same photos, and the requester adds
// those of the reference drawing of its own photos. This control variate cancels much of the difference in garments.

// addReferenceBatch adds the current batch, drawn as a plain outline with a light fill, to the statistics of pass.
func (w *workspace) addReferenceBatch(pass *trunkPass) {
	const lineInk, fillInk = 0.7, 0.17
	line := w.scratch
	line.SetActivated(w.batch.distance, -1)
	line.SetRamp(line, 1, 0)
	line.SetWeightedSum(line, lineInk, w.renderer.regions.inside, fillInk)
	pass.addBatch(line)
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
