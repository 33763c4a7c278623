package demo

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/sim"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

// SheetName is the name of the sheet in the output directory.
const SheetName = "sheet.png"

// writeSheet shows photos that are in no training set, each studio's own sketches of them, and each mix's output.
func writeSheet(ctx context.Context, simulation *sim.Simulation, consortium *scenario.Scenario, path string) (string, error) {
	garments := simulation.GetDrawnStudio(consortium.Studios[0].ID).RenderEvaluationGarments(photoCount, sim.ImageSize)
	var photos []uint8
	for _, garment := range garments {
		photos = append(photos, garment.Photo...)
	}
	rows := []dataset.SheetRow{dataset.NewPhotoRow("new photos", photos)}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, studio := range consortium.Studios {
		var sketches []uint8
		for _, garment := range garments {
			sketches = append(sketches, simulation.GetDrawnStudio(studio.ID).Style.RenderSketch(garment, random)...)
		}
		rows = append(rows, dataset.NewSketchRow("own style of "+studio.ID, sketches))
	}
	for i, mix := range consortium.Mixes {
		sketches, err := simulation.DrawPixels(ctx, i, photos)
		if err != nil {
			return "", fmt.Errorf("draw with mix %d: %w", i, err)
		}
		rows = append(rows, dataset.NewSketchRow("mix: "+formatWeights(consortium, mix), sketches))
	}
	return outputfile.WriteContactSheet(path, rows, sim.ImageSize, photoCount)
}
