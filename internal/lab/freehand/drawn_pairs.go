package freehand

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// WriteDrawnPairs draws pairCount color photos of size×size pixels, without any input file. Each directory of
// stylesByDirectory receives them in photos/, and their aligned sketches in its style in sketches/.
func WriteDrawnPairs(ctx context.Context, stylesByDirectory map[string]string, pairCount, size int, seed uint64) error {
	var directories, styleNames []string
	for directory, style := range stylesByDirectory {
		directories, styleNames = append(directories, directory), append(styleNames, style)
	}
	if err := (PairOptions{Styles: styleNames}).checkValues(); err != nil {
		return err
	}
	resize := func(channel plane.Plane) plane.Plane { return channel.Resize(size, size) }
	return training.RunParallel(ctx, pairCount, func(_ context.Context, index int) (err error) {
		random, name := rand.New(rand.NewPCG(seed, uint64(index))), fmt.Sprintf("garment-%02d", index+1)
		g := drawGarment(random)
		photo := plane.MapChannels(g.photo, resize)
		for i, sketch := range g.renderSketches(random, styleNames...) {
			err = errors.Join(err, writeImage(filepath.Join(directories[i], "photos", name+".jpg"), photo...),
				writeImage(filepath.Join(directories[i], "sketches", name+".png"), resize(sketch).Invert()))
		}
		return err
	})
}

// WriteDrawnPhotos writes an input of WritePairs to an empty directory.
func WriteDrawnPhotos(ctx context.Context, outputDirectory string, photoCount int) error {
	if err := checkEmptyDirectory(outputDirectory); err != nil {
		return err
	}
	return training.RunParallel(ctx, photoCount, func(_ context.Context, index int) error {
		photo := drawGarment(rand.New(rand.NewPCG(0, uint64(index)))).photo
		return writeImage(filepath.Join(outputDirectory, fmt.Sprintf("%05d.jpg", index)), photo...)
	})
}

// DrawPhoto returns the interleaved RGB pixels of a photo such as WriteDrawnPairs draws.
func DrawPhoto(size int, random *rand.Rand) []uint8 {
	return plane.EncodeBytes(plane.MapChannels(drawGarment(random).photo, func(channel plane.Plane) plane.Plane {
		return channel.Resize(size, size)
	})...)
}
