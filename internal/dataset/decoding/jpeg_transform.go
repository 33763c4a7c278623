package decoding

// This file has the fixed-point inverse discrete cosine transform of Loeffler, Ligtenberg and Moschytz. Its precision at each step is
// that of image/jpeg in Go 1.26, on which stored digests depend.

import "encoding/binary"

// A name ends with the number of fractional bits. The angles are multiples of π/16, and the sixth one's values are divided by √2.
const (
	cos1Q12, sin1Q12, cos3Q12, sin3Q12 = 4017, 799, 3406, 2276
	cos6Q12, sin6Q12, cos6Q18, sin6Q18 = 1108, 2676, 70936, 171254
	halfRootQ8, halfRootQ14            = 181, 11585
)

func rotateVector(x, y, cosine, sine int32) (int32, int32) {
	return x*cosine - y*sine, x*sine + y*cosine
}

// transformRow replaces 8 coefficients by values with 20 fractional bits.
func transformRow(row *[blockSide]int32) {
	sum, difference := (row[0]+row[4])<<17, (row[0]-row[4])<<17
	inner, outer := rotateVector(row[2], row[6], cos6Q18, sin6Q18)
	even0, even1, even2, even3 := sum+outer, difference+inner, difference-inner, sum-outer
	sum, difference = (row[1]+row[7])<<7, (row[1]-row[7])<<7
	third, fifth := row[3]*halfRootQ8, row[5]*halfRootQ8
	odd3, odd0 := rotateVector((difference+fifth)>>2, (sum+third)>>2, cos3Q12, sin3Q12)
	odd2, odd1 := rotateVector((sum-third)>>2, (difference-fifth)>>2, cos1Q12, sin1Q12)
	row[0], row[1], row[2], row[3] = even0+odd0, even1+odd1, even2+odd2, even3+odd3
	row[4], row[5], row[6], row[7] = even3-odd3, even2-odd2, even1-odd1, even0-odd0
}

// clampedSamples holds the sample of each 14-bit result of the transform.
var clampedSamples = func() (samples [1 << 14]uint8) {
	for index := range samples {
		samples[index] = uint8(min(max(int(int16(index<<2)>>2)+128, 0), 255))
	}
	return samples
}()

func convertToSample(value int32) uint8 { return clampedSamples[uint32(value)>>18] }

// storeSamples transforms a block into target, and clears it. indexSet includes the indexes of its coefficients that are not zero.
func storeSamples(target []uint8, stride int, block *[blockLength]int32, indexSet uint64) {
	const roundingOffset = 1 << 19
	if indexSet == 1 {
		row := uint64(convertToSample((block[0]<<17+roundingOffset)>>2)) * 0x0101010101010101
		for y := range blockSide {
			binary.LittleEndian.PutUint64(target[y*stride:], row)
		}
		block[0] = 0
		return
	}
	for y := 0; indexSet != 0; y, indexSet = y+1, indexSet>>blockSide {
		if uint8(indexSet) != 0 {
			transformRow((*[blockSide]int32)(block[y%blockSide*blockSide:]))
		}
	}
	var samples [blockLength]uint8
	for x := range blockSide {
		sum, difference := (block[x]+roundingOffset+block[32+x])>>2, (block[x]+roundingOffset-block[32+x])>>2
		inner, outer := rotateVector(block[16+x]>>13, block[48+x]>>13, cos6Q12, sin6Q12)
		even0, even1, even2, even3 := sum+outer, difference+inner, difference-inner, sum-outer
		sum, difference = block[8+x]+block[56+x], block[8+x]-block[56+x]
		third, fifth := block[24+x]>>13*halfRootQ14, block[40+x]>>13*halfRootQ14
		odd3, odd0 := rotateVector((difference+fifth)>>14, (sum+third)>>14, cos3Q12, sin3Q12)
		samples[x], samples[56+x] = convertToSample(even0+odd0), convertToSample(even0-odd0)
		samples[24+x], samples[32+x] = convertToSample(even3+odd3), convertToSample(even3-odd3)
		odd2, odd1 := rotateVector((sum-third)>>14, (difference-fifth)>>14, cos1Q12, sin1Q12)
		samples[8+x], samples[48+x] = convertToSample(even1+odd1), convertToSample(even1-odd1)
		samples[16+x], samples[40+x] = convertToSample(even2+odd2), convertToSample(even2-odd2)
	}
	for y := range blockSide {
		*(*[blockSide]uint8)(target[y*stride:]) = [blockSide]uint8(samples[y*blockSide:])
	}
	*block = [blockLength]int32{}
}
