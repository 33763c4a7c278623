package freehand

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// TrainPublicFinder trains the finder that ships with the program on the photos under photoDirectory, except those that
// WritePairs holds out. It also returns its masks' mean intersection over union with the color masks of the held-out photos.
func TrainPublicFinder(ctx context.Context, photoDirectory string, stepCount int) (*finder.Finder, float32, error) {
	var mutex sync.Mutex // guards byIndex
	byIndex := map[int]garment{}
	_, err := visitGarments(ctx, photoDirectory, func(index int, g garment) error {
		shrinkPlane := func(image plane.Plane) plane.Plane {
			return image.Resize(image.Width*finder.Size/renderSize, image.Height*finder.Size/renderSize)
		}
		g = garment{plane.MapChannels(g.photo, shrinkPlane), shrinkPlane(g.mask)}
		mutex.Lock()
		defer mutex.Unlock()
		byIndex[index] = g
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	var garments, heldOut []garment
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		if index%heldOutInterval == 0 {
			heldOut = append(heldOut, byIndex[index])
		} else {
			garments = append(garments, byIndex[index])
		}
	}
	if len(garments) == 0 {
		return nil, 0, fmt.Errorf("all %d usable photos in %s are held out; add more", len(heldOut), photoDirectory)
	}
	trained, err := finder.Train(ctx, stepCount, func(random *rand.Rand) finder.Example {
		return (&compositor{garments: garments, random: random}).sampleExample()
	})
	if err != nil {
		return nil, 0, err
	}
	var overlap float32
	for _, g := range heldOut {
		mask := trained.FindMask(plane.MapChannels(g.photo, padWithBorderMedian))
		overlap += plane.ComputeOverlap(mask.SelectAbove(0.5), padToSquare(g.mask).SelectAbove(0.5)) / float32(len(heldOut))
	}
	return trained, overlap, nil
}
