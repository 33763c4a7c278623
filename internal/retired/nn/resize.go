package nn

// SetResized sets p to source at p's size, which is a multiple of source's: a copy, or its bilinear interpolation.
// Beyond the outermost pixel centers it extrapolates.
func (p Plane) SetResized(source Plane) {
	if p.size == source.size {
		p.Set(source)
		return
	}
	locatePixel := func(index int) (first int, fraction float32) {
		position := (float32(index)+0.5)*float32(source.size)/float32(p.size) - 0.5
		first = min(max(int(position), 0), source.size-2)
		return first, position - float32(first)
	}
	for y := range p.size {
		top, fractionY := locatePixel(y)
		upper, lower, row := source.GetRow(top), source.GetRow(top+1), p.GetRow(y)
		for x := range row {
			left, fractionX := locatePixel(x)
			for image := range BatchSize {
				upperValue := upper[left][image] + fractionX*(upper[left+1][image]-upper[left][image])
				lowerValue := lower[left][image] + fractionX*(lower[left+1][image]-lower[left][image])
				row[x][image] = upperValue + fractionY*(lowerValue-upperValue)
			}
		}
	}
}

// SetReduced sets each pixel of p to the mean of its block of source, whose size is a multiple of p's.
func (p Plane) SetReduced(source Plane) {
	factor := source.size / p.size
	if factor == 1 {
		p.Set(source)
		return
	}
	p.Clear()
	for y := range source.size {
		row, sourceRow := p.GetRow(y/factor), source.GetRow(y)
		for x := range sourceRow {
			sum := &row[x/factor]
			for image, value := range &sourceRow[x] {
				sum[image] += value
			}
		}
	}
	p.SetAffine(p, Broadcast(1/float32(factor*factor)), Vector{})
}

// SetReducedGradient is the backward pass of SetReduced: it spreads each pixel of gradient evenly over its block of p.
func (p Plane) SetReducedGradient(gradient Plane) {
	factor := p.size / gradient.size
	for y := range p.size {
		row, gradientRow := p.GetRow(y), gradient.GetRow(y/factor)
		for x := range row {
			row[x] = gradientRow[x/factor]
		}
	}
	p.SetAffine(p, Broadcast(1/float32(factor*factor)), Vector{})
}

// SetShifted sets p to source moved right by x pixels and down by y, with zeros where nothing arrives.
// source must not be p.
func (p Plane) SetShifted(source Plane, x, y int) {
	for row := range p.size {
		pixels := p.GetRow(row)
		if row < y || row-y >= p.size {
			clear(pixels)
			continue
		}
		count := copy(pixels[max(x, 0):], source.GetRow(row - y)[max(-x, 0):])
		clear(pixels[:max(x, 0)])
		clear(pixels[max(x, 0)+count:])
	}
}
