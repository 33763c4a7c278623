package network

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestLayoutFeaturesReachAPartnersGenerator(t *testing.T) {
	architecture := Architecture{ChannelCount: 4 + layout.PlaneCount, HasLayout: true, Levels: []Level{{16, 1}, {16, 1}}, GateWidth: 16}
	random, tape, deposit := rand.New(rand.NewPCG(1, 0)), new(nn.Tape), NewDeposit(architecture, 16)
	deposit.InitializeHead(random)
	photos := tape.NewInput(nn.NewShape(4, 16, 16, architecture.ChannelCount))
	for index := range photos.Values {
		photos.Values[index] = float32(random.IntN(256))/128 - 1
	}
	expected := deposit.EncodePhotos(tape, photos).Values

	generator := NewGenerator(architecture, 16)
	fitted, _, embeddings := deposit.FitHead(tape, deposit, photos, deposit.SampleLayers(tape, photos))
	require.Equal(t, fitted.EmbedPhotos(tape, photos).Values, embeddings.Values)
	generator.StartFrom(fitted.Discriminator, random)
	require.InDeltaSlice(t, expected, generator.EncodePhotos(tape, photos).Values, 0.1)
	clear(generator.body.position[0].Values)
	residuals := tape.Combine(generator.EncodePhotos(tape, photos), 1, deposit.EncodePhotos(tape, photos), -1)
	require.Greater(t, tape.AddSquaredError(residuals, nil, 0), float32(0.01))
}
