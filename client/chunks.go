package client

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// chunkBuffer holds the first part of an encoded message across connections.
type chunkBuffer struct {
	data     []byte
	checksum uint32
}

// getPosition returns nil for a nil buffer.
func (b *chunkBuffer) getPosition() *apiv1.ChunkPosition {
	if b == nil {
		return nil
	}
	return &apiv1.ChunkPosition{Checksum: b.checksum, OffsetBytes: uint32(len(b.data))}
}

// addChunk decodes the message into result after its last chunk.
func (b *chunkBuffer) addChunk(chunk *apiv1.Chunk, result proto.Message) (isComplete bool, err error) {
	offset := min(int(chunk.GetPosition().GetOffsetBytes()), len(b.data))
	b.data, b.checksum = append(b.data[:offset], chunk.GetData()...), chunk.GetPosition().GetChecksum()
	if !chunk.GetIsLast() && len(b.data) < maxResponseBytes {
		return false, nil
	}
	encoded := b.data
	b.data = nil
	if checksum := crc32.ChecksumIEEE(encoded); checksum != b.checksum {
		return false, fmt.Errorf("a response of %d bytes has checksum %08x, expected %08x", len(encoded), checksum, b.checksum)
	}
	return true, proto.Unmarshal(encoded, result)
}

// GetModel returns a registered model. After a failed attempt it continues in chunks.
func (c *Client) GetModel(ctx context.Context, name string) (*apiv1.Model, error) {
	var chunks *chunkBuffer
	received := new(apiv1.Model)
	err := c.callWithFailover(ctx, func(ctx context.Context, conn *connection) error {
		for {
			request := &apiv1.GetModelRequest{Name: name, Resume: chunks.getPosition()}
			chunks = cmp.Or(chunks, new(chunkBuffer))
			response, err := conn.service.GetModel(ctx, connect.NewRequest(request))
			if err != nil {
				return err
			}
			if response.Msg.GetChunk() == nil {
				received = response.Msg.GetModel()
				return nil
			}
			conn.hasPartialTransfer.Store(true)
			if isComplete, err := chunks.addChunk(response.Msg.GetChunk(), received); isComplete || err != nil {
				return err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	c.config.Observer.ObserveModel(received)
	return received, nil
}
