package compute

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// DataSource provides a studio's pairs.
type DataSource interface {
	// ScanPairs returns the current state of the pairs without decoding them.
	ScanPairs(ctx context.Context) (DataSnapshot, error)
}

// DataSnapshot is one state of a DataSource.
type DataSnapshot struct {
	// Fingerprint is not empty, and changes whenever the pairs do.
	Fingerprint string
	LoadPairs   func(imageSize int) (*dataset.Pairs, error)
}

// DirectorySource is the DataSource of a studio's data directory.
type DirectorySource struct {
	Directory, CacheDirectory string
	Logger                    *slog.Logger
}

// ScanPairs implements DataSource.
func (d DirectorySource) ScanPairs(ctx context.Context) (DataSnapshot, error) {
	listing, err := dataset.Scan(ctx, d.Directory)
	if err != nil {
		return DataSnapshot{}, fmt.Errorf("read the data directory %s: %w", d.Directory, err)
	}
	return DataSnapshot{Fingerprint: listing.GetFingerprint(), LoadPairs: func(imageSize int) (*dataset.Pairs, error) {
		contents, err := listing.Load(ctx, imageSize, d.CacheDirectory)
		if err != nil {
			return nil, err
		}
		if len(contents.Problems) > 0 {
			d.Logger.Warn("some files are not used; `sketchmix dataset check` lists them", "problem_count", len(contents.Problems))
		}
		return contents.Pairs, nil
	}}, nil
}
