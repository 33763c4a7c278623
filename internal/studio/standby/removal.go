package standby

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
)

// requestedRemoval names a removed home, and the directory that has asked the coordinator to remove it.
type requestedRemoval struct {
	KeyFingerprint []byte `json:"key_fingerprint"`
	DirectoryID    uint64 `json:"directory_id"`
}

// rotateKeys follows a stored removal that this directory has requested, so a crash between a removal and its rotation only delays the
// latter. A second rotation, by a copy that only reads the removal, would fork the chain of keys that partners follow.
func (h *Home) rotateKeys(current *term) error {
	file := h.getFile()
	removal := file.RequestedRemoval
	if current.RotateKeys == nil || removal == nil || removal.DirectoryID != h.directoryID || !file.hasRemovedKey(removal.KeyFingerprint) {
		return nil
	} else if err := current.RotateKeys(removal.KeyFingerprint); err != nil {
		return fmt.Errorf("replace the keys that a removed home has: %w", err)
	}
	return nil
}

// refuseRemovedHome also answers the commands that a removed standby forwards.
func refuseRemovedHome(writer http.ResponseWriter, request *http.Request) {
	err := errors.New("this home was removed with `sketchmix studio standby remove`, so run the command in the agent's home")
	_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnauthenticated, err)) // The caller may have left.
}

// peerWriter fails from the moment at which the other home is removed. The request's context ends only later, when the handler may have
// read the rotated keys.
type peerWriter struct {
	http.ResponseWriter
	peerCtx context.Context
}

func (w peerWriter) Write(data []byte) (int, error) {
	if err := w.peerCtx.Err(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

func (w peerWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() } // The next write fails too.

func (w peerWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
