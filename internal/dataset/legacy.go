package dataset

import "context"

// Contents is the result of Listing.Load.
type Contents struct {
	Pairs              *Pairs
	Problems, Warnings []Problem
}

// GetFingerprint returns that of the first style.
func (l *Listing) GetFingerprint() string { return l.Styles[0].GetFingerprint() }

// Load returns the first style with gray photos.
func (l *Listing) Load(ctx context.Context, size int, _ string) (*Contents, error) {
	options := LoadOptions{Size: size, ChannelCount: 1}
	index, err := l.Styles[0].Import(ctx, options)
	if err != nil {
		return nil, err
	}
	pairs, _, err := l.Styles[0].ReadPairs(ctx, index.Entries, options)
	return &Contents{pairs, index.Problems, index.Warnings}, err
}
