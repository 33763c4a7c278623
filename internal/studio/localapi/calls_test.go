package localapi

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestDownloadStopsWithItsToken(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	recorder := httptest.NewRecorder()
	writer := authenticatedWriter{recorder, ctx}
	_, err := writer.Write([]byte("first"))
	require.NoError(t, err)
	cancel(apiv1.NewAgentError(codeTokenInvalid, "ended"))
	_, err = writer.Write([]byte("second"))
	require.Error(t, err)
	require.Equal(t, "first", recorder.Body.String())
}
