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
	gradients, count := t.GetGradients(x), float32(len(x.Values))
	sum, product := 0.0, 1.0 // The loss so far is sum + log(product), which saves a logarithm per value.
	for i, value := range x.Values {
		logit := float64(scale * value)
		denominator := 1 + math.Exp(-math.Abs(logit))
		if sum, product = sum+max(logit, 0), product*denominator; product > 1e300 {
			sum, product = sum+math.Log(product), 1
		}
		if gradients != nil {
			gradients[i] += float32(0.5+math.Copysign(1/denominator-0.5, logit)) * scale * weight / count
		}
	}
	return float32(sum+math.Log(product)) / count
}
