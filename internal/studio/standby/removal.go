package standby

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
)

// rotateKeys covers every stored removal of this home's own, so a crash between a removal and its rotation only delays the latter.
// A second rotation for another directory's removal would fork the chain of keys that partners follow.
func (h *Home) rotateKeys(current *term) error {
	if current.RotateKeys == nil {
		return nil
	}
	file := h.getFile()
	for _, removedKey := range file.RemovedKeys {
		if slices.ContainsFunc(file.ForeignRemovedKeys, func(foreign []byte) bool { return bytes.Equal(foreign, removedKey) }) {
			continue
		}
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
