package cli

import (
	"context"
	"fmt"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/lab/freehand"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

func newFreehandCommand() *cobra.Command {
	return newGroupCommand("freehand", "Make and score test sketches of real garment photos",
		"  sketchmix freehand pairs ~/photos test-set",
		newFreehandPhotosCommand(), newFreehandPairsCommand(), newFreehandScoreCommand(), newTrainFinderCommand())
}

// createParallelContext returns the command's context, in which training uses every core.
func createParallelContext(command *cobra.Command) context.Context {
	return training.WithThreadCount(command.Context(), runtime.GOMAXPROCS(0))
}

func newFreehandPhotosCommand() *cobra.Command {
	var photoCount uint16
	command := &cobra.Command{
		Use:     "photos OUTPUT_DIR",
		Short:   "Draw procedural color photos of garments, which can stand in for real ones",
		Example: "  sketchmix freehand photos drawn-photos --count 1000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := freehand.WriteDrawnPhotos(createParallelContext(command), arguments[0], int(photoCount)); err != nil {
				return err
			}
			return printOutcome(command, outcome{"photo_count": photoCount}, fmt.Sprintf("Drew %d photos.", photoCount))
		},
	}
	command.Flags().Uint16Var(&photoCount, "count", 100, "`number` of photos")
	return addOutcomeFlag(command)
}

func newFreehandPairsCommand() *cobra.Command {
	var options freehand.PairOptions
	command := &cobra.Command{
		Use:   "pairs PHOTO_DIR OUTPUT_DIR",
		Short: "Sketch a directory of photos in procedural styles, displaced as if drawn freehand",
		Long: "Writes one studio per style to OUTPUT_DIR/studios, every 16th photo to OUTPUT_DIR/held-out, and its\n" +
			"true sketches to OUTPUT_DIR/references. It skips photos whose garment does not differ in color from the backdrop.",
		Example: "  sketchmix freehand pairs ~/photos test-set --styles marker,wash,pencil",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			photoCount, err := freehand.WritePairs(createParallelContext(command), arguments[0], arguments[1], options)
			if err != nil {
				return err
			}
			return printOutcome(command, outcome{"photo_count": photoCount}, fmt.Sprintf("Sketched %d photos.", photoCount))
		},
	}
	command.Flags().StringSliceVar(&options.Styles, "styles", []string{"fineliner", "brush", "hatch"},
		"`names` of the styles: "+strings.Join(freehand.ListStyles(), ", "))
	command.Flags().Float64Var(&options.Strength, "strength", 1, "`factor` of the displacement: 0 is aligned and 1 is a person's")
	command.Flags().Uint64Var(&options.Seed, "seed", 0, "`seed` of the displacements and textures")
	return addOutcomeFlag(command)
}

func newFreehandScoreCommand() *cobra.Command {
	return addOutcomeFlag(&cobra.Command{
		Use:   "score SKETCH_DIR REFERENCE_DIR",
		Short: "Compare sketches with references, and print the scores as JSON",
		Long: "margin is 0 for sketches that ignore their photos. style_distance and pixel_error are 0 for the references and\n" +
			"1 for blank paper. gray_share is the share of the ink that is not in a line.",
		Example: "  sketchmix freehand score output/mixes/0 test-set/references/brush",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var sketches [2]freehand.Sketches
			for index, directory := range arguments {
				if sketches[index], err = freehand.ReadSketches(directory); err != nil {
					return err
				}
			}
			scores, err := freehand.ScoreSketches(sketches[0], sketches[1])
			if err != nil {
				return err
			}
			return writeJSON(command.OutOrStdout(), scores)
		},
	})
}

func newTrainFinderCommand() *cobra.Command {
	var stepCount uint32
	command := &cobra.Command{
		Use:     "train-finder PHOTO_DIR FILE",
		Short:   "Train the public garment finder that is compiled into sketchmix",
		Example: "  sketchmix freehand train-finder ~/photos internal/model/gan/finder/public.bin",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			isFinder := func(content []byte) bool {
				_, err := finder.Decode(content)
				return err == nil
			}
			if err := outputfile.CheckContent(arguments[1], "a garment finder", isFinder); err != nil {
				return err
			}
			trained, overlap, err := freehand.TrainPublicFinder(createParallelContext(command), arguments[0], int(stepCount))
			if err != nil {
				return err
			}
			if err := atomicfile.WriteFile(arguments[1], trained.Encode()); err != nil {
				return err
			}
			return printOutcome(command, outcome{"intersection_over_union": overlap},
				fmt.Sprintf("Intersection over union on the held-out photos: %.3f", overlap))
		},
	}
	command.Flags().Uint32Var(&stepCount, "steps", 40000, "`number` of training steps")
	return addOutcomeFlag(command)
}
