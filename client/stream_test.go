package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestHelloDoesNotWaitBehindALargeUpload(t *testing.T) {
	client := &Client{config: Config{Observer: NopObserver{}}, requests: newRequestQueue()}
	for _, sizeBytes := range []int{100, apiv1.MaxInlineBytes} {
		client.requests.addRequest(request{ctx: t.Context(), upload: &apiv1.Upload{Payload: make([]byte, sizeBytes)}})
	}
	sender := &sessionSender{client: client, connection: &connection{startTime: time.Now()}, hello: new(apiv1.Hello)}
	for _, expectedBytes := range []int{100, apiv1.MaxInlineBytes} {
		message, err := sender.waitForMessage(t.Context())
		require.NoError(t, err)
		uploads := message.(*apiv1.SessionRequest).GetUploads()
		require.Len(t, uploads, 1)
		require.Len(t, uploads[0].GetPayload(), expectedBytes)
	}
}
