package teacher

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	// A compactPhoto with a layout has the finder's channels and layout.Depth at each pixel.
	fineChannelCount     = finder.ChannelCount + 1
	preparedChannelCount = finder.ChannelCount + layout.PlaneCount
)

// compactPhoto is a prepared photo in 65% of its bytes. The network reads the layout planes at every second pixel, and all but the
// depth are smooth enough to interpolate for a crop at an odd position.
type compactPhoto struct {
	size   int
	pixels []uint8
	// planes holds the interleaved layout planes at the even rows and columns. It is nil for a teacher without a layout.
	planes []uint8
}

func compressPhoto(prepared []uint8, size int) compactPhoto {
	if len(prepared) == size*size*finder.ChannelCount {
		return compactPhoto{size: size, pixels: prepared}
	}
	c := compactPhoto{size, make([]uint8, size*size*fineChannelCount), make([]uint8, 0, size*size/4*layout.PlaneCount)}
	for index := range size * size {
		source, pixel := prepared[index*preparedChannelCount:][:preparedChannelCount], c.pixels[index*fineChannelCount:][:fineChannelCount]
		*(*[finder.ChannelCount]uint8)(pixel), pixel[finder.ChannelCount] = [finder.ChannelCount]uint8(source), source[finder.ChannelCount+layout.Depth]
		if index%2 == 0 && index/size%2 == 0 {
			c.planes = append(c.planes, source[finder.ChannelCount:]...)
		}
	}
	return c
}

func (c compactPhoto) decodeChannel(channel int) plane.Plane {
	decoded, channelCount := plane.New(c.size, c.size), len(c.pixels)/(c.size*c.size)
	for index := range decoded.Values {
		decoded.Values[index] = float32(c.pixels[index*channelCount+channel]) * (1.0 / 255)
	}
	return decoded
}

// isBackdrop reports whether the garment covers the center of none of a crop's quadrants. c must have a layout.
func (c compactPhoto) isBackdrop(top, left, side int) bool {
	for quadrant := range 4 {
		y, x := top+side/4+quadrant/2*side/2, left+side/4+quadrant%2*side/2
		if c.pixels[(y*c.size+x)*fineChannelCount] > 0 {
			return false
		}
	}
	return true
}

func (c compactPhoto) expandPhoto() []uint8 { return c.expandCrop(nil, 0, 0, c.size) }

// expandCrop returns a square crop as a prepared photo, in buffer if that is large enough. Only its even rows and columns have valid planes.
func (c compactPhoto) expandCrop(buffer []uint8, top, left, side int) []uint8 {
	if c.planes == nil {
		buffer = buffer[:0]
		for y := top; y < top+side; y++ {
			buffer = append(buffer, c.pixels[(y*c.size+left)*finder.ChannelCount:][:side*finder.ChannelCount]...)
		}
		return buffer
	}
	buffer = slices.Grow(buffer[:0], side*side*preparedChannelCount)[:side*side*preparedChannelCount]
	half := c.size / 2
	for y := range side {
		upper, lower := c.planes[(top+y)/2*half*layout.PlaneCount:], c.planes[min((top+y+1)/2, half-1)*half*layout.PlaneCount:]
		for x := range side {
			source := c.pixels[((top+y)*c.size+left+x)*fineChannelCount:][:fineChannelCount]
			pixel := buffer[(y*side+x)*preparedChannelCount:][:preparedChannelCount]
			if *(*[finder.ChannelCount]uint8)(pixel) = [finder.ChannelCount]uint8(source); (x|y)%2 != 0 {
				continue
			}
			first, second := (left+x)/2*layout.PlaneCount, min((left+x+1)/2, half-1)*layout.PlaneCount
			for index := range layout.PlaneCount {
				sum := int(upper[first+index]) + int(upper[second+index]) + int(lower[first+index]) + int(lower[second+index])
				pixel[finder.ChannelCount+index] = uint8((sum + 2) / 4)
			}
			pixel[finder.ChannelCount+layout.Depth] = source[finder.ChannelCount]
		}
	}
	return buffer
}
