package compute

import (
	"crypto/rand"
	"sync"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// pairSource is one state of the data set, decoded on demand at each image size.
type pairSource struct {
	// version differs between any two sources, also across restarts.
	version   string
	loadPairs func(size int) (*dataset.Pairs, error)

	mutex       sync.Mutex
	pairsBySize map[int]*dataset.Pairs
}

func newPairSource(loadPairs func(size int) (*dataset.Pairs, error)) *pairSource {
	return &pairSource{version: rand.Text(), loadPairs: loadPairs, pairsBySize: map[int]*dataset.Pairs{}}
}

// getVersion returns "" for a nil source.
func (p *pairSource) getVersion() string {
	if p == nil {
		return ""
	}
	return p.version
}

func (p *pairSource) getPairs(size int) (pairs *dataset.Pairs, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pairs = p.pairsBySize[size]; pairs == nil {
		if pairs, err = p.loadPairs(size); err == nil {
			p.pairsBySize[size] = pairs
		}
	}
	return pairs, err
}

// sampleCount is the number of photos that the designer's page draws until the designer adds some.
const sampleCount = 6

// selectSamples copies evenly spaced photos, because neighbors in name order are often of one garment.
func selectSamples(pairs *dataset.Pairs) *dataset.Pairs {
	samples := dataset.NewPairs(sampleCount, pairs.Size)
	for i := range sampleCount {
		copy(samples.GetPhoto(i), pairs.GetPhoto(i*pairs.GetCount()/sampleCount))
	}
	return samples
}
