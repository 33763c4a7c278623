package drawing

import (
	"bytes"
	"encoding/xml"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSVGHasTheToneOfTheInk(t *testing.T) {
	const size = 8
	filledPath := regexp.MustCompile(`fill-opacity="([^"]+)" d="M`)
	for ink := range 256 {
		file := encodeSVG(bytes.Repeat([]uint8{uint8(ink)}, size*size), frame{size, size, size, size}, false, nil)
		transmittance := 1.0
		for _, match := range filledPath.FindAllSubmatch(file, -1) {
			opacity, err := strconv.ParseFloat(string(match[1]), 64)
			require.NoError(t, err)
			transmittance *= 1 - opacity
		}
		require.InDelta(t, ink, 255*(1-transmittance), 11, "ink %d", ink)
	}
}

func TestSVGOfAnyInkParses(t *testing.T) {
	t.Parallel()
	// The subset of SVG's path grammar that the encoder uses: a number has a digit after its point.
	pathPattern := regexp.MustCompile(strings.ReplaceAll(`^(M# #(L# #)*Z)+$`, "#", `-?\d+\.\d+`))
	rapid.Check(t, func(t *rapid.T) {
		const size = 4
		ink := rapid.SliceOfN(rapid.Uint8(), size*size, size*size).Draw(t, "ink")
		var document struct {
			Paths []struct {
				Data string `xml:"d,attr"`
			} `xml:"g>path"`
		}
		require.NoError(t, xml.Unmarshal(encodeSVG(ink, frame{size, size, size, size}, false, map[string]string{mixIDKey: `<"&`}), &document))
		for _, path := range document.Paths {
			require.Regexp(t, pathPattern, path.Data)
		}
	})
}
