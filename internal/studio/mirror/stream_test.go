package mirror

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
)

func TestMessageOfManyEmptyItemsIsRefusedBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	_, home := newTestHomes(t)
	var link bytes.Buffer
	connection := newStream(&link, &link, func() error { return nil }, &home.pin)
	connection.maxDecodedBytes = 1 << 20
	transferItems := func(items ...*mirrorpb.Item) (*mirrorpb.Response, error) {
		require.NoError(t, connection.sendMessage(&mirrorpb.Response{Header: connection.buildHeader(), Items: items}))
		received := new(mirrorpb.Response)
		return received, connection.receiveMessage(received)
	}
	_, err := transferItems(&mirrorpb.Item{Value: make([]byte, 1<<19)})
	require.NoError(t, err)
	received, err := transferItems(slices.Repeat([]*mirrorpb.Item{{}}, 10_000)...)
	require.ErrorContains(t, err, "in memory")
	require.Empty(t, received.GetItems())
}
