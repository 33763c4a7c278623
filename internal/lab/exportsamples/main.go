// Command exportsamples writes a briefly trained generator of each built-in model to a directory, with photos and their
// sketches as raw bytes. The tests of the Python client compare its drawing with them.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"log"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/ablation"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/blend"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

const pairCount, photoCount, drawingSeed = 8, 3, 7

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: exportsamples OUTPUT_DIRECTORY")
	}
	var group errgroup.Group
	for _, size := range []int{16, 32, 128, 256} {
		for _, version := range []int{2, 3} {
			name := fmt.Sprintf("sketch%d-v%d", size, version)
			config, _ := gan.GetConfig(name)
			config.ShortenTraining()
			group.Go(func() error { return writeSamples(config, filepath.Join(os.Args[1], name)) })
		}
	}
	group.Go(func() error {
		return writeFinderSample(filepath.Join(os.Args[1], "finder"), renderPairs(finder.Size).GetPhoto(0))
	})
	group.Go(func() error {
		return writeFinderSample(filepath.Join(os.Args[1], "finder-256"), renderPairs(2*finder.Size).GetPhoto(0))
	})
	group.Go(func() error { return writeFinderSample(filepath.Join(os.Args[1], "margin"), drawPhotoWithMargin(1, 0)) })
	group.Go(func() error {
		return writeFinderSample(filepath.Join(os.Args[1], "rounded"), drawPhotoWithMargin(2, 16))
	})
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
}

// renderPairs tints color photos, so that their channels differ.
func renderPairs(size int) *dataset.Pairs {
	pairs := synthetic.NewStudio(1, 0).RenderPairs(pairCount, size).ConvertChannels(dataset.GetModelChannelCount(size))
	for index := 0; pairs.IsColor && index < len(pairs.Photos); index += dataset.ColorChannelCount {
		pairs.Photos[index] = 255 - pairs.Photos[index]/2
	}
	return pairs
}

// trainGenerator trains a mix whose partner has the requester's pairs. Its members are labelled a and b/flats.
func trainGenerator(ctx context.Context, config *gan.Config, pairs *dataset.Pairs) (*gan.Generator, error) {
	studio, err := ablation.NewStudio(ctx, config, pairs, nil)
	if err != nil {
		return nil, err
	}
	mix := &ablation.Mix{Config: config, Studios: []*ablation.Studio{studio, studio}, Weights: []float64{0.3, 0.7}}
	generator, _, err := mix.Run(ctx)
	if err != nil {
		return nil, err
	}
	labels := strings.NewReplacer(ablation.GetStudioName(0), "a", ablation.GetStudioName(1), "b/flats")
	tensors, metadata := generator.GetTensors(), generator.GetMetadata()
	for index := range tensors {
		tensors[index].Name = labels.Replace(tensors[index].Name)
	}
	for key, value := range metadata {
		metadata[key] = labels.Replace(value)
	}
	return gan.LoadGeneratorFromTensors(tensors, metadata)
}

// drawPhotoWithMargin returns a photo with a white margin of another width on each side, at scale times finder.Size.
func drawPhotoWithMargin(scale, cornerRadius int) []uint8 {
	size, core := scale*finder.Size, image.Rect(22*scale, 14*scale, 108*scale, 112*scale).Inset(cornerRadius)
	inside := plane.Generate(size, size, func(x, y int) float32 { return plane.ConvertBool(image.Pt(x, y).In(core)) }).Dilate(float32(cornerRadius))
	photo := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.45, Height: 0.5}.DrawPhoto(size)
	for _, channel := range photo {
		for index := range channel.Values {
			if inside.Values[index] == 0 {
				channel.Values[index] = 1
			}
		}
	}
	return plane.EncodeBytes(photo...)
}

// writeFinderSample writes the public finder, photo and its mask.
func writeFinderSample(pathPrefix string, photo []uint8) error {
	public, err := finder.LoadPublic()
	if err != nil {
		return err
	}
	tensors, tensorsErr := safetensors.EncodeTensors(network.ListTensors(public.ListParameters()), nil)
	size := int(math.Sqrt(float64(len(photo) / dataset.ColorChannelCount)))
	mask, maskErr := binary.Append(nil, binary.LittleEndian, public.WithPictureSearch().FindMask(plane.DecodeBytes(photo, size)).Values)
	return errors.Join(tensorsErr, maskErr, os.WriteFile(pathPrefix+".safetensors", tensors, 0o600),
		os.WriteFile(pathPrefix+".photo", photo, 0o600), os.WriteFile(pathPrefix+".mask", mask, 0o600))
}

// blendLines returns two sketches of concentric black circles, one thin and one thick, and their equal blend. The thick one also has
// a dark band, and the thin one a cross-hatch. A briefly trained generator draws gray lines, for which TransportInk is a cross-fade.
func blendLines(config *gan.Config) (sketches, blended []uint8) {
	size, strokeScale := config.ImageSize, max(1, config.ImageSize/64)
	var layers []blend.Layer
	for _, lineWidth := range []int{strokeScale, 3 * strokeScale} {
		ink := plane.Generate(size, size, func(x, y int) float32 {
			distance := math.Abs(math.Mod(math.Hypot(float64(x), float64(y)), float64(7*strokeScale)) - 3.5*float64(strokeScale))
			if lineWidth == strokeScale && 4*y < size {
				return 0.9 * plane.ConvertBool(min(x%8, y%8) < 2)
			}
			bandInk := 0.9 * plane.ConvertBool(lineWidth > strokeScale && 8*y/size == 5)
			return plane.Clamp(float32(lineWidth+1)/2-float32(distance), bandInk, 1)
		})
		pixels := plane.EncodeBytes(ink)
		sketches, layers = append(sketches, pixels...), append(layers, blend.Layer{Ink: plane.DecodeBytes(pixels, size)[0], Weight: 0.5})
	}
	return sketches, plane.EncodeBytes(config.TransportInk(layers))
}

func writeSamples(config *gan.Config, pathPrefix string) error {
	pairs := renderPairs(config.ImageSize)
	generator, err := trainGenerator(context.Background(), config, pairs)
	if err != nil {
		return err
	}
	files := map[string][]byte{"photos": pairs.Photos[:photoCount*len(pairs.GetPhoto(0))]}
	if files["safetensors"], err = safetensors.EncodeTensors(generator.GetTensors(), generator.GetMetadata()); err != nil {
		return err
	}
	for name, weights := range map[string]map[string]float64{"own": {"a": 1}, "partner": {"b/flats": 1}, "blend": nil} {
		if files[name], err = generator.Draw(files["photos"], weights, drawingSeed); err != nil {
			return err
		}
	}
	files["lines"], files["lines-blend"] = blendLines(config)
	blurred := plane.DecodeBytes(files["lines-blend"], config.ImageSize)[0].Blur(float64(config.ImageSize) / 180)
	files["lines-blurred"], err = binary.Append(nil, binary.LittleEndian, blurred.Values)
	for extension, content := range files {
		err = errors.Join(err, os.WriteFile(pathPrefix+"."+extension, content, 0o600))
	}
	return err
}
