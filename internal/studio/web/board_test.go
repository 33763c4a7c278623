package web_test

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

const waitForUploadsExpression = `!(await import("/js/photos.js")).countUnfinishedUploads()`

func TestClearAlsoRemovesThePhotosThatAreUploading(t *testing.T) {
	t.Parallel()
	page, paris, token := openWaitingMix(t)
	startHeldUploads(t, page, 5)
	page.Click("button", "Clear")
	page.Click("dialog button", "Remove")
	browsertest.Evaluate[any](page, "releaseUploads()")
	page.WaitUntil(waitForUploadsExpression)
	page.WaitForCount("dialog", "", 0)
	require.Empty(t, paris.listFiles(token))
}

func TestTilesKeepTheOrderOfThePhotosAndFollowAnotherTab(t *testing.T) {
	t.Parallel()
	page, paris, token := openWaitingMix(t)
	var names, paths []string
	for index := range 5 {
		names = append(names, fmt.Sprintf("photo-%d.jpg", index))
		paths = append(paths, filepath.Join(t.TempDir(), names[index]))
		padding := make([]byte, (5-index)<<16) // The first is the largest.
		require.NoError(t, os.WriteFile(paths[index], append(encodePhoto(t, index), padding...), 0o644))
	}
	page.ChooseFiles("input[type=file]", paths...)
	page.WaitForText("h2", "(5)")
	page.WaitUntil(waitForUploadsExpression)
	require.Equal(t, names, browsertest.Evaluate[[]string](page,
		`[...document.querySelectorAll(".tile [data-part=name]")].map((name) => name.textContent)`))

	removal := &apiv1.RemoveFilesRequest{Ids: []string{paris.listFiles(token)[0].GetId()}}
	studiotest.CallMethod(t, agentclient.New(paris.URL, token).RemoveFiles, removal)
	page.WaitForText("h2", "(4)")
}

func TestPreviewDrawsTheStylesThatHaveArrived(t *testing.T) {
	t.Parallel()
	page, model := browsertest.OpenPage(t), gan.ListTestModels()[0]
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	paris := enrollTrainingStudio(t, cluster, "paris", 0, model).startAgent()
	enrollTrainingStudio(t, cluster, "lagos", 1, model).startAgent()
	cluster.EnrollStudio("seoul")
	studiotest.CallMethod(t, paris.CreateMix,
		&apiv1.CreateLocalMixRequest{Id: "coats", Weights: []*apiv1.StudioWeight{{Studio: "lagos"}, {Studio: "seoul"}}})
	page.Navigate(paris.getOwnerLink())
	page.Click(".mix-row", "")
	page.WaitForCount(".tile .sketch", "", 6)
	page.WaitForText(".pending-note", "seoul")

	path := filepath.Join(t.TempDir(), strings.Repeat("é", 125)+".jpg")
	require.NoError(t, os.WriteFile(path, encodePhoto(t, 0), 0o644))
	page.ChooseFiles("input[type=file]", path)
	page.Click("button", "Download all")
	encoded := page.ReadDownload("sketches.zip")
	archive, err := zip.NewReader(bytes.NewReader(encoded), int64(len(encoded)))
	require.NoError(t, err)
	require.Equal(t, strings.Repeat("é", 100)+"-sketch.png", archive.File[0].Name)

	// The board passes a photo that cannot be drawn if the photo's tile has no result yet.
	require.Equal(t, 1, browsertest.Evaluate[int](page, fmt.Sprintf(`import("/js/downloads.js").then(({ downloadArchive }) =>
		downloadArchive({ mix: "coats", weights: [{ studio: "lagos", weight: 1 }] }, { size: 64 },
			[{ name: "notes.jpg", png: btoa("text") }, { name: "coat.jpg", png: %q }], "drawable"))`,
		base64.StdEncoding.EncodeToString(encodePhoto(t, 0)))))
	encoded = page.ReadDownload("drawable.zip")
	archive, err = zip.NewReader(bytes.NewReader(encoded), int64(len(encoded)))
	require.NoError(t, err)
	require.Len(t, archive.File, 1)
	require.Equal(t, "coat-sketch.png", archive.File[0].Name)

	// A sketch that release 88e3997 has kept names its styles.
	const marker = "sketchmix_mix_id\x00coats"
	require.Equal(t, encodeWithText(t, marker), browsertest.Evaluate[string](page, fmt.Sprintf(`import("/js/api.js").then(async (api) => {
		await api.uploadFile(new Blob([Uint8Array.from(atob(%q), (byte) => byte.charCodeAt(0))]), { name: "kept.png", mix: 1 });
		const { id } = (await api.callAgent("GetWorkspace")).files.find(({ name }) => name === "kept.png");
		return btoa(String.fromCharCode(...new Uint8Array(await (await api.fetchFile(id)).arrayBuffer())));
	})`, encodeWithText(t, marker, "sketchmix_weights\x00paris/unannounced=1"))))

	page.TypeInto(".slider [name=seoul]", kb.End)
	page.WaitForText(".pending-note", "None of this blend’s styles has arrived")
	page.WaitForCount(".tile.stale", "", 1)
}

// encodeWithText returns a PNG file with text chunks, in Base64.
func encodeWithText(t *testing.T, texts ...string) string {
	const headerBytes = 33
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, image.NewGray(image.Rect(0, 0, 4, 4))))
	file := bytes.Clone(encoded.Next(headerBytes))
	for _, text := range texts {
		file = append(binary.BigEndian.AppendUint32(file, uint32(len(text))), "tEXt"+text...)
		file = binary.BigEndian.AppendUint32(file, crc32.ChecksumIEEE([]byte("tEXt"+text)))
	}
	return base64.StdEncoding.EncodeToString(append(file, encoded.Bytes()...))
}
