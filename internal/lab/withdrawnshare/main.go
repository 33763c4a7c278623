// Command withdrawnshare measures how much of a member's style is in the generator of another member, which was trained against their average.
// It trains a mix of three twice, once with a third member whose sketches have a mark and once with a substitute.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/ablation"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

const (
	pairCount, photoCount = 1000, 64
	// The mark is a square at the center, whose side is the image's divided by markDivisor.
	markDivisor = 5
)

func main() {
	modelName, cohortCount := flag.String("model", "sketch16-v3", "built-in model"), flag.Int("cohorts", 10, "number of cohorts")
	flag.Parse()
	config, isFound := gan.GetConfig(*modelName)
	if !isFound {
		log.Fatalf("-model is %q, expected a built-in model", *modelName)
	}
	fmt.Println("share of the withdrawn style | darkness of the mark: withdrawn, remaining with it, remaining with the substitute")
	for cohort := range *cohortCount {
		if err := measureCohort(context.Background(), config, cohort); err != nil {
			log.Fatal(err)
		}
	}
}

// renderPairs repeats the gray photos in each channel of the model.
func renderPairs(config *gan.Config, source synthetic.Studio, count int) *dataset.Pairs {
	channelCount := dataset.GetModelChannelCount(config.ImageSize)
	gray, pairs := source.RenderPairs(count, config.ImageSize), dataset.NewPairsWithChannels(count, config.ImageSize, channelCount)
	for index := range pairs.Photos {
		pairs.Photos[index] = gray.Photos[index/channelCount]
	}
	pairs.Sketches = gray.Sketches
	return pairs
}

func visitMark(sketches []uint8, size int, visit func(pixel *uint8)) {
	side := size / markDivisor
	for index := range sketches {
		if x, y := index%size-(size-side)/2, index/size%size-(size-side)/2; x >= 0 && x < side && y >= 0 && y < side {
			visit(&sketches[index])
		}
	}
}

func measureMark(sketches []uint8, size int) float64 {
	var sum, count float64
	visitMark(sketches, size, func(pixel *uint8) { sum, count = sum+float64(*pixel)/255, count+1 })
	return sum / count
}

func measureCohort(ctx context.Context, config *gan.Config, cohort int) error {
	const withdrawnIndex, substituteIndex = 2, 3
	size := config.ImageSize
	var studios []*ablation.Studio
	for index := range substituteIndex + 1 {
		source := synthetic.NewStudio(1, 4*cohort+index)
		pairs := renderPairs(config, source, pairCount)
		for pairIndex := 0; index == withdrawnIndex && pairIndex < pairCount; pairIndex++ {
			visitMark(pairs.GetSketch(pairIndex), size, func(pixel *uint8) { *pixel = 255 })
		}
		studio, err := ablation.NewStudio(ctx, config, pairs, &apiv1.PretrainTask{Seed: source.Seed})
		if err != nil {
			return err
		}
		studios = append(studios, studio)
	}
	evaluation := renderPairs(config, synthetic.NewStudio(2, cohort), photoCount)
	// sketches is by the third member, and then has the remaining partner's style and the third's.
	var sketches [2][2][]uint8
	for variant, third := range studios[withdrawnIndex:] {
		mix := ablation.Mix{Config: config, Seed: 1, Studios: []*ablation.Studio{studios[0], studios[1], third}, Weights: []float64{0.4, 0.3, 0.3}}
		generator, _, err := mix.Run(ctx)
		for partner := 0; partner < 2 && err == nil; partner++ {
			sketches[variant][partner], err = generator.Draw(evaluation.Photos, map[string]float64{ablation.GetStudioName(1 + partner): 1}, 1)
		}
		if err != nil {
			return err
		}
	}
	// The share is the least-squares factor by which the remaining style follows the exchange of the third.
	var product, squaredNorm float64
	for index := range sketches[0][0] {
		direction := float64(sketches[0][1][index]) - float64(sketches[1][1][index])
		product, squaredNorm = product+direction*(float64(sketches[0][0][index])-float64(sketches[1][0][index])), squaredNorm+direction*direction
	}
	fmt.Printf("%+.4f | %.3f %.3f %.3f\n", product/squaredNorm, measureMark(sketches[0][1], size), measureMark(sketches[0][0], size), measureMark(sketches[1][0], size))
	return nil
}
