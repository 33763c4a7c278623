// Package drawing turns photo files into sketch files with a stored generator, and exports the generator.
package drawing

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

const (
	// MaxPhotoCount bounds the photos of one DrawRequest.
	MaxPhotoCount = 1024
	// MaxPhotoBytes bounds their total size.
	MaxPhotoBytes = 128 << 20
	// drawChunkSize spreads the cost of Generator.Draw's allocation of a network over many photos.
	drawChunkSize = 256
	// maxThreadCount bounds one request's threads, each of which holds a PNG compressor of about 1 MB.
	maxThreadCount = 8
	// pngHeaderBytes is the size of the signature and the IHDR chunk, which must come first.
	pngHeaderBytes = 33
	mixIDKey       = "sketchmix_mix_id"
)

// Drawer is a generator that can draw. gan.Generator documents the methods.
type Drawer interface {
	GetImageSize() int
	Draw(photos []uint8, weights map[string]float64, seed uint64) ([]uint8, error)
}

// DrawSketches draws each photo of request. A photo that cannot be decoded gives a Sketch with an error.
func DrawSketches(ctx context.Context, generator Drawer, spec *apiv1.MixSpec, info *apiv1.GeneratorInfo, request *apiv1.DrawRequest) ([]*apiv1.Sketch, error) {
	photos := request.GetPhotos()
	if len(photos) > MaxPhotoCount {
		return nil, apiv1.NewInvalidRequest("the request has %d photos, expected at most %d", len(photos), MaxPhotoCount)
	}
	weights, err := resolveWeights(info, request.GetWeights())
	if err != nil {
		return nil, err
	}
	size := generator.GetImageSize()
	pixelCount := size * size
	sketches, luminance, ink := make([]*apiv1.Sketch, len(photos)), make([]uint8, len(photos)*pixelCount), make([]uint8, len(photos)*pixelCount)
	textChunks := encodeTextChunks(buildMetadata(spec, info, weights))
	decodePhoto := func(index int) error {
		photo, err := dataset.ReadPhoto(bytes.NewReader(photos[index]), size)
		if copy(luminance[index*pixelCount:], photo); err != nil {
			sketches[index] = &apiv1.Sketch{Error: strings.ToValidUTF8(err.Error(), "?")}
		}
		return nil
	}
	chunks := slices.Collect(slices.Chunk(luminance, drawChunkSize*pixelCount))
	drawChunk := func(index int) error {
		drawn, err := generator.Draw(chunks[index], weights, request.GetSeed())
		copy(ink[index*drawChunkSize*pixelCount:], drawn)
		return err
	}
	encodeSketch := func(index int) (err error) {
		if sketches[index] == nil {
			sketches[index], err = encodePNG(ink[index*pixelCount:][:pixelCount], size, textChunks)
		}
		if err == nil && request.GetReturnsReducedPhotos() && sketches[index].GetError() == "" {
			sketches[index].ReducedPhoto, err = EncodePhoto(luminance[index*pixelCount:][:pixelCount], size)
		}
		return err
	}
	if err := runInParallel(ctx, len(photos), decodePhoto); err != nil {
		return nil, err
	}
	if err := runInParallel(ctx, len(chunks), drawChunk); err != nil {
		return nil, err
	}
	return sketches, runInParallel(ctx, len(photos), encodeSketch)
}

// runInParallel calls run with each index below count.
func runInParallel(ctx context.Context, count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(min(maxThreadCount, runtime.GOMAXPROCS(0)))
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return run(index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// resolveWeights returns weights that sum to 1, or nil for the mix's own blend.
func resolveWeights(info *apiv1.GeneratorInfo, requested []*apiv1.StudioWeight) (map[string]float64, error) {
	if len(requested) == 0 {
		return nil, nil
	}
	members := collectWeights(info)
	weights, total := map[string]float64{}, 0.0
	for _, entry := range requested {
		studio, weight := entry.GetStudio(), entry.GetWeight()
		if _, isMember := members[studio]; !isMember {
			return nil, apiv1.NewInvalidRequest("the generator has no style of %q; it has %s", studio, strings.Join(slices.Sorted(maps.Keys(members)), ", "))
		}
		if _, isRepeated := weights[studio]; isRepeated {
			return nil, apiv1.NewInvalidRequest("the weights name %s twice", studio)
		}
		if !(weight >= 0 && weight <= apiv1.MaxRelativeWeight) {
			return nil, apiv1.NewInvalidRequest("the weight of %s is %g, expected 0 to %g", studio, weight, apiv1.MaxRelativeWeight)
		}
		weights[studio] = weight
		total += weight
	}
	if total == 0 {
		return nil, apiv1.NewInvalidRequest("all weights are 0, expected at least one positive weight")
	}
	for studio := range weights {
		weights[studio] /= total
	}
	return weights, nil
}

func collectWeights(info *apiv1.GeneratorInfo) map[string]float64 {
	weights := map[string]float64{}
	for _, style := range info.GetStyles() {
		weights[style.GetStudio()] = style.GetWeight()
	}
	return weights
}

// buildMetadata returns the provenance of a sketch or an export. Nil weights are those of the mix.
func buildMetadata(spec *apiv1.MixSpec, info *apiv1.GeneratorInfo, weights map[string]float64) map[string]string {
	if weights == nil {
		weights = collectWeights(info)
	}
	var shares []string
	for _, style := range info.GetStyles() {
		shares = append(shares, fmt.Sprintf("%s=%.6g", style.GetStudio(), weights[style.GetStudio()]))
	}
	metadata := map[string]string{
		mixIDKey:               spec.GetRequest().GetId(),
		"sketchmix_mix_number": strconv.FormatUint(spec.GetNumber(), 10),
		"sketchmix_model":      spec.GetRequest().GetModel(),
		"sketchmix_version":    strconv.Itoa(int(info.GetVersion())),
		"sketchmix_weights":    strings.Join(shares, ","),
	}
	if info.GetDurableUnixMs() == 0 {
		metadata["sketchmix_preview"] = "true"
	}
	return metadata
}

// EncodePhoto returns size×size luminance values as a PNG file.
func EncodePhoto(luminance []uint8, size int) ([]byte, error) {
	var encoded bytes.Buffer
	err := dataset.WritePhoto(&encoded, luminance, size)
	return encoded.Bytes(), err
}

func encodePNG(ink []uint8, size int, textChunks []byte) (*apiv1.Sketch, error) {
	var encoded bytes.Buffer
	if err := dataset.WriteSketch(&encoded, ink, size); err != nil {
		return nil, err
	}
	return &apiv1.Sketch{Png: slices.Concat(encoded.Bytes()[:pngHeaderBytes], textChunks, encoded.Bytes()[pngHeaderBytes:])}, nil
}

// encodeTextChunks returns one PNG tEXt chunk per entry. The coordinator restricts IDs and names to ASCII.
func encodeTextChunks(metadata map[string]string) []byte {
	var chunks []byte
	for _, key := range slices.Sorted(maps.Keys(metadata)) {
		body := []byte("tEXt" + key + "\x00" + metadata[key])
		chunks = append(binary.BigEndian.AppendUint32(chunks, uint32(len(body)-len("tEXt"))), body...)
		chunks = binary.BigEndian.AppendUint32(chunks, crc32.ChecksumIEEE(body))
	}
	return chunks
}

// SketchPrefixBytes is how much of a file IsSketch needs.
const SketchPrefixBytes = pngHeaderBytes + 8 + len(mixIDKey)

// IsSketch reports whether a file that begins with prefix was written by DrawSketches.
func IsSketch(prefix []byte) bool {
	return len(prefix) >= SketchPrefixBytes && string(prefix[pngHeaderBytes+4:SketchPrefixBytes]) == "tEXt"+mixIDKey
}
