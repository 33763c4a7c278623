package importing

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

func TestFailureOfAnImporterIsAReadError(t *testing.T) {
	t.Parallel()
	for name, importer := range map[string]Importer{
		"error": func(context.Context, []byte, *io.SectionReader) ([]byte, error) {
			return nil, errors.New("worker died")
		},
		"short result": func(context.Context, []byte, *io.SectionReader) ([]byte, error) {
			return EncodeGob(imageResult{Pixels: []byte{1}, Width: 4, Height: 4}), nil
		},
		"other version": func(ctx context.Context, _ []byte, content *io.SectionReader) ([]byte, error) {
			return ImportImage(ctx, EncodeGob(Request{Version: Version + 1, Size: 4}), content)
		},
	} {
		_, err := Request{Version: Version, Size: 4}.ImportContent(WithImporter(t.Context(), importer), decoding.OpenBytes(nil))
		require.True(t, IsReadError(err), "%s: %v", name, err)
	}
}
