package freehand

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/sketchmix/sketchmix/internal/model/training"
)

// heldOutInterval is the number of photos per held-out photo.
const heldOutInterval = 16

// maxStrength is the displacement beyond which garments leave the image.
const maxStrength = 3

// PairOptions configures WritePairs.
type PairOptions struct {
	// Styles names one studio per style. The studios have disjoint photos.
	Styles []string
	// Strength scales the displacement of the training sketches: 0 is aligned, and 1 is as far as people displace theirs.
	Strength float64
	Seed     uint64
}

func (o PairOptions) checkValues() error {
	if len(o.Styles) == 0 {
		return errors.New("no style is selected")
	}
	for _, name := range o.Styles {
		if styles[name] == nil {
			return fmt.Errorf("unknown style %q; the styles are %s", name, strings.Join(ListStyles(), ", "))
		}
	}
	if !(o.Strength >= 0 && o.Strength <= maxStrength) {
		return fmt.Errorf("strength %g is outside [0, %d]", o.Strength, maxStrength)
	}
	return nil
}

// visitGarments calls visit in parallel for each photo under directory whose garment segmentByColor finds. index is the
// photo's position among all photos. It returns the number of calls.
func visitGarments(ctx context.Context, directory string, visit func(index int, g garment) error) (int, error) {
	paths, err := listImages(directory)
	if err != nil {
		return 0, err
	}
	var garmentCount atomic.Int64
	err = training.RunParallel(ctx, len(paths), func(_ context.Context, index int) error {
		photo, err := readImage(paths[index], renderSize)
		if err != nil || min(photo[0].Width, photo[0].Height) < minSideLength {
			return err
		}
		g, isFound := segmentByColor(photo)
		if !isFound {
			return nil
		}
		garmentCount.Add(1)
		return visit(index, g)
	})
	if err == nil && garmentCount.Load() == 0 {
		err = fmt.Errorf("none of the %d photos in %s shows one garment on a backdrop of another color", len(paths), directory)
	}
	return int(garmentCount.Load()), err
}

func checkEmptyDirectory(outputDirectory string) error {
	if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
		return fmt.Errorf("output directory %s is not empty", outputDirectory)
	}
	return nil
}

// WritePairs sketches the photos under photoDirectory, and returns the number of photos that it used. It writes
// studios/STYLE/{photos,sketches}, held-out photos to held-out, and their aligned sketches to references/STYLE.
func WritePairs(ctx context.Context, photoDirectory, outputDirectory string, options PairOptions) (int, error) {
	if err := options.checkValues(); err != nil {
		return 0, err
	}
	if err := checkEmptyDirectory(outputDirectory); err != nil {
		return 0, err
	}
	return visitGarments(ctx, photoDirectory, func(index int, g garment) error {
		random, name := rand.New(rand.NewPCG(options.Seed, uint64(index))), fmt.Sprintf("%05d", index)
		if index%heldOutInterval == 0 {
			err := writeImage(filepath.Join(outputDirectory, "held-out", name+".png"), g.photo...)
			for styleIndex, sketch := range g.renderSketches(random, options.Styles...) {
				path := filepath.Join(outputDirectory, "references", options.Styles[styleIndex], name+".png")
				err = errors.Join(err, writeImage(path, sketch.Invert()))
			}
			return err
		}
		style := options.Styles[(index-index/heldOutInterval)%len(options.Styles)]
		directory := filepath.Join(outputDirectory, "studios", style)
		sketch := g.displaceOutline(random, options.Strength).renderSketches(random, style)[0]
		return errors.Join(writeImage(filepath.Join(directory, "photos", name+".jpg"), g.photo...),
			writeImage(filepath.Join(directory, "sketches", name+".png"), sketch.Invert()))
	})
}
