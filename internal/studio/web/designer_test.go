package web_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"image"
	"image/jpeg"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"golang.org/x/image/draw"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/safetensors"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/training"
	"github.com/sketchmix/sketchmix/internal/webpage/browsertest"
)

// pausingTrainer stops at its first preview until resumed is closed.
type pausingTrainer struct {
	training.StyleTrainer
	resumed chan struct{}
}

func (p pausingTrainer) TrainGenerator(ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.GeneratorResult, error) {
	return p.StyleTrainer.TrainGenerator(ctx, task, func(progress *apiv1.GeneratorResult) {
		if reportProgress(progress); len(progress.GetGenerator()) > 0 {
			select {
			case <-p.resumed:
			case <-ctx.Done():
			}
		}
	})
}

// encodePhoto returns a garment photo as a JPEG file that is larger than the model's input and not square.
func encodePhoto(t *testing.T, index int) []byte {
	const size = 64
	garment := synthetic.NewStudio(dataSeed, 0).RenderEvaluationGarments(index+1, size)[index]
	source := &image.Gray{Pix: garment.Photo, Stride: size, Rect: image.Rect(0, 0, size, size)}
	photo := image.NewGray(image.Rect(0, 0, 300, 330))
	draw.BiLinear.Scale(photo, photo.Rect, source, source.Rect, draw.Src, nil)
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, photo, nil))
	return encoded.Bytes()
}

func formatSketchCheck(index int, png []byte) string {
	return fmt.Sprintf(`document.querySelectorAll(".tile .sketch")[%d].src.endsWith(%q)`, index, base64.StdEncoding.EncodeToString(png))
}

func TestDesignerMixesAndDrawsWithoutATerminal(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	models := compute.ListBuiltInModels()
	model, resumed := models[0], make(chan struct{})
	model.NewTrainer = func(pairs *dataset.Pairs, base []byte) (training.StyleTrainer, error) {
		trainer, err := models[0].NewTrainer(pairs, base)
		return pausingTrainer{trainer, resumed}, err
	}
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	paris := enrollTrainingStudio(t, cluster, "paris", 0, model).startAgent()
	enrollTrainingStudio(t, cluster, "lagos", 1, model).startAgent()
	cluster.EnrollStudio("seoul")
	require.NoError(t, cluster.EnrollStudio("milan").NewClient(t).SetSharing(t.Context(), &apiv1.Sharing{}))

	signInWithKey(page, paris)
	requestMix(page)
	finishWithoutOfflineStudio(page)

	page.WaitForText("h2", "Learning to draw your blend")
	page.WaitForText(".progress", "left")
	page.WaitForCount(".tile .sketch", "", 6)
	page.WaitForCount(".previews img", "", 1)
	page.WaitForCount("button", "Export generator", 0)
	page.CheckLayout("preview")
	close(resumed)
	page.WaitForText(".mix-view .notice", "Complete without seoul")
	page.WaitForText(".mix-row", "Ready, in part")
	page.WaitForText(".mix-row", "paris\u00a067% · lagos\u00a033%")

	drawPhotos(t, page, paris)

	page.Click("button", "Rename")
	page.TypeInto("dialog input", strings.Repeat("é", 65)+kb.Enter)
	page.WaitForText("dialog", "too long")
	page.CheckLayout("dialog")
	page.TypeInto("dialog input", "Spring coats"+kb.Enter)
	page.WaitForText("h1", "Spring coats")
	page.Click("button", "Export generator")
	exported := page.ReadDownload("Spring coats.safetensors")
	tensors, err := safetensors.DecodeTensors(exported)
	require.NoError(t, err)
	require.NotEmpty(t, tensors)
	require.Contains(t, string(exported), "sketchmix_weights")

	page.Click("button", "Delete")
	page.Click("dialog button", "Delete")
	page.WaitForText("aside", "No mixes yet")
	page.Navigate(paris.URL + "/#/mixes/1")
	page.WaitForText("main", "does not exist")
	require.Empty(t, browsertest.Evaluate[[]string](page,
		`performance.getEntriesByType("resource").map((entry) => entry.name).filter((url) => !url.startsWith(location.origin))`))
}

func signInWithKey(page *browsertest.Page, host *testStudio) {
	page.Navigate(host.URL)
	page.TypeInto("[name=token]", "wrong"+kb.Enter)
	page.WaitForText("[role=alert]", "belongs to no account")
	page.CheckLayout("sign-in")
	page.TypeInto("[name=token]", " "+strings.ToLower(host.addDesigner(markup))+" "+kb.Enter)
	page.WaitForText(".account", markup)
	page.WaitForText("aside", "No mixes yet")
	page.WaitForCount("nav", "", 0)
	page.CheckLayout("welcome")
}

// requestMix uses the keyboard alone from the form on.
func requestMix(page *browsertest.Page) {
	page.Click("a", "New mix")
	page.WaitForText(".partner:has(:disabled)", "Does not share with you")
	page.PressKeys(kb.Tab + " " + kb.Tab + " " + kb.Tab + strings.Repeat(kb.PageUp, 2) + strings.Repeat(kb.ArrowLeft, 4))
	page.WaitForText(".slider", "50%")
	page.WaitForCount(".slider", "25%", 2)
	page.PressKeys(strings.Repeat(kb.Tab, 3) + markup)
	page.CheckLayout("new-mix")
	page.PressKeys(kb.Enter)
	page.WaitForText("h1", markup)
	page.WaitForText(".mix-row strong", markup)
	page.WaitForText(".mix-row", "paris\u00a050% · lagos\u00a025% · seoul\u00a025%")
}

func finishWithoutOfflineStudio(page *browsertest.Page) {
	page.WaitForText("h2", "Waiting for seoul")
	page.WaitForText(".members li", "seoul offline")
	page.CheckLayout("waiting")
	page.Click("button", "Finish without seoul")
	page.Click("dialog button", "Finish without them")
}

// drawPhotos requires that the page shows and downloads exactly what the agent draws from the original files.
func drawPhotos(t *testing.T, page *browsertest.Page, host *testStudio) {
	photos := [][]byte{encodePhoto(t, 0), encodePhoto(t, 1), encodePhoto(t, 2)}
	drawExpected := func(weights ...*apiv1.StudioWeight) []*apiv1.Sketch {
		return studiotest.CallMethod(t, host.Draw, &apiv1.DrawRequest{Mix: markup, Photos: photos, Weights: weights}).GetSketches()
	}
	directory := t.TempDir()
	paths := []string{filepath.Join(directory, "robe été.jpg"), filepath.Join(directory, "Robe été.jpeg"), filepath.Join(directory, "notes.jpg")}
	for i, content := range [][]byte{photos[0], photos[1], []byte("not an image")} {
		require.NoError(t, os.WriteFile(paths[i], content, 0o644))
	}
	page.ChooseFiles("input[type=file]", paths...)
	dropFiles := func(count int) {
		browsertest.Evaluate[bool](page, fmt.Sprintf(`{
			const dataTransfer = new DataTransfer();
			for (let i = 0; i < %d; i++) dataTransfer.items.add(new File([Uint8Array.from(atob(%q), (c) => c.charCodeAt(0))], %q));
			document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
		}`, count, base64.StdEncoding.EncodeToString(photos[2]), markup+".jpg"))
	}
	dropFiles(200)
	page.WaitForText("[role=alert]", "203 photos")
	dropFiles(1)
	page.WaitForText(".tile", markup)
	page.WaitForText(".tile.unreadable", "notes.jpg")
	page.WaitForCount(".tile .sketch", "", 3)
	page.CheckLayout("sketches")

	page.TypeInto(".slider [name=lagos]", kb.End)
	lagosSketches := drawExpected(&apiv1.StudioWeight{Studio: "lagos", Weight: 1})
	page.WaitUntil(formatSketchCheck(0, lagosSketches[0].GetPng()))
	page.Click(".tile .download", "")
	downloaded := page.ReadDownload("robe été-sketch.png")
	require.Equal(t, lagosSketches[0].GetPng(), downloaded)
	require.Contains(t, string(downloaded), "sketchmix_weights\x00paris=0,lagos=1")

	page.TypeInto(".slider [name=lagos]", kb.Home)
	parisSketches := drawExpected(&apiv1.StudioWeight{Studio: "paris", Weight: 1})
	page.WaitUntil(formatSketchCheck(0, parisSketches[0].GetPng()))
	page.Click("button", "Download all")
	encoded := page.ReadDownload("_img src=x onerror=_throw 1___b_&amp;'.zip")
	archive, err := zip.NewReader(bytes.NewReader(encoded), int64(len(encoded)))
	require.NoError(t, err)
	require.Len(t, archive.File, len(photos))
	for i, name := range []string{"robe été-sketch.png", "Robe été-sketch-2.png", "_img src=x onerror=_throw 1___b_&amp;'-sketch.png"} {
		content, err := fs.ReadFile(archive, name)
		require.NoError(t, err)
		require.Equal(t, parisSketches[i].GetPng(), content, name)
	}

	page.Click("button", "Reset")
	page.WaitUntil(formatSketchCheck(0, drawExpected()[0].GetPng()))
}
