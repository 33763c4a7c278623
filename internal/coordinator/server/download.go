package server

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

const (
	// versionChunkBytes is what each of a client's four downloads gets of a 1 Mbit/s link in a quarter of a second.
	versionChunkBytes = 8 << 10
	// modelChunkBytes is larger, because each chunk of a model takes a round trip.
	modelChunkBytes = 32 << 10
	// maxDownloadReadCount is small, because the read of a model holds up to three copies of 64 MiB.
	maxDownloadReadCount = 4
	// downloadBytesPerCostByte allows a studio 64 MB per second. A read holds the state's lock, also if the client then takes none of it.
	downloadBytesPerCostByte = 64
)

// splitMessage returns the chunks of message that follow held, or all of them if held is a part of another message.
func splitMessage(
	message interface{ MarshalVT() ([]byte, error) }, held *apiv1.ChunkPosition, chunkBytes int,
) ([]*apiv1.Chunk, error) {
	encoded, err := message.MarshalVT()
	checksum, offset := crc32.ChecksumIEEE(encoded), 0
	if held.GetChecksum() == checksum && int(held.GetOffsetBytes()) < len(encoded) {
		offset = int(held.GetOffsetBytes())
	}
	var chunks []*apiv1.Chunk
	for ; offset < len(encoded); offset += chunkBytes {
		end, position := min(offset+chunkBytes, len(encoded)), &apiv1.ChunkPosition{Checksum: checksum, OffsetBytes: uint32(offset)}
		chunks = append(chunks, &apiv1.Chunk{Position: position, Data: encoded[offset:end], IsLast: end == len(encoded)})
	}
	return chunks, err
}

// readDownload fills response with read, and accounts for it until the returned function is called. It refuses a studio
// that is at its limit before the read.
func (s *Server) readDownload(
	ctx context.Context, response proto.Message, read func(*state.Machine, kv.Reader) error,
) (func(), error) {
	owner := getCall(ctx).studio
	if refusal := owner.rates.downloads.admitCost(ctx, 0); refusal != nil {
		return nil, refusal
	}
	if err := s.downloadReadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.downloadReadSlots.Release(1)
	if owner.rates.downloads.isExceeded() { // Concurrent calls are admitted before the first is charged.
		return nil, owner.rates.downloads.newRefusal()
	}
	if refusal := s.downloadPool.reserveBytes(owner, 0); refusal != nil {
		return nil, refusal
	}
	// A reload since the linearizable wait has cancelled ctx, and invalidates the result.
	if err := cmp.Or(s.stateMachine.ViewYielding(read), ctx.Err()); err != nil {
		return nil, err
	}
	sizeBytes := proto.Size(response)
	owner.rates.downloads.chargeCost(sizeBytes / downloadBytesPerCostByte)
	if refusal := s.downloadPool.reserveBytes(owner, sizeBytes); refusal != nil {
		return nil, refusal
	}
	return func() { s.downloadPool.releaseBytes(owner, sizeBytes) }, nil
}

func (s *service) GetModel(
	ctx context.Context, request *connect.Request[apiv1.GetModelRequest],
) (*connect.Response[apiv1.GetModelResponse], error) {
	if refusal := getCall(ctx).studio.rates.reads.admitCost(ctx, callCostBytes); refusal != nil {
		return nil, s.encodeError(ctx, refusal)
	}
	response, err := new(apiv1.GetModelResponse), s.waitLinearizable(ctx)
	if err == nil {
		getCall(ctx).onFinish, err = s.readDownload(ctx, response, func(machine *state.Machine, store kv.Reader) error {
			name, loadCount := request.Msg.GetName(), s.stateMachine.GetLoadCount()
			if _, err := machine.GetLayout(name); err != nil {
				return err
			}
			readModel := func() (*apiv1.Model, error) { return state.ReadModel(store, name) }
			return store.(*yieldingStore).runUnlocked(func() (err error) {
				if held := request.Msg.GetResume(); held != nil {
					response.Chunk, err = s.modelChunks.getNextChunk(name, loadCount, held, readModel)
				} else {
					response.Model, err = readModel()
					getCall(ctx).studio.rates.reads.chargeCost(response.Model.SizeVT() / modelChunkBytes * callCostBytes)
				}
				return err
			})
		})
	}
	if err != nil {
		return nil, s.encodeError(ctx, err)
	}
	return connect.NewResponse(response), nil
}

func (s *service) GetVersions(
	ctx context.Context, request *connect.Request[apiv1.GetVersionsRequest],
	stream *connect.ServerStream[apiv1.GetVersionsResponse],
) error {
	return s.encodeError(ctx, s.sendVersions(ctx, request.Msg, stream))
}

// sendVersions holds one version at a time, and no lock while it sends.
func (s *Server) sendVersions(
	ctx context.Context, request *apiv1.GetVersionsRequest, stream *connect.ServerStream[apiv1.GetVersionsResponse],
) error {
	caller, after := getCall(ctx).studio.id, request.GetAfter()
	var mix *apiv1.Mix
	err := s.viewLinearizable(ctx, func(machine *state.Machine, store kv.Reader) (err error) {
		mix, err = machine.GetMix(store, caller, after.GetMix())
		return err
	})
	if err != nil {
		return err
	}
	send := func(message *apiv1.GetVersionsResponse) error {
		err := stream.Send(message)
		if err == nil && isWaitingForMember(mix, caller) {
			getCall(ctx).studio.hasDownloaded.Store(true)
		}
		return err
	}
	latest := mix.GetStatus().GetVersion()
	lastVersion := min(latest, cmp.Or(request.GetLastVersion(), latest))
	for sent := after.GetVersion(); sent < lastVersion; {
		response := new(apiv1.GetVersionsResponse)
		release, err := s.readDownload(ctx, response, func(machine *state.Machine, store kv.Reader) (err error) {
			response.Checkpoint, err = machine.GetMergedCheckpoint(store, caller, after.GetMix(), sent)
			if err != nil || response.Checkpoint != nil && response.Checkpoint.GetReceipt().GetVersion() <= lastVersion {
				return err
			}
			response.Checkpoint = nil
			if response.Version, err = machine.GetVersion(store, caller, after.GetMix(), sent+1); response.Version == nil && err == nil {
				response.Checkpoint, err = machine.GetCheckpoint(store, caller, after.GetMix())
			}
			return err
		})
		if err != nil {
			return err
		}
		next := max(response.GetVersion().GetReceipt().GetVersion(), response.GetCheckpoint().GetReceipt().GetVersion())
		if next <= sent {
			err = fmt.Errorf("mix %d has neither version %d nor a checkpoint that includes it", after.GetMix(), sent+1)
		} else {
			err = sendVersion(send, response, request.GetResume())
		}
		if release(); err != nil {
			return err
		}
		sent = next
	}
	return nil
}

// isWaitingForMember reports whether the mix expects a delta or the generator of the studio.
func isWaitingForMember(mix *apiv1.Mix, studioID string) bool {
	index, status := mix.GetSpec().FindMember(studioID), mix.GetStatus()
	return status.GetMembers()[index].GetRole() == apiv1.MemberRole_MEMBER_ROLE_EXPECTED ||
		index == 0 && status.GetHasFinishedRounds()
}

func sendVersion(
	send func(*apiv1.GetVersionsResponse) error, response *apiv1.GetVersionsResponse, held *apiv1.ChunkPosition,
) error {
	if held == nil {
		return send(response)
	}
	chunks, err := splitMessage(response, held, versionChunkBytes)
	for ; len(chunks) > 0 && err == nil; chunks = chunks[1:] {
		err = send(&apiv1.GetVersionsResponse{Chunk: chunks[0]})
	}
	return err
}
