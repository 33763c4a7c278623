package demo

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin/dashboard"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/freehand"
	"github.com/sketchmix/sketchmix/internal/lab/sim"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

// servePages prints the links of each studio's page and of the dashboard, and restarts killed processes until ctx ends.
func servePages(ctx context.Context, config Config, simulation *sim.Simulation, imageSize int) error {
	photoDirectory := filepath.Join(config.OutputDirectory, "photos")
	if err := writePhotos(simulation, photoDirectory, imageSize); err != nil {
		return err
	}
	var supervisors sync.WaitGroup
	defer supervisors.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var processes []string
	startSupervisor := func(member *consortium.Member, describeStart func() (string, error)) {
		member.TolerateExits()
		processes = append(processes, fmt.Sprintf("%s=%d", member.Name, member.GetProcessID()))
		supervisors.Go(func() { superviseMember(ctx, config.Output, member, describeStart) })
	}
	for _, node := range simulation.Consortium.Nodes {
		startSupervisor(&node.Member, func() (string, error) { return "", nil })
	}
	text := "\nThe consortium keeps running. Each link signs you in as that studio's owner."
	for _, studio := range simulation.Consortium.Studios {
		line, err := describePage(studio)
		if err != nil {
			return err
		}
		text += line
		startSupervisor(&studio.Member, func() (string, error) { return describePage(studio) })
	}
	return dashboard.Serve(ctx, 0, simulation.Consortium.Admin.GetClusterStatusPage, func(link string) {
		fmt.Fprintf(config.Output, "%s\n  administrator's dashboard  %s\nKill a process to watch the recovery: %s\n"+
			"Open a mix on a page, and drop any garment photo on it; %s has examples.\nPress Ctrl-C to stop, which deletes the demo's mixes.\n",
			text, link, strings.Join(processes, " "), photoDirectory)
	})
}

func describePage(studio *consortium.Studio) (string, error) {
	url, token, err := agentclient.ReadAddress(studio.Home)
	return fmt.Sprintf("\n  designer's page of %-7s %s", studio.Target, web.FormatSignInLink(url, token)), err
}

func writePhotos(simulation *sim.Simulation, directory string, imageSize int) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	const exampleCount = 3
	random := rand.New(rand.NewPCG(seed+1, 0))
	for i, garment := range simulation.GetDrawnStudio(studioIDs[0]).RenderEvaluationGarments(exampleCount, sim.ImageSize) {
		if imageSize == colorImageSize {
			garment.Photo = freehand.DrawPhoto(imageSize, random)
		}
		var encoded bytes.Buffer
		if err := dataset.WritePhoto(&encoded, garment.Photo, imageSize); err != nil {
			return err
		}
		if _, err := outputfile.WritePNG(filepath.Join(directory, fmt.Sprintf("garment-%02d.png", i+1)), encoded.Bytes()); err != nil {
			return err
		}
	}
	return nil
}
