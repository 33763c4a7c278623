package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

// runPreparation sets the result in report. progress receives what the next heartbeat reports.
func (w *worker) runPreparation(
	ctx context.Context, granted *apiv1.Lease, progress *atomic.Pointer[apiv1.GeneratorResult], report *apiv1.CompleteTaskRequest,
) error {
	input, err := w.readInput(ctx, granted)
	if err != nil {
		return err
	}
	task := granted.GetPreparation()
	if task.GetPretrain() == nil {
		report.ImportResult, err = dataset.ImportImage(ctx, task.GetImportRequest(), io.NewSectionReader(bytes.NewReader(input), 0, int64(len(input))))
		return err
	}
	model := w.data.models[task.GetModel()] // The agent has checked that the worker has all its models.
	channelCount := dataset.GetModelChannelCount(model.ImageSize)
	photoBytes := len(input) / (channelCount + 1) * channelCount
	pairs := &dataset.Pairs{
		Size: model.ImageSize, IsColor: channelCount == dataset.ColorChannelCount, Photos: input[:photoBytes:photoBytes], Sketches: input[photoBytes:],
	}
	report.PretrainResult, err = model.Pretrain(ctx, pairs, task.GetPretrain(), func(latest *apiv1.PretrainProgress) {
		next := &apiv1.GeneratorResult{CompletedFraction: latest.GetCompletedFraction(), Checkpoint: latest.GetCheckpoint()}
		if unsent := progress.Swap(nil); len(next.GetCheckpoint()) == 0 {
			next.Checkpoint = unsent.GetCheckpoint()
		}
		progress.Store(next)
	})
	return err
}

func (w *worker) readInput(ctx context.Context, granted *apiv1.Lease) ([]byte, error) {
	stream, err := w.agent.ReadInput(ctx, connect.NewRequest(&apiv1.ReadInputRequest{LeaseId: granted.GetId()}))
	if err != nil {
		return nil, err
	}
	expectedBytes := int(granted.GetPreparation().GetInputBytes())
	input := make([]byte, 0, expectedBytes)
	for stream.Receive() {
		input = append(input, stream.Msg().GetChunk()...)
	}
	if err = errors.Join(stream.Err(), stream.Close()); err == nil && len(input) != expectedBytes {
		err = fmt.Errorf("the task's input has %d bytes, expected %d", len(input), expectedBytes)
	}
	return input, err
}
