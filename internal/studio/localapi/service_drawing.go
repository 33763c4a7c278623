package localapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"math"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	// maxCachedGeneratorCount is one per designer of a typical studio.
	maxCachedGeneratorCount = 16
	// photoCacheBytes holds 200 photos of each of 6 designers at 128 pixels.
	photoCacheBytes = 64 << 20
	// generatorSlotCount bounds the exports in progress, each of which holds a whole generator.
	// With two, one slow download blocks no other request.
	generatorSlotCount = 2
	// samplePhotoCount is the number of photos that the page draws until the designer adds some.
	samplePhotoCount = 6
	// maxExternalImageSize is the size of an external model's sample photos, which Draw reduces to what its trainer asks for.
	maxExternalImageSize = 512
	// maxUnaryExportBytes bounds a response that encoding copies several times.
	maxUnaryExportBytes = 64 << 20
	// streamChunkBytes is small beside a generator or a backup, and large beside a message's overhead.
	streamChunkBytes = 1 << 20
)

// generatorKey differs for each generator that a mix has had.
type generatorKey struct {
	mix           uint64
	durableUnixMs int64
	previewHash   [sha256.Size]byte
}

// foundGenerator is a mix's finished generator or, if preview is set, an intermediate one.
type foundGenerator struct {
	spec    *apiv1.MixSpec
	key     generatorKey
	preview *storepb.Generator
}

// findGenerator returns the newest generator among the mixes that selector names.
func (s *Server) findGenerator(ctx context.Context, selector string, allowsPreview bool) (foundGenerator, error) {
	lineage, err := s.findLineage(getCaller(ctx), selector)
	if err != nil {
		return foundGenerator{}, err
	}
	for _, record := range lineage {
		found := foundGenerator{spec: record.GetMix().GetSpec(), key: generatorKey{mix: getMixNumber(record)}}
		if info := mixes.GetCurrentGenerator(record); info != nil {
			found.key.durableUnixMs = info.GetDurableUnixMs()
			return found, nil
		}
		if found.preview = s.mixes.GetProgress(getMixNumber(record)).Preview; allowsPreview && found.preview != nil {
			found.key.previewHash = sha256.Sum256(found.preview.GetGenerator())
			return found, nil
		}
	}
	view := s.buildView(getCaller(ctx), lineage[0])
	return foundGenerator{}, newAbsentGeneratorError(view.GetMix().GetSpec(), view.GetExplanation())
}

func newAbsentGeneratorError(spec *apiv1.MixSpec, explanation string) error {
	return apiv1.NewAgentError(codeGeneratorAbsent, "this studio has no generator of mix %q. %s", spec.GetRequest().GetId(),
		explanation)
}

func (s *Server) readGenerator(found foundGenerator) (*storepb.Generator, error) {
	if found.preview != nil {
		return found.preview, nil
	}
	stored, err := s.mixes.ReadGenerator(found.key.mix)
	if stored == nil {
		return nil, cmp.Or(err, newAbsentGeneratorError(found.spec, "Its file is missing or damaged."))
	}
	stored.Info.DurableUnixMs = found.key.durableUnixMs
	return stored, nil
}

// visitLargeGenerator calls visit with a generator of any size, once there is memory for it.
func (s *Server) visitLargeGenerator(ctx context.Context, found foundGenerator, visit func(*storepb.Generator) error) error {
	if err := s.generatorSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.generatorSlots.Release(1)
	stored, err := s.readGenerator(found)
	if err != nil {
		return err
	}
	return visit(stored)
}

// visitGenerator calls visit with a generator that is ready to draw.
func (s *Server) visitGenerator(ctx context.Context, found foundGenerator, visit func(*drawing.Generator) error) error {
	if modelName := found.spec.GetRequest().GetModel(); !drawing.IsBuiltIn(modelName) {
		releaseSlot, err := s.compute.AcquireDrawingSlot(ctx, modelName)
		if err != nil {
			return err
		}
		defer releaseSlot()
		stored, err := s.readGenerator(found)
		if err != nil {
			return err
		}
		drawer, err := s.compute.OpenDrawer(ctx, modelName, stored)
		if err != nil {
			return err
		}
		return visit(drawing.NewGenerator(drawer, found.spec, stored.GetInfo()))
	}
	generator, err := s.generators.LoadValue(found.key, func() (*drawing.Generator, int, error) {
		stored, err := s.readGenerator(found)
		if err != nil {
			return nil, 0, err
		}
		drawer, err := gan.LoadGenerator(stored.GetGenerator())
		return drawing.NewGenerator(drawer, found.spec, stored.GetInfo()), 1, err
	})
	if err != nil {
		return err
	}
	return visit(generator)
}

func (s *agentService) Draw(
	ctx context.Context, request *connect.Request[apiv1.DrawRequest],
) (*connect.Response[apiv1.DrawResponse], error) {
	if request.Msg.GetCorrection() == nil {
		return s.drawSketches(ctx, request)
	}
	// A correction makes the request a write, which a client may repeat.
	if err := s.config.Standby.Confirm(ctx); err != nil {
		return nil, newNotActingError(err)
	}
	response, err := s.drawSketches(ctx, request)
	if confirmErr := s.confirmResponse(ctx, apiv1connect.AgentServiceSetCorrectionProcedure); confirmErr != nil {
		return nil, confirmErr
	}
	return response, err
}

func (s *agentService) drawSketches(ctx context.Context, request *connect.Request[apiv1.DrawRequest]) (*connect.Response[apiv1.DrawResponse], error) {
	found, err := s.findGenerator(ctx, request.Msg.GetMix(), request.Msg.GetAllowsPreview())
	if err != nil {
		return nil, err
	}
	response := &apiv1.DrawResponse{Mix: found.key.mix, IsPreview: found.preview != nil}
	return buildResponse(response, s.visitGenerator(ctx, found, func(generator *drawing.Generator) (err error) {
		generator = generator.WithoutStyles(s.listWithdrawnStyles(found.spec)...)
		response.Sketches, err = generator.DrawSketches(ctx, request.Msg, s.getPhotoSource(ctx))
		s.creditSketches(request, response, generator.ComputeShares(request.Msg.GetWeights()))
		return err
	}))
}

// exportGenerator calls send with the consecutive parts of the file. It refuses tensors of more than maxBytes, and then counts no export.
func (s *Server) exportGenerator(
	ctx context.Context, request *apiv1.ExportGeneratorRequest, maxBytes int, send func(mixNumber uint64, parts [][]byte) error,
) error {
	found, err := s.findGenerator(ctx, request.GetMix(), false)
	if err != nil {
		return err
	}
	return s.visitLargeGenerator(ctx, found, func(stored *storepb.Generator) error {
		parts, err := drawing.ExportGenerator(found.spec, stored, request)
		if err != nil {
			return err
		}
		if sizeBytes := len(parts[len(parts)-1]); sizeBytes > maxBytes {
			return apiv1.NewInvalidRequest("the generator has %d bytes, and ExportGenerator returns at most %d; call DownloadGenerator",
				sizeBytes, maxBytes)
		}
		if err := s.credits.AddExport(found.key.mix, stored.GetInfo().GetStyles()); err != nil {
			return err
		}
		return send(found.key.mix, parts)
	})
}

func (s *agentService) ExportGenerator(
	ctx context.Context, request *connect.Request[apiv1.ExportGeneratorRequest],
) (*connect.Response[apiv1.ExportGeneratorResponse], error) {
	response := &apiv1.ExportGeneratorResponse{}
	return buildResponse(response, s.exportGenerator(ctx, request.Msg, maxUnaryExportBytes, func(mixNumber uint64, parts [][]byte) error {
		response.Mix, response.Safetensors = mixNumber, slices.Concat(parts...)
		return nil
	}))
}

func (s *agentService) DownloadGenerator(
	ctx context.Context, request *connect.Request[apiv1.ExportGeneratorRequest],
	stream *connect.ServerStream[apiv1.ExportGeneratorResponse],
) error {
	return s.exportGenerator(ctx, request.Msg, math.MaxInt, func(mixNumber uint64, parts [][]byte) error {
		for _, part := range parts {
			for chunk := range slices.Chunk(part, streamChunkBytes) {
				if err := stream.Send(&apiv1.ExportGeneratorResponse{Mix: mixNumber, Safetensors: chunk}); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (s *agentService) ListSamplePhotos(
	ctx context.Context, request *connect.Request[apiv1.ListSamplePhotosRequest],
) (*connect.Response[apiv1.ListSamplePhotosResponse], error) {
	size, isBuiltIn := gan.GetImageSize(request.Msg.GetModel())
	if !isBuiltIn && request.Msg.GetModel() != "" {
		size = maxExternalImageSize
	}
	response := &apiv1.ListSamplePhotosResponse{}
	samples, err := s.compute.Styles.ReadSamplePairs(ctx, request.Msg.GetStyle(), size, samplePhotoCount)
	for i := 0; err == nil && samples != nil && i < samples.GetCount(); i++ {
		var photo []byte
		photo, err = drawing.EncodePhoto(samples.GetPhoto(i), samples.Size)
		response.Photos = append(response.Photos, photo)
	}
	return buildResponse(response, err)
}
