package workerport

import "context"

// GetKeyFingerprint returns the key of the worker that made a request, or nil for a request that came through another listener.
func GetKeyFingerprint(ctx context.Context) []byte {
	if connection, isWorker := ctx.Value(connectionKey{}).(*connectionState); isWorker {
		return connection.keyFingerprint
	}
	return nil
}
