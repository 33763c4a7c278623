package teacher

import (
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
	// planes holds the layout planes at the even rows and columns. It is nil for a teacher without a layout.
	planes [][layout.PlaneCount]uint8
}

func compressPhoto(prepared []uint8, size int) compactPhoto {
	if len(prepared) == size*size*finder.ChannelCount {
		return compactPhoto{size: size, pixels: prepared}
	}
	c := compactPhoto{size, make([]uint8, size*size*fineChannelCount), make([][layout.PlaneCount]uint8, 0, size*size/4)}
	for index := range size * size {
		source, pixel := prepared[index*preparedChannelCount:][:preparedChannelCount], c.pixels[index*fineChannelCount:][:fineChannelCount]
		*(*[finder.ChannelCount]uint8)(pixel), pixel[finder.ChannelCount] = [finder.ChannelCount]uint8(source), source[finder.ChannelCount+layout.Depth]
		if index%2 == 0 && index/size%2 == 0 {
			c.planes = append(c.planes, [layout.PlaneCount]uint8(source[finder.ChannelCount:]))
		}
	}
	return c
}

func (c compactPhoto) decodeChannel(channel int) plane.Plane {
	return plane.DecodeChannel(c.pixels, c.size, channel)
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

// loadCompactCrop is loadCrop for a compactPhoto.
func (c inputs) loadCompactCrop(photo compactPhoto, top, left int) {
	channelCount, half := len(photo.pixels)/(photo.size*photo.size), photo.size/2
	for y := range c.photos.Height {
		row := photo.pixels[((top+y)*photo.size+left)*channelCount:][:c.photos.Width*channelCount]
		if finder.ConvertPrepared(c.photos.Values[c.photos.GetOffset(0, y, 0):], row, channelCount); c.positions == nil || y%2 != 0 {
			continue
		}
		upper, lower := photo.planes[(top+y)/2*half:], photo.planes[min((top+y+1)/2, half-1)*half:]
		features := c.positions.Values[c.positions.GetOffset(0, y/2, 0):]
		for x := 0; x < c.photos.Width; x += 2 {
			first, second := (left+x)/2, min((left+x+1)/2, half-1)
			planes := averagePlanes(&upper[first], &upper[second], &lower[first], &lower[second])
			planes[layout.Depth] = row[x*fineChannelCount+finder.ChannelCount]
			layout.ComputeFeatures(features[x/2*layout.FeatureCount:], planes)
		}
	}
}

func averagePlanes(first, second, third, fourth *[layout.PlaneCount]uint8) (means [layout.PlaneCount]uint8) {
	for index := range means {
		means[index] = uint8((uint(first[index]) + uint(second[index]) + uint(third[index]) + uint(fourth[index]) + 2) / 4)
	}
	return means
}
