package nn

import "math"

// AddSquaredError adds weight times the mean of (x-target)² over all values to the loss, and returns that mean. A nil
// target stands for zeros.
func (t *Tape) AddSquaredError(x, target *Tensor, weight float32) float32 {
	if target != nil {
		x = t.Combine(x, 1, target, -1)
	}
	count := float32(len(x.Values))
	t.addGradients(x, x.Values, 2*weight/count)
	return ComputeDotProduct(x.Values, x.Values) / count
}

// AddSoftplusLoss adds weight times the mean of log(1+exp(scale*x)) to the loss, and returns that mean. For logits, a scale
// of -1 is the logistic loss of the label "real", and 1 that of "fake".
func (t *Tape) AddSoftplusLoss(x *Tensor, scale, weight float32) float32 {
	probabilities, count := t.allocateValues(len(x.Values)), float32(len(x.Values))
	scaleValues(probabilities, x.Values, scale)
	ComputeLogistic(probabilities, probabilities)
	t.addGradients(x, probabilities, scale*weight/count)
	// For a logit z with probability p, the loss is max(z, 0) - log(max(p, 1-p)). product saves a logarithm per value.
	sum, product := 0.0, 1.0
	for i, value := range x.Values {
		logit := float64(scale * value)
		if sum, product = sum+(logit+math.Abs(logit))/2, product*(0.5+math.Abs(float64(probabilities[i])-0.5)); product < 1e-300 {
			sum, product = sum-math.Log(product), 1
		}
	}
	return float32(sum-math.Log(product)) / count
}
