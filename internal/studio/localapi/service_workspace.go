package localapi

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

const (
	workspaceFilesPath = "/workspace/files"
	// maxFileNameBytes holds the 255 UTF-16 characters that file systems allow.
	maxFileNameBytes = 1024
	// maxBlendBytes holds a weight for each style of the largest mix.
	maxBlendBytes = 8 << 10
)

type workspaceResponse = connect.Response[apiv1.Workspace]

func (s *Server) buildWorkspaceResponse(workspace *apiv1.Workspace, err error) (*workspaceResponse, error) {
	if err == nil {
		workspace.CorrectionsVersion = s.corrections.GetVersion()
	}
	return buildResponse(workspace, err)
}

func (s *agentService) GetWorkspace(
	ctx context.Context, _ *connect.Request[apiv1.GetWorkspaceRequest],
) (*workspaceResponse, error) {
	return s.buildWorkspaceResponse(s.workspaces.GetWorkspace(getCaller(ctx).GetID()))
}

func (s *agentService) SaveBlend(ctx context.Context, request *connect.Request[apiv1.SavedBlend]) (*workspaceResponse, error) {
	if err := validateName(request.Msg.GetName()); err != nil {
		return nil, err
	}
	if sizeBytes := proto.Size(request.Msg); sizeBytes > maxBlendBytes {
		return nil, apiv1.NewInvalidRequest("the blend has %d bytes, expected at most %d", sizeBytes, maxBlendBytes)
	}
	return s.buildWorkspaceResponse(s.workspaces.SaveBlend(getCaller(ctx).GetID(), request.Msg))
}

func (s *agentService) RemoveFiles(
	ctx context.Context, request *connect.Request[apiv1.RemoveFilesRequest],
) (*workspaceResponse, error) {
	return s.buildWorkspaceResponse(s.workspaces.RemoveFiles(getCaller(ctx).GetID(), request.Msg.GetIds()))
}

func (s *Server) uploadFile(writer http.ResponseWriter, request *http.Request) {
	ctx, name := request.Context(), request.URL.Query().Get("name")
	mix, err := strconv.ParseUint(cmp.Or(request.URL.Query().Get("mix"), "0"), 10, 64)
	file := &apiv1.WorkspaceFile{Name: name, Mix: mix, SizeBytes: uint64(request.ContentLength)}
	if err != nil || request.ContentLength < 0 || name == "" || len(name) > maxFileNameBytes || !utf8.ValidString(name) {
		err = apiv1.NewInvalidRequest("an upload needs a Content-Length, a name of 1 to %d bytes and a numeric mix", maxFileNameBytes)
	} else {
		err = s.workspaces.AddFile(ctx, getCaller(ctx).GetID(), file, request.Body)
	}
	if err = cmp.Or(err, s.confirmResponse(ctx, request.URL.Path)); err != nil {
		writeError(writer, request, err)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = io.WriteString(writer, protojson.Format(file)) // It fails only if the client has disconnected.
}

func (s *Server) downloadFile(writer http.ResponseWriter, request *http.Request) {
	accountID, id, isThumbnail := getCaller(request.Context()).GetID(), request.PathValue("id"), request.URL.Query().Has("thumbnail")
	var thumbnail, header []byte
	var replacedBytes int
	path, err := s.workspaces.FindPath(accountID, id)
	if err == nil && isThumbnail {
		thumbnail, err = s.workspaces.ReadThumbnail(request.Context(), accountID, id)
	} else if err == nil {
		// This verifies the checksum and keeps no content. A slow download must not hold the memory that drawing needs.
		err = s.workspaces.VisitFile(request.Context(), accountID, id, func(content []byte) error {
			header, replacedBytes = drawing.RemoveStyleNames(content)
			return nil
		})
	}
	if err != nil {
		writeError(writer, request, err)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Cache-Control", "no-store")
	if isThumbnail {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(thumbnail))
	} else if header != nil {
		serveWithHeader(authenticatedWriter{writer, request.Context()}, request, path, header, replacedBytes)
	} else {
		http.ServeFile(authenticatedWriter{writer, request.Context()}, request, path)
	}
}

// serveWithHeader sends the file at path with header instead of its first replacedBytes.
func serveWithHeader(writer http.ResponseWriter, request *http.Request, path string, header []byte, replacedBytes int) {
	file, err := os.Open(path)
	if err != nil {
		writeError(writer, request, err)
		return
	}
	defer file.Close()
	rest := io.NewSectionReader(file, int64(replacedBytes), math.MaxInt64)
	if _, err := io.Copy(writer, io.MultiReader(bytes.NewReader(header), rest)); err != nil {
		panic(http.ErrAbortHandler)
	}
}
