// Command exportsamples writes a briefly trained generator of each built-in model to a directory, with photos and their
// sketches as raw bytes. The tests of the Python client compare its drawing with them.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/safetensors"
	"github.com/sketchmix/sketchmix/internal/training"
)

const pairCount, photoCount, drawingSeed = 8, 3, 7

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: exportsamples OUTPUT_DIRECTORY")
	}
	var group errgroup.Group
	for _, builtIn := range gan.ListTestModels() {
		group.Go(func() error { return writeSamples(builtIn, filepath.Join(os.Args[1], builtIn.GetName())) })
	}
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

// trainGenerator trains a mix whose partner has the requester's pairs and has missed every round.
func trainGenerator(ctx context.Context, builtIn training.Model, pairs *dataset.Pairs) (*gan.Generator, error) {
	pretrained, err := builtIn.Pretrain(ctx, pairs, &apiv1.PretrainTask{}, func(*apiv1.PretrainProgress) {})
	if err != nil {
		return nil, err
	}
	trainer, trainerErr := builtIn.NewTrainer(pretrained.GetBase())
	layout, err := model.NewLayout(builtIn.Definition)
	if err := errors.Join(trainerErr, err); err != nil {
		return nil, err
	}
	trunk := layout.NewWeights(&apiv1.MixSpec{}).GetShared()
	head, err := trainer.TrainHead(ctx, &apiv1.HeadTask{Model: builtIn.GetName(), Shared: trunk})
	if err != nil {
		return nil, err
	}
	members := []*apiv1.MemberStyle{
		{Studio: "a", Weight: 0.3}, {Studio: "b", Style: "flats", Weight: 0.7, Row: head.GetWeights()},
	}
	result, err := trainer.TrainGenerator(ctx, &apiv1.GeneratorTask{Model: builtIn.GetName(), Shared: trunk, Members: members},
		nil)
	if err != nil {
		return nil, err
	}
	return gan.LoadGenerator(result.GetGenerator())
}

func writeSamples(builtIn training.Model, pathPrefix string) error {
	pairs := renderPairs(builtIn.ImageSize)
	generator, err := trainGenerator(context.Background(), builtIn, pairs)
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
	for extension, content := range files {
		err = errors.Join(err, os.WriteFile(pathPrefix+"."+extension, content, 0o600))
	}
	return err
}
