package web_test

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"fmt"
	"image"
	"image/jpeg"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"golang.org/x/image/draw"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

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
	return fmt.Sprintf(`document.querySelectorAll(".tile .sketch")[%d].src.endsWith(%q)`, index,
		base64.StdEncoding.EncodeToString(png))
}

// addPhotos adds three photos, the last by a drop, and one file that is no image.
func addPhotos(t *testing.T, page *browsertest.Page, photos [][]byte) {
	directory := t.TempDir()
	for i, name := range []string{"robe été.jpg", "Robe été.jpeg", "notes.jpg"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), [][]byte{photos[0], photos[1], []byte("text")}[i], 0o644))
		page.ChooseFiles("input[type=file]", filepath.Join(directory, name))
		page.WaitForText(".tile:has(.remove:not([hidden]))", name)
	}
	dropFiles := func(count int) {
		browsertest.Evaluate[bool](page, fmt.Sprintf(`((dataTransfer) => {
			for (let i = 0; i < %d; i++) dataTransfer.items.add(new File([Uint8Array.from(atob(%q), (c) => c.charCodeAt(0))], %q));
			return document.body.dispatchEvent(Object.assign(new Event("drop", { bubbles: true }), { dataTransfer }));
		})(new DataTransfer())`, count, base64.StdEncoding.EncodeToString(photos[2]), markup+".jpg"))
	}
	dropFiles(200)
	page.WaitForText("[role=alert]", "203 photos")
	dropFiles(1)
}

// drawPhotos requires that the page shows and downloads exactly what the agent draws from the original files. It leaves the
// sliders at pure lagos.
func drawPhotos(t *testing.T, page *browsertest.Page, host *testStudio) {
	const tileSize, downloadSize = 384, 1024
	photos := [][]byte{encodePhoto(t, 0), encodePhoto(t, 1), encodePhoto(t, 2)}
	drawExpected := func(studio string, seed uint64, format *apiv1.SketchFormat) []*apiv1.Sketch {
		return studiotest.CallMethod(t, host.Draw, &apiv1.DrawRequest{
			Mix: markup, Photos: photos, Weights: []*apiv1.StudioWeight{{Studio: studio, Weight: 1}}, Seed: seed, Format: format,
		}).GetSketches()
	}
	page.TypeInto(".slider [name=lagos]", kb.Home)
	addPhotos(t, page, photos)
	page.Click("button", "Download all")         // The last photo may still be uploading.
	encoded := page.ReadDownload("sketches.zip") // The mix's name may name a private style.
	archive, err := zip.NewReader(bytes.NewReader(encoded), int64(len(encoded)))
	require.NoError(t, err)
	require.Len(t, archive.File, len(photos))
	parisSketches := drawExpected("paris", 0, &apiv1.SketchFormat{Size: downloadSize})
	for i, name := range []string{"robe été-sketch.png", "Robe été-sketch-2.png", "_img src=x onerror=_throw 1___b_&amp;'-sketch.png"} {
		content, err := fs.ReadFile(archive, name)
		require.NoError(t, err)
		require.Equal(t, parisSketches[i].GetPng(), content, name)
		require.Equal(t, fs.FileMode(0o644), archive.File[i].Mode(), "unzip converts the names of an MS-DOS archive")
	}
	page.WaitForText(".tile.unreadable", "notes.jpg")

	page.TypeInto(".slider [name=lagos]", kb.End)
	page.Click("button", "Vary the pen")
	lagosCheck := formatSketchCheck(0, drawExpected("lagos", 1, &apiv1.SketchFormat{Size: tileSize})[0].GetPng())
	page.WaitUntil(lagosCheck)
	page.Click(".tile .keep", "")
	page.WaitForText("#toast", "Kept")
	page.Click("label", "Transparent")
	browsertest.Evaluate[string](page, `document.querySelector("[name=format]").value = "svg"`)
	page.Click(".tile .download", "")
	expected := drawExpected("lagos", 1, &apiv1.SketchFormat{Size: downloadSize, IsSvg: true, IsTransparent: true})[0].GetSvg()
	require.Equal(t, expected, page.ReadDownload("robe été-sketch.svg"))
	// The test model draws too little for the detail to show, so this watches the requests.
	browsertest.Evaluate[int](page, `((send) => (fetch = (url, init) => (bodies.push(init?.body), send(url, init)), window.bodies = [], 0))(fetch)`)
	page.TypeInto("[name=detail]", kb.Home)
	page.Click("label", "proportions")
	page.WaitUntil(fmt.Sprintf(`bodies.some((body) => String(body).includes('"size":%d,"detail":0,"isAligned":true'))`, tileSize))
	browsertest.Evaluate[string](page, `(document.querySelector("[name=format]").value = "pdf", document.querySelector("[name=page]").value = "a3")`)
	page.Click(".tile .download", "")
	expected = drawExpected("lagos", 1, &apiv1.SketchFormat{Size: downloadSize, IsPdf: true, Page: "a3", Detail: new(uint32(0))})[0].GetPdf()
	require.Equal(t, expected, page.ReadDownload("robe été-sketch.pdf"))
	page.TypeInto("[name=detail]", kb.End)
	page.Click("button", "Save blend")
	page.TypeInto("dialog input", "Bold"+kb.Enter)
	page.WaitForText(".named-blends", "Bold")
	page.CheckLayout("sketches")

	page.WaitUntil(`(await (await import("/js/api.js")).callAgent("GetWorkspace"))
		.blends.some((blend) => !blend.name && blend.seed)`)
	page.Navigate(host.URL + "/#/mixes/1")
	page.WaitUntil(lagosCheck)
	page.WaitForCount(".tile .sketch", "", 3)
	setNetworkFailure(page, true)
	page.Click("button", "Reset")
	page.WaitForText("[role=alert]", "This blend is not drawn yet")
	page.WaitForCount(".tile.stale", "", 3)
	setNetworkFailure(page, false)
	page.WaitForCount(".tile.stale", "", 0)
	page.WaitUntil(formatShareCheck("67 33"))
	page.Click("button", "Bold")
	page.WaitUntil(lagosCheck)
}
