package styles

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

var (
	// PhotoSides holds pairfiles.Sides.PhotoSides.
	PhotoSides = records.NewTable[pairfiles.Side]("photo-sides")
	// releasedSidePaths has pairfiles.Sides.ReleasedPaths as its keys.
	releasedSidePaths = records.NewTable[bool]("released-side-paths")
)

// GetSides returns the owner's declarations.
func (s *scanner) GetSides() (pairfiles.Sides, error) {
	photoSides, sidesErr := PhotoSides.List(s.config.Records)
	released, pathsErr := releasedSidePaths.List(s.config.Records)
	return pairfiles.Sides{PhotoSides: photoSides, ReleasedPaths: slices.Sorted(maps.Keys(released))}, errors.Join(sidesErr, pathsErr)
}

// UpdateSides stores all changes of request or none, and returns once a scan has applied them.
func (s *scanner) UpdateSides(ctx context.Context, request *apiv1.UpdateSidesRequest) error {
	return s.runCommand(ctx, func(*Snapshot) error {
		directory := s.directory
		listing, err := pairfiles.Scan(ctx, directory)
		if err != nil {
			return err
		}
		added, err := listing.ResolveSides(request.GetPhotoSides(), pairfiles.MakePathsRelative(directory, request.GetReleasedPaths()))
		if err != nil {
			return err
		}
		return s.config.Records.Update(func(batch *records.Batch) error {
			for styleName, side := range added.PhotoSides {
				PhotoSides.Put(batch, styleName, side)
			}
			for _, name := range added.ReleasedPaths {
				releasedSidePaths.Put(batch, name, true)
			}
			for _, name := range pairfiles.MakePathsRelative(directory, request.GetRecheckedPaths()) {
				if _, isReleased, _ := releasedSidePaths.Get(batch, path.Clean(name)); !isReleased {
					return fmt.Errorf("%.200q is not released, expected a path that `sketchmix studio sides` lists", name)
				}
				releasedSidePaths.Delete(batch, path.Clean(name))
			}
			return nil
		})
	})
}

// declareSides applies the stored declarations to a new listing.
func (s *scanner) declareSides(listing *pairfiles.Listing) error {
	sides, err := s.GetSides()
	listing.DeclareSides(sides)
	return err
}
