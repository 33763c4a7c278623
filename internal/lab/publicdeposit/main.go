// Command publicdeposit trains the weights from which the deposits of the color models start:
//
//	scripts/make-peak-photos.sh ./sketchmix clothing-dataset-small set
//	go run ./internal/lab/publicdeposit set/source/studios/pencil internal/model/gan/public_deposit.bin
package main

import (
	"context"
	"log"
	"os"
	"runtime"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: publicdeposit DATA_DIRECTORY OUTPUT_FILE")
	}
	if err := writeDeposit(training.WithThreadCount(context.Background(), runtime.GOMAXPROCS(0)), os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func writeDeposit(ctx context.Context, dataDirectory, outputPath string) error {
	config, _ := gan.GetConfig("sketch256-v3")
	config.StartsFromPublicDeposit, config.DiscriminatorBatchSize, config.DepositStepCount = false, 8, 2000
	pairs, err := pairfiles.LoadPairs(ctx, dataDirectory, pairfiles.DefaultStyle, config.ImageSize, dataset.GetModelChannelCount(config.ImageSize))
	if err != nil {
		return err
	}
	result, err := config.Pretrain(ctx, pairs, &apiv1.PretrainTask{Seed: 1}, func(*apiv1.PretrainProgress) {})
	if err != nil {
		return err
	}
	trainer, err := config.NewDepositTrainer(result.GetBase())
	if err != nil {
		return err
	}
	encoded, err := record.Encode(struct{}{}, slices.Concat(trainer.GetDeposit().Trunk, trainer.GetDeposit().Head))
	if err != nil {
		return err
	}
	return os.WriteFile(outputPath, encoded, 0o600)
}
