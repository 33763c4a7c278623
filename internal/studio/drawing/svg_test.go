package drawing

import (
	"bytes"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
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
