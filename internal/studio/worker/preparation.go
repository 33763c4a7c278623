package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

// runPreparation sets the result in report. progress receives what the next heartbeat reports.
func (w *worker) runPreparation(
	ctx context.Context, granted *apiv1.Lease, progress *atomic.Pointer[apiv1.GeneratorResult], report *apiv1.CompleteTaskRequest,
) error {
	task := granted.GetPreparation()
	// With separate buffers, the training can release the bases before the pairs.
	previous, parent := make([]byte, task.GetPreviousBaseBytes()), make([]byte, task.GetParentBaseBytes())
	input := make([]byte, int(task.GetInputBytes())-len(previous)-len(parent))
	err := w.readInput(ctx, granted.GetId(), input, previous, parent)
	if err != nil {
		return err
	}
	if task.GetPretrain() == nil {
		report.ImportResult, err = importing.ImportImage(ctx, task.GetImportRequest(), io.NewSectionReader(bytes.NewReader(input), 0, int64(len(input))))
		return err
	}
	model := w.data.models[task.GetModel()] // The agent has checked that the worker has all its models.
	pretrain := proto.CloneOf(task.GetPretrain())
	pretrain.PreviousBase, pretrain.ParentBase = previous, parent
	channelCount := dataset.GetModelChannelCount(model.ImageSize)
	photoBytes := len(input) / (channelCount + 1) * channelCount
	pairs := &dataset.Pairs{
		Size: model.ImageSize, IsColor: channelCount == dataset.ColorChannelCount, Photos: input[:photoBytes:photoBytes], Sketches: input[photoBytes:],
	}
	report.PretrainResult, err = model.Pretrain(ctx, pairs, pretrain, func(latest *apiv1.PretrainProgress) {
		next := &apiv1.GeneratorResult{CompletedFraction: latest.GetCompletedFraction(), Checkpoint: latest.GetCheckpoint()}
		if unsent := progress.Swap(nil); len(next.GetCheckpoint()) == 0 {
			next.Checkpoint = unsent.GetCheckpoint()
		}
		progress.Store(next)
	})
	if err == nil {
		_, err = w.agent.ReserveResult(ctx, connect.NewRequest(&apiv1.LeaseSelector{LeaseId: granted.GetId()}))
	}
	return err
}

// readInput fills buffers, in order, with the input of a lease.
func (w *worker) readInput(ctx context.Context, leaseID string, buffers ...[]byte) error {
	stream, err := w.agent.ReadInput(ctx, connect.NewRequest(&apiv1.LeaseSelector{LeaseId: leaseID}))
	if err != nil {
		return err
	}
	excessBytes := 0
	for stream.Receive() {
		chunk := stream.Msg().GetChunk()
		for index, buffer := range buffers {
			count := copy(buffer, chunk)
			buffers[index], chunk = buffer[count:], chunk[count:]
		}
		excessBytes += len(chunk)
	}
	for _, buffer := range buffers {
		excessBytes -= len(buffer)
	}
	if err = errors.Join(stream.Err(), stream.Close()); err == nil && excessBytes != 0 {
		err = fmt.Errorf("the task's input differs from its stated size by %d bytes", excessBytes)
	}
	return err
}
