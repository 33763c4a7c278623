package standby

import (
	"context"
	"fmt"
	"net/http"
)

// rotateKeys covers every stored removal, so a crash between a removal and its rotation only delays the latter.
func (h *Home) rotateKeys(current *term) error {
	if current.RotateKeys == nil {
		return nil
	}
	for _, removedKey := range h.getFile().RemovedKeys {
		if err := current.RotateKeys(removedKey); err != nil {
			return fmt.Errorf("replace the keys that a removed home has: %w", err)
		}
	}
	return nil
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
