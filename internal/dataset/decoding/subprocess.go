package decoding

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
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
	Content []byte
	Target  Reduction
}

type decodeResponse struct {
	Error string
	Image *ReducedImage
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
	file := OpenBytes(request.Content)
	fileFormat, err := detectFormat(file)
	if err != nil {
		return decodeResponse{Error: err.Error()}
	}
	reduced, err := fileFormat.reduceFile(file, request.Target)
	if err != nil {
		return decodeResponse{Error: err.Error()}
	}
	return decodeResponse{Image: reduced}
}

// reduceInSubprocess is format.reduceFile in a child process, which ends with ctx. If the process cannot start or is killed, the
// result is a read error, because that says nothing of the file.
func reduceInSubprocess(ctx context.Context, file *io.SectionReader, target Reduction) (*ReducedImage, error) {
	response, err := idleDecoders.sendRequest(ctx, decodeRequest{ReadBytes(file, 0, int(file.Size())), target})
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, &fs.PathError{Op: "run", Path: "image decoder", Err: fmt.Errorf("the decoder process failed: %w", err)}
	}
	if response.Error != "" {
		return nil, errors.New(response.Error)
	}
	return response.Image, nil
}
