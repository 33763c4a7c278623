package drawing

import (
	"cmp"
	"context"
	"crypto/sha256"
	"image"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/lru"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/studio/correction"
)

// Photo is what a model draws: a whole file, or its crop with the Digest of the whole.
type Photo struct {
	*decoding.Photo
	// mask replaces the finder's result, unless it has no values.
	mask        plane.Plane
	isCorrected bool
}

func (p *Photo) getSize() image.Point { return image.Pt(p.Width, p.Height) }

func (p *Photo) computeHash() string {
	hash := sha256.New()
	hash.Write(p.Pixels)
	hash.Write(plane.EncodeBytes(p.mask))
	return string(hash.Sum(nil))
}

// PhotoKey identifies a stored or a sent photo as one model sees it.
type PhotoKey struct {
	id                     string
	contentHash, marksHash [sha256.Size]byte
	crop                   image.Rectangle
	size, channelCount     int
	takesMask              bool
}

// PhotoSource resolves DrawRequest.photo_ids. An ID must determine the file's content.
type PhotoSource struct {
	// CheckFile refuses an ID that is not of the caller's files. Cache also holds other accounts' photos, and removed ones.
	CheckFile func(id string) error
	// VisitFile calls visit with the content of a file. It may wait for memory first.
	VisitFile   func(ctx context.Context, id string, visit func(content []byte) error) error
	Cache       *lru.Cache[PhotoKey, *Photo]
	Corrections *correction.Store
}

// photoFile is a stored or a sent photo during one request.
type photoFile struct {
	PhotoSource
	ctx     context.Context
	key     PhotoKey
	content []byte
}

// openFile takes either id or content.
func (s PhotoSource) openFile(ctx context.Context, id string, content []byte, isCached bool) (photoFile, error) {
	file := photoFile{PhotoSource: s, ctx: ctx, key: PhotoKey{id: id}, content: content}
	if isCached {
		file.key.contentHash = sha256.Sum256(content)
	} else {
		file.Cache = nil
	}
	if id != "" {
		return file, s.CheckFile(id)
	}
	return file, nil
}

func (f photoFile) visitContent(visit func(content []byte) error) error {
	if f.key.id == "" {
		return visit(f.content)
	}
	return f.VisitFile(f.ctx, f.key.id, visit)
}

// decodeArea returns the whole photo for an empty crop. Only that has a Digest.
func (f photoFile) decodeArea(crop image.Rectangle, size, channelCount int) (*Photo, error) {
	key := f.key
	key.crop, key.size, key.channelCount = crop, size, channelCount
	return f.Cache.LoadValue(key, func() (*Photo, int, error) {
		photo := &Photo{}
		err := f.visitContent(func(content []byte) (err error) {
			if crop.Empty() {
				photo.Photo, err = decoding.DecodePhoto(f.ctx, content, size, channelCount)
			} else {
				photo.Photo, err = decoding.DecodeCrop(f.ctx, content, crop, size, channelCount)
			}
			return err
		})
		return photo, size*size*channelCount + cacheEntryBytes, err
	})
}

// loadPhoto returns the photo under its stored correction. If requested is not nil, it updates that once it has proved usable.
func (f photoFile) loadPhoto(requested *apiv1.CorrectionFiles, drawer Drawer) (*Photo, error) {
	whole, err := f.decodeArea(image.Rectangle{}, drawer.GetImageSize(), drawer.GetChannelCount())
	if err != nil {
		return nil, err
	}
	selected, err := f.Corrections.GetCorrection(whole.Digest)
	if err == nil && requested != nil {
		selected, err = f.mergeCorrection(selected, requested, whole.getSize())
	}
	if err != nil {
		return nil, err
	}
	_, isBuiltIn := drawer.(*gan.Generator)
	channelCount := drawer.GetChannelCount()
	photo, err := f.applyCorrection(whole, selected, drawer.GetImageSize(), channelCount, isBuiltIn && channelCount == dataset.ColorChannelCount)
	if err == nil && requested != nil {
		err = f.Corrections.SetCorrection(whole.Digest, selected)
	}
	return photo, err
}

// mergeCorrection replaces the parts of stored that requested has. A request with neither part removes both.
func (f photoFile) mergeCorrection(stored *apiv1.Correction, requested *apiv1.CorrectionFiles, photoSize image.Point) (*apiv1.Correction, error) {
	if requested.GetCrop() == nil && len(requested.GetMask()) == 0 {
		stored = nil
	}
	converted := &apiv1.Correction{Crop: cmp.Or(requested.GetCrop(), stored.GetCrop()), Marks: stored.GetMarks()}
	if len(requested.GetMask()) > 0 {
		if err := f.visitContent(func(content []byte) (err error) {
			converted.Marks, err = correction.ReadMaskFile(f.ctx, requested.GetMask(), content)
			return err
		}); err != nil {
			return nil, err
		}
	}
	return correction.Normalize(converted, photoSize)
}

// applyCorrection returns the photo for a model. Unless the model takesMask, the marks change the backdrop's pixels instead.
func (f photoFile) applyCorrection(whole *Photo, selected *apiv1.Correction, size, channelCount int, takesMask bool) (*Photo, error) {
	key, crop := f.key, correction.GetCropArea(selected)
	if correction.IsEmpty(selected) {
		return whole, nil
	}
	key.crop, key.marksHash, key.size, key.channelCount, key.takesMask = crop, sha256.Sum256(selected.GetMarks()), size, channelCount, takesMask
	return f.Cache.LoadValue(key, func() (_ *Photo, _ int, err error) {
		cropped := whole
		if !crop.Empty() {
			if cropped, err = f.decodeArea(crop, size, channelCount); err != nil {
				return nil, 0, err
			}
		}
		photo := &Photo{Photo: new(*cropped.Photo), isCorrected: true}
		photo.Digest = whole.Digest
		if len(selected.GetMarks()) > 0 {
			photo.mask, err = correction.FindMask(selected, whole.getSize(), size, func() ([]uint8, error) {
				segmented, err := f.decodeArea(crop, correction.PhotoSize, dataset.ColorChannelCount)
				if err != nil {
					return nil, err
				}
				return segmented.Pixels, nil
			})
		}
		if photo.mask.Values != nil && !takesMask {
			photo.Pixels, photo.mask = correction.ReplaceBackdrop(photo.Pixels, photo.mask), plane.Plane{}
		}
		return photo, len(photo.Pixels) + 4*len(photo.mask.Values) + cacheEntryBytes, err
	})
}

// describePhotoProblem returns Sketch.warning. The designer has decided the outline of a photo with marks.
func (g *Generator) describePhotoProblem(photo *Photo) string {
	builtIn, isBuiltIn := g.drawer.(*gan.Generator)
	if !isBuiltIn || photo.mask.Values != nil {
		return ""
	}
	problem, _ := g.photoProblems.LoadValue(photo.computeHash(), func() (string, int, error) {
		return builtIn.DescribePhotoProblem(photo.Pixels), 1, nil
	})
	return problem
}
