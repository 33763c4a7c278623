package drawing

import (
	"bytes"
	"context"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/studio/correction"
)

// pictureSize is the longer side of Outline.picture. It fills the page's editor.
const pictureSize = 1024

// FindOutline returns the outline of a stored photo. With isSaved, the request's correction replaces the stored one.
func (s PhotoSource) FindOutline(ctx context.Context, request *apiv1.OutlineRequest, isSaved bool) (*apiv1.Outline, error) {
	const size, channelCount = correction.PhotoSize, dataset.ColorChannelCount
	file, err := s.openFile(ctx, request.GetPhotoId(), nil, true)
	if err != nil {
		return nil, err
	}
	whole, err := file.decodeArea(image.Rectangle{}, size, channelCount)
	if err != nil {
		return nil, err
	}
	outline := &apiv1.Outline{PhotoWidth: uint32(whole.Width), PhotoHeight: uint32(whole.Height)}
	if request.GetCorrection() == nil {
		outline.Correction, err = s.Corrections.GetCorrection(whole.Digest)
	} else {
		outline.Correction, err = correction.Normalize(request.GetCorrection(), whole.getSize())
	}
	if err != nil {
		return nil, err
	}
	photo, err := file.applyCorrection(whole, outline.GetCorrection(), size, channelCount, true)
	if err == nil {
		err = fillMask(outline, photo)
	}
	if err == nil && request.GetReturnsPicture() {
		var picture *Photo
		if picture, err = file.decodeArea(correction.GetCropArea(outline.GetCorrection()), pictureSize, channelCount); err == nil {
			outline.Picture, err = EncodePicture(picture.Photo, pictureSize)
		}
	}
	if err == nil && isSaved {
		err = s.Corrections.ReplaceCorrection(whole.Digest, request.GetBaseCorrection(), outline.GetCorrection())
	}
	return outline, err
}

func fillMask(outline *apiv1.Outline, photo *Photo) error {
	public, err := finder.LoadPublic()
	if err != nil {
		return err
	}
	public = public.WithPictureSearch()
	mask := photo.mask
	if mask.Values == nil {
		mask, outline.Warning = public.FindMask(plane.DecodeBytes(photo.Pixels, correction.PhotoSize)), public.DescribeDoubt(photo.Pixels)
	}
	square := &image.Alpha{Pix: plane.EncodeBytes(mask), Stride: mask.Width, Rect: image.Rect(0, 0, mask.Width, mask.Height)}
	var encoded bytes.Buffer
	err = png.Encode(&encoded, square.SubImage(correction.GetPictureArea(photo.getSize(), mask.Width)))
	outline.Mask = encoded.Bytes()
	return err
}

// EncodePicture returns a color photo of size pixels as a JPEG file without its padding.
func EncodePicture(photo *decoding.Photo, size int) ([]byte, error) {
	picture := image.NewRGBA(correction.GetPictureArea(image.Pt(photo.Width, photo.Height), size))
	for y := picture.Rect.Min.Y; y < picture.Rect.Max.Y; y++ {
		for x := picture.Rect.Min.X; x < picture.Rect.Max.X; x++ {
			pixel := photo.Pixels[(y*size+x)*dataset.ColorChannelCount:]
			picture.SetRGBA(x, y, color.RGBA{pixel[0], pixel[1], pixel[2], 0xff})
		}
	}
	var encoded bytes.Buffer
	err := jpeg.Encode(&encoded, picture, nil)
	return encoded.Bytes(), err
}
