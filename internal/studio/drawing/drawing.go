package drawing

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

const (
	// MaxPhotoCount bounds the photos of one DrawRequest.
	MaxPhotoCount = 1024
	// MaxPhotoBytes bounds their total size.
	MaxPhotoBytes = 128 << 20
	// MaxSketchPixels bounds the pixels of one request's sketches. It allows MaxPhotoCount of them at the default size.
	MaxSketchPixels = MaxPhotoCount * defaultMaxSketchSize * defaultMaxSketchSize
	// maxChunkBytes bounds the decoded photos that a request holds at once, which are one task of an external trainer.
	maxChunkBytes = 16 << 20
	// maxInteractivePhotoCount is above what the page asks for at once. A larger request is a batch, which is not repeated
	// with other weights.
	maxInteractivePhotoCount = 32
	// cacheEntryBytes approximates the overhead of a cache entry.
	cacheEntryBytes = 256
)

// drawJob is one DrawRequest in progress.
type drawJob struct {
	*Generator
	request  *apiv1.DrawRequest
	source   PhotoSource
	weights  map[string]float64
	metadata map[string]string
}

// drawItem is one photo of a drawJob. It has either content or id.
type drawItem struct {
	content []byte
	id      string
	photo   *Photo
	ink     []uint8
	sketch  *apiv1.Sketch
}

func checkRequestSize(request *apiv1.DrawRequest) error {
	photoCount, size := len(request.GetPhotos())+len(request.GetPhotoIds()), int64(request.GetFormat().GetSize())
	switch formatErr := CheckFormat(request.GetFormat()); {
	case photoCount > MaxPhotoCount:
		return apiv1.NewInvalidRequest("the request has %d photos, expected at most %d", photoCount, MaxPhotoCount)
	case len(request.GetCorrection().GetMask()) > 0 && photoCount > 1:
		return apiv1.NewInvalidRequest("the request has a mask and %d photos, expected one photo", photoCount)
	case formatErr != nil:
		return formatErr
	case int64(photoCount)*size*size > MaxSketchPixels:
		return apiv1.NewInvalidRequest("the request has %d photos, expected at most %d at size %d",
			photoCount, MaxSketchPixels/(size*size), size)
	}
	return nil
}

// DrawSketches draws each photo of request. A photo that cannot be read gives a Sketch with an error.
func (g *Generator) DrawSketches(ctx context.Context, request *apiv1.DrawRequest, source PhotoSource) ([]*apiv1.Sketch, error) {
	weights, err := g.resolveWeights(request.GetWeights())
	if err := cmp.Or(err, checkRequestSize(request)); err != nil {
		return nil, err
	}
	job := drawJob{g, request, source, weights, g.buildSketchMetadata(weights, request.GetSeed())}
	var items []*drawItem
	for _, content := range request.GetPhotos() {
		items = append(items, &drawItem{content: content})
	}
	for _, id := range request.GetPhotoIds() {
		items = append(items, &drawItem{id: id})
	}
	var sketches []*apiv1.Sketch
	photoBytes := g.drawer.GetImageSize() * g.drawer.GetImageSize() * g.drawer.GetChannelCount()
	for chunk := range slices.Chunk(items, maxChunkBytes/photoBytes) {
		if err := job.drawChunk(ctx, chunk); err != nil {
			return nil, err
		}
		for _, item := range chunk {
			sketches, *item = append(sketches, item.sketch), drawItem{}
		}
	}
	return sketches, nil
}

func (j drawJob) drawChunk(ctx context.Context, items []*drawItem) error {
	err := j.runInParallel(ctx, items, func(item *drawItem) (err error) {
		if item.photo, err = j.decodePhoto(ctx, item); err != nil {
			item.sketch = &apiv1.Sketch{Error: strings.ToValidUTF8(err.Error(), "?")}
		}
		return nil
	})
	items = slices.DeleteFunc(slices.Clone(items), func(item *drawItem) bool { return item.sketch != nil })
	if err != nil || len(items) == 0 {
		return err
	}
	if builtIn, isBuiltIn := j.drawer.(*gan.Generator); isBuiltIn {
		err = j.runInParallel(ctx, items, func(item *drawItem) error { return j.drawWithBuiltIn(builtIn, item) })
	} else {
		err = j.drawAsOneTask(items)
	}
	if err != nil {
		return err
	}
	return j.runInParallel(ctx, items, j.encodeItem)
}

// isInteractive reports whether the request is likely to be repeated with other weights.
func (j drawJob) isInteractive() bool {
	return j.weights != nil && len(j.request.GetPhotos())+len(j.request.GetPhotoIds()) <= maxInteractivePhotoCount
}

func (j drawJob) decodePhoto(ctx context.Context, item *drawItem) (*Photo, error) {
	file, err := j.source.openFile(ctx, item.id, item.content, item.id != "" || j.isInteractive())
	if err != nil {
		return nil, err
	}
	return file.loadPhoto(j.request.GetCorrection(), j.drawer)
}

func (j drawJob) drawWithBuiltIn(generator *gan.Generator, item *drawItem) (err error) {
	seed, mask := j.request.GetSeed(), item.photo.mask
	if !j.isInteractive() && mask.Values == nil {
		item.ink, err = generator.Draw(item.photo.Pixels, j.weights, seed)
		return err
	}
	pure, err := j.pureSketches.LoadValue(sketchKey{item.photo.computeHash(), seed}, func() (pure *gan.Sketches, _ int, err error) {
		if mask.Values == nil {
			pure, err = generator.DrawStyles(item.photo.Pixels, seed)
		} else {
			pure, err = generator.DrawStylesInMask(item.photo.Pixels, mask, seed)
		}
		if err != nil {
			return nil, 0, err
		}
		return pure, pure.GetSizeBytes() + cacheEntryBytes, nil
	})
	if err == nil {
		item.ink, err = pure.Blend(j.weights)
	}
	return err
}

func (j drawJob) drawAsOneTask(items []*drawItem) error {
	var photos []uint8
	for _, item := range items {
		photos = append(photos, item.photo.Pixels...)
	}
	ink, err := j.drawer.Draw(photos, j.weights, j.request.GetSeed())
	for i, item := range items {
		item.ink = ink[i*len(ink)/len(items):][:len(ink)/len(items)]
	}
	return err
}

func (j drawJob) encodeItem(item *drawItem) (err error) {
	size, format := j.drawer.GetImageSize(), j.request.GetFormat()
	item.sketch = &apiv1.Sketch{IsCorrected: item.photo.isCorrected, Warning: j.describePhotoProblem(item.photo)}
	content := sketchContent{ink: item.ink, metadata: addPhotoDigest(j.metadata, item.photo.Photo)}
	if content.proportions, err = j.selectProportions(j.weights, format); err == nil {
		err = encodeSketch(item.sketch, content, selectFrame(item.photo.Photo, size, format), format)
	}
	if err == nil && j.request.GetReturnsReducedPhotos() {
		item.sketch.ReducedPhoto, err = EncodePhoto(item.photo.Pixels, size)
	}
	return err
}

// EncodePhoto returns size×size gray or color pixels as a PNG file.
func EncodePhoto(pixels []uint8, size int) ([]byte, error) {
	var encoded bytes.Buffer
	err := dataset.WritePhoto(&encoded, pixels, size)
	return encoded.Bytes(), err
}
