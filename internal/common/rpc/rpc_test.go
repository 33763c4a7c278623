package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestRefusalSurvivesEncoding(t *testing.T) {
	encoded := EncodeRefusal(apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN, "mix %d", 7))
	require.Equal(t, connect.CodeNotFound, encoded.Code())
	require.Equal(t, "mix 7", DecodeRefusal(fmt.Errorf("wrapped: %w", encoded)).GetMessage())
	require.Nil(t, DecodeRefusal(io.EOF))
}

func admitAnyMessage(int) error { return nil }

func TestEnvelopeReaderJoinsPrefixAndMessage(t *testing.T) {
	prefix, message := binary.BigEndian.AppendUint32([]byte{0}, 3), []byte("abc")
	body := io.MultiReader(bytes.NewReader(prefix), bytes.NewReader(message))
	buffer := make([]byte, 100)
	count, err := NewEnvelopeReader(io.NopCloser(body), 3, admitAnyMessage).Read(buffer)
	require.NoError(t, err)
	require.Equal(t, append(prefix, message...), buffer[:count])
}

// FuzzEnvelopeReader requires that the output is a prefix of the input, and is shorter only after an error.
func FuzzEnvelopeReader(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 2, 7, 7, 0, 0, 0, 0, 0})
	f.Add([]byte{0, 0, 0, 0, 9, 7})
	f.Add([]byte{0, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		var output bytes.Buffer
		_, err := output.ReadFrom(NewEnvelopeReader(io.NopCloser(bytes.NewReader(input)), 8, admitAnyMessage))
		require.True(t, bytes.HasPrefix(input, output.Bytes()))
		require.True(t, err != nil || output.Len() == len(input))
	})
}

// FuzzMessageReader requires that the messages are a prefix of the input, and that io.EOF follows only
// the last whole message.
func FuzzMessageReader(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 2, 7, 7, 0, 0, 0, 0, 0})
	f.Add([]byte{0, 0, 0, 0, 9, 7})
	f.Add([]byte{0, 0, 0, 0, 2, 7})
	f.Add([]byte{0, 0, 0})
	f.Add([]byte{1, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := NewMessageReader(bytes.NewReader(input), 8)
		var output []byte
		var err error
		for err == nil {
			err = reader.ReadMessage(func(encoded []byte) error {
				require.LessOrEqual(t, len(encoded), 8)
				output = append(binary.BigEndian.AppendUint32(append(output, 0), uint32(len(encoded))), encoded...)
				return nil
			})
		}
		require.True(t, bytes.HasPrefix(input, output))
		require.Equal(t, len(output) == len(input), errors.Is(err, io.EOF))
	})
}
