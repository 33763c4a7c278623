package demo

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/admin/dashboard"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/sim"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

// servePages prints the links of each studio's page and of the dashboard, and returns when ctx ends.
func servePages(ctx context.Context, config Config, simulation *sim.Simulation) error {
	photoDirectory := filepath.Join(config.OutputDirectory, "photos")
	if err := writePhotos(simulation, photoDirectory); err != nil {
		return err
	}
	text := "\nThe consortium keeps running. Each link signs you in as that studio's owner.\n"
	for _, studio := range simulation.Consortium.Studios {
		url, token, err := agentclient.ReadAddress(studio.Home)
		if err != nil {
			return err
		}
		text += fmt.Sprintf("  designer's page of %-7s %s\n", studio.Target, web.FormatSignInLink(url, token))
	}
	return dashboard.Serve(ctx, 0, simulation.Consortium.Admin.GetClusterStatus, func(link string) {
		fmt.Fprintf(config.Output, "%s  administrator's dashboard  %s\n%s has photos to drop in. Press Ctrl-C to stop, which deletes the demo's mixes.\n",
			text, link, photoDirectory)
	})
}

func writePhotos(simulation *sim.Simulation, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for i, garment := range simulation.GetDrawnStudio(simulation.Consortium.Studios[0].Target).RenderEvaluationGarments(photoCount, sim.ImageSize) {
		var encoded bytes.Buffer
		if err := dataset.WritePhoto(&encoded, garment.Photo, sim.ImageSize); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(directory, fmt.Sprintf("garment-%02d.png", i+1)), encoded.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}
