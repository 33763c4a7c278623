package cli

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
)

func writeImageFile(t *testing.T, name string, source image.Image, compression png.CompressionLevel) string {
	var encoded bytes.Buffer
	require.NoError(t, (&png.Encoder{CompressionLevel: compression}).Encode(&encoded, source))
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, encoded.Bytes(), 0o600))
	return path
}

func TestCorrectionStaysWithItsPhoto(t *testing.T) {
	t.Parallel()
	cluster, data := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...), t.TempDir()
	requester, member := testHome{t, cluster.EnrollStudio("studio-a").Home}, testHome{t, cluster.EnrollStudio("studio-b").Home}
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount, 16)))
	stopRequester := requester.startQuickAgent(data)
	member.startQuickAgent(data)
	requester.requireSuccess("mix", "create", "--with", "studio-b", "--id", "coats", "--wait")

	worn := phototest.DrawWornShirt(200)
	strokes := image.NewNRGBA(worn.Rect)
	draw.Draw(strokes, image.Rect(104, 135, 108, 175), image.NewUniform(color.NRGBA{R: 255, A: 255}), image.Point{}, draw.Src)
	photo, resaved := writeImageFile(t, "worn.png", worn, png.BestSpeed), writeImageFile(t, "worn.png", worn, png.NoCompression)
	mask, output := writeImageFile(t, "mask.png", strokes, png.BestSpeed), t.TempDir()
	drawSketch := func(home testHome, generator, photo string, flags ...string) []byte {
		home.requireSuccess(append([]string{"draw", generator, photo, "--output", output}, flags...)...)
		return readTestFile(t, output, "worn.png")
	}
	automatic, cropped := drawSketch(requester, "coats", photo), drawSketch(requester, "coats", photo, "--crop", "40,10,120,160")
	config, err := png.DecodeConfig(bytes.NewReader(cropped))
	require.NoError(t, err)
	require.Equal(t, []int{120, 160}, []int{config.Width, config.Height})
	corrected := drawSketch(requester, "coats", photo, "--crop", "40,10,120,160", "--mask", mask, "--token", strings.TrimSpace(
		requester.requireSuccess("studio", "account", "add", "maria")))
	require.NotEqual(t, cropped, corrected)

	requester.requireFailure("expected X,Y,WIDTH,HEIGHT", "draw", "coats", photo, "--crop", "1,2,3")
	requester.requireFailure("1 of 1 photos", "draw", "coats", photo, "--output", output, "--crop", "100,0,101,50")
	requester.requireFailure("1 of 1 photos", "draw", "coats", photo, "--output", output, "--mask", photo)
	requester.requireFailure("belongs to one photo", "draw", "coats", photo, mask, "--output", output, "--mask", mask)
	require.Contains(t, requester.requireWarnings("draw", "coats", resaved, "--output", output), "its stored correction")
	require.Equal(t, corrected, readTestFile(t, output, "worn.png"), "a refused correction changes nothing")

	exported, offline := filepath.Join(t.TempDir(), "coats.safetensors"), testHome{t, t.TempDir()}
	requester.requireSuccess("mix", "export", "coats", exported)
	require.Equal(t, corrected, drawSketch(offline, exported, photo, "--crop", "40,10,120,160", "--mask", mask))
	require.Equal(t, automatic, drawSketch(offline, exported, photo))

	backup, restored := filepath.Join(t.TempDir(), "backup"), testHome{t, t.TempDir()}
	passphrase := filepath.Join(t.TempDir(), "passphrase")
	require.NoError(t, os.WriteFile(passphrase, []byte("a long test passphrase\n"), 0o600))
	requester.requireSuccess("studio", "backup", backup, "--passphrase-file", passphrase)
	require.Equal(t, automatic, drawSketch(requester, "coats", photo, "--forget-correction"))
	require.Equal(t, automatic, drawSketch(requester, "coats", photo))
	stopRequester()
	restored.requireSuccess("studio", "restore", backup, "--passphrase-file", passphrase)
	restored.startQuickAgent(data)
	require.Equal(t, corrected, drawSketch(restored, "coats", photo))
	require.Contains(t, restored.requireSuccess("studio", "forget-corrections", "--older-than", "1d"), "removed: 0. Kept: 1")
	require.Contains(t, restored.requireSuccess("studio", "forget-corrections", "--older-than", "1ms"), "removed: 1. Kept: 0")
	require.Equal(t, automatic, drawSketch(restored, "coats", photo))
}
