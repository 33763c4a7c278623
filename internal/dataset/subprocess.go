package dataset

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"image"
	"io"
	"io/fs"
	"os"
	"runtime/debug"
)

// Go cannot preempt the WebAssembly decoders, so a garbage collection would stop every goroutine until they return. They run in
// a child process of the same executable instead. It answers each decodeRequest on its standard input with a decodeResponse,
// both as gob, and exits at the end of that input.

// decoderVariable is set in the environment of that process.
const decoderVariable = "SKETCHMIX_DECODER_PROCESS"

type decodeRequest struct {
	Content                           []byte
	Size                              int
	Part                              imagePart
	IsColor, IsSketch, ComputesDigest bool
	Crop                              image.Rectangle
}

type decodeResponse struct {
	Error                           string
	Size, PlaneCount, Width, Height int
	PixelDigest                     PixelDigest
	// Cells holds the planes, the coverage and the maximum darkness of each cell.
	Cells [][colorPlaneCount + 2]float64
}

// init makes every program that links this package, also a test, its own decoder process.
func init() {
	if os.Getenv(decoderVariable) == "" {
		return
	}
	requests, responses := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	os.Stdout = os.Stderr // The modules print diagnostics.
	for {
		var request decodeRequest
		if requests.Decode(&request) != nil {
			os.Exit(0)
		}
		response := serveDecodeRequest(request)
		debug.FreeOSMemory()
		if responses.Encode(response) != nil {
			os.Exit(1)
		}
	}
}

func serveDecodeRequest(request decodeRequest) decodeResponse {
	file := openBytes(request.Content)
	fileFormat, err := detectFormat(file)
	if err != nil {
		return decodeResponse{Error: err.Error()}
	}
	reduced, err := fileFormat.reduceFile(file, reduction{
		size: request.Size, part: request.Part, isColor: request.IsColor, isSketch: request.IsSketch, computesDigest: request.ComputesDigest,
		crop: request.Crop,
	})
	if err != nil {
		return decodeResponse{Error: err.Error()}
	}
	response := decodeResponse{
		Size: reduced.size, PlaneCount: reduced.planeCount, Width: reduced.width, Height: reduced.height, PixelDigest: reduced.pixelDigest,
	}
	for _, value := range reduced.cells {
		response.Cells = append(response.Cells,
			[colorPlaneCount + 2]float64(append(value.planes[:], value.coverage, value.maxDarkness)))
	}
	return response
}

// reduceInSubprocess is format.reduceFile in a child process, which ends with ctx. If the process cannot start or is killed, the
// result is a read error, because that says nothing of the file.
func reduceInSubprocess(ctx context.Context, file *io.SectionReader, target reduction) (*reducedImage, error) {
	response, err := idleDecoders.sendRequest(ctx, decodeRequest{
		readBytes(file, 0, int(file.Size())), target.size, target.part, target.isColor, target.isSketch, target.computesDigest, target.crop,
	})
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, &fs.PathError{Op: "run", Path: "image decoder", Err: fmt.Errorf("the decoder process failed: %w", err)}
	}
	if response.Error != "" {
		return nil, errors.New(response.Error)
	}
	reduced := &reducedImage{
		size: response.Size, planeCount: response.PlaneCount, width: response.Width, height: response.Height, pixelDigest: response.PixelDigest,
	}
	for _, values := range response.Cells {
		reduced.cells = append(reduced.cells,
			cell{[colorPlaneCount]float64(values[:]), values[colorPlaneCount], values[colorPlaneCount+1]})
	}
	return reduced, nil
}
