package sim

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/png"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"golang.org/x/image/draw"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/lab/blendscore"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

const (
	// ImageSize is the width and height of the default model's images, in pixels.
	ImageSize = 16
	// A blend passes if its error is below half of that of the requester's own style.
	maxPassingBlendError = 0.5
	// sketchesName is the directory of the sketches in the output directory.
	sketchesName = "mixes"
	// A Draw call carries at most maxBatchPhotos photos, and stops adding photos at maxBatchBytes.
	maxBatchPhotos = 1024
	maxBatchBytes  = 16 << 20
)

// photo is a file that each generator draws.
type photo struct {
	// name is relative to the photos directory.
	path, name string
}

// listPhotos decodes every photo, so that an unreadable one is refused before the simulation starts. It names the
// files of other types on warnings.
func listPhotos(directory string, warnings io.Writer) ([]photo, error) {
	paths, problems, err := pairfiles.ListImages(directory)
	if err != nil {
		return nil, fmt.Errorf("--photos: %w", err)
	}
	for _, problem := range problems {
		_, _ = fmt.Fprintf(warnings, "--photos: ignored %q: %s\n", problem.Path, problem.Reason)
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("--photos %s holds no image file", directory)
	}
	photos := make([]photo, len(paths))
	for i, path := range paths {
		photos[i].path = path
		if photos[i].name, err = filepath.Rel(directory, path); err != nil {
			return nil, err
		}
		content, err := os.ReadFile(path)
		if err == nil {
			_, err = decoding.DecodePhoto(context.Background(), content, ImageSize, 1)
		}
		if err != nil {
			return nil, fmt.Errorf("--photos: %s: %w; remove or replace the file", path, err)
		}
	}
	return photos, nil
}

// checkPhotosAreNotOutput refuses a run whose sketches would replace its own photos.
func (s *Simulation) checkPhotosAreNotOutput() error {
	sketches, err := os.Stat(filepath.Join(s.config.OutputDirectory, sketchesName))
	if err != nil {
		return nil //nolint:nilerr // A directory that does not exist holds no photo.
	}
	for _, source := range s.photos {
		path, err := filepath.Abs(source.path)
		if err == nil {
			path, err = filepath.EvalSymlinks(path)
		}
		if err != nil {
			return err
		}
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			if ancestor, err := os.Stat(path); err == nil && os.SameFile(ancestor, sketches) {
				return fmt.Errorf("--photos: %s is in %s, where sketches may replace it; choose another --output", source.path, path)
			}
		}
	}
	return nil
}

func (s *Simulation) getSketchPath(mixIndex int, source photo) string {
	return filepath.Join(s.config.OutputDirectory, sketchesName, strconv.Itoa(mixIndex), source.name)
}

// drawResults lets every finished generator draw the photos, and scores its blend if the styles are known.
func (s *Simulation) drawResults(ctx context.Context) {
	isDataDrawn := s.config.DataDirectory == "" && s.config.SyntheticDeltaBytes == 0
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range s.report.Mixes {
		report := &s.report.Mixes[i]
		if (report.State != stateComplete && report.State != "partial") || s.mixes[i].cohort[0].IsLost() {
			continue
		}
		group.Go(func() (err error) {
			if isDataDrawn && report.State == stateComplete {
				report.Score, err = s.scoreBlend(ctx, i)
			}
			if err == nil {
				err = s.drawPhotoFiles(ctx, i)
			}
			if err != nil {
				return fmt.Errorf("draw with mix %d: %w", i, err)
			}
			return nil
		})
	}
	s.report.addError(group.Wait())
	var blendErrors, retrievals []float64
	for _, mix := range s.report.Mixes {
		if mix.Score != nil {
			blendErrors, retrievals = append(blendErrors, mix.BlendError), append(retrievals, mix.Retrieval)
			if mix.BlendError < maxPassingBlendError {
				s.report.PassingBlendCount++
			}
			if mix.TolerantError < maxPassingBlendError {
				s.report.TolerantBlendCount++
			}
		}
	}
	s.report.MedianBlendError, s.report.MedianRetrieval = computePercentiles(blendErrors).P50, computePercentiles(retrievals).P50
}

// GetDrawnStudio returns the source of the drawn data of the studio with the given scenario ID.
func (s *Simulation) GetDrawnStudio(id string) synthetic.Studio {
	return synthetic.NewStudio(uint64(s.config.Scenario.Seed), s.config.Scenario.FindStudio(id))
}

func (s *Simulation) scoreBlend(ctx context.Context, mixIndex int) (*blendscore.Score, error) {
	var styles []synthetic.Style
	var weights []float64
	for _, share := range s.mixes[mixIndex].shares {
		isNamed := func(style scenario.Style) bool { return style.Name == share.Style }
		styleNumber := 1 + slices.IndexFunc(s.Consortium.FindStudio(share.Studio).Styles, isNamed)
		source := synthetic.NewStudio(uint64(s.config.Scenario.Seed), s.config.Scenario.FindStudio(share.Studio)+simdata.StyleIndexStride*styleNumber)
		styles, weights = append(styles, source.Style), append(weights, share.Weight)
	}
	evaluator, err := blendscore.NewEvaluator(styles, weights, s.imageSize)
	if err != nil {
		return nil, err
	}
	sketches, err := s.DrawPixels(ctx, mixIndex, evaluator.GetPhotos())
	if err != nil {
		return nil, err
	}
	score, err := evaluator.ScoreSketches(sketches)
	return &score, err
}

// DrawPixels draws concatenated photos of the drawn data's size with a mix's generator, and returns
// the concatenated ink values.
func (s *Simulation) DrawPixels(ctx context.Context, mixIndex int, photos []uint8) ([]uint8, error) {
	var files [][]byte
	for pixels := range slices.Chunk(photos, s.imageSize*s.imageSize) {
		var file bytes.Buffer
		if err := dataset.WritePhoto(&file, pixels, s.imageSize); err != nil {
			return nil, err
		}
		files = append(files, file.Bytes())
	}
	sketches, err := s.mixes[mixIndex].drawFiles(ctx, files)
	if err != nil {
		return nil, err
	}
	ink := make([]uint8, 0, len(photos))
	for _, sketch := range sketches {
		decoded, err := png.Decode(bytes.NewReader(sketch.GetPng()))
		if err != nil {
			return nil, fmt.Errorf("decode a sketch with error text %q: %w", sketch.GetError(), err)
		}
		// An external model may draw larger sketches. At the same size, scaling changes no pixel.
		gray := image.NewGray(image.Rect(0, 0, s.imageSize, s.imageSize))
		draw.BiLinear.Scale(gray, gray.Bounds(), decoded, decoded.Bounds(), draw.Src, nil)
		for _, luminance := range gray.Pix {
			ink = append(ink, 255-luminance)
		}
	}
	return ink, nil
}

func (s *Simulation) drawPhotoFiles(ctx context.Context, mixIndex int) error {
	for remaining := s.photos; len(remaining) > 0; {
		files, err := readPhotoBatch(remaining)
		if err != nil {
			return err
		}
		sketches, err := s.mixes[mixIndex].drawFiles(ctx, files)
		if err != nil {
			return err
		}
		for i, sketch := range sketches {
			if sketch.GetError() != "" {
				return fmt.Errorf("photo %s: %s", remaining[i].path, sketch.GetError())
			}
			path := s.getSketchPath(mixIndex, remaining[i])
			if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
				return err
			}
			if err := os.WriteFile(path, sketch.GetPng(), 0o644); err != nil {
				return err
			}
		}
		remaining = remaining[len(files):]
	}
	return nil
}

// readPhotoBatch reads the first photos, at least one and as many as one Draw call carries.
func readPhotoBatch(photos []photo) (files [][]byte, err error) {
	for sizeBytes := 0; len(files) < min(len(photos), maxBatchPhotos) && sizeBytes < maxBatchBytes; {
		file, err := os.ReadFile(photos[len(files)].path)
		if err != nil {
			return nil, err
		}
		files, sizeBytes = append(files, file), sizeBytes+len(file)
	}
	return files, nil
}

// drawFiles retries while the requester restarts, or trains the generator again after a wipe.
func (m *mixTracker) drawFiles(ctx context.Context, files [][]byte) (sketches []*apiv1.Sketch, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = clock.RetryUntilSuccess(ctx, 10*consortium.RetryInterval, func() error {
		agent, err := m.cohort[0].OpenAgent()
		if err != nil {
			return err
		}
		response, err := agent.Draw(ctx, connect.NewRequest(&apiv1.DrawRequest{Mix: m.id, Photos: files, Format: &apiv1.SketchFormat{IsAligned: true}}))
		if err == nil {
			sketches = response.Msg.GetSketches()
		}
		return err
	})
	return sketches, err
}
