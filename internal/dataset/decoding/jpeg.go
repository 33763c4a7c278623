package decoding

import (
	"bytes"
	"image"
	"image/jpeg"
	"io"
	"slices"
	"strings"
	"sync"
)

// The markers of JPEG segments.
const (
	baselineFrameMarker, extendedFrameMarker = 0xc0, 0xc1
	progressiveFrameMarker                   = 0xc2
	huffmanTableMarker, quantizationMarker   = 0xc4, 0xdb
	startOfImageMarker, endOfImageMarker     = 0xd8, 0xd9
	firstRestartMarker, lastRestartMarker    = 0xd0, 0xd7
	startOfScanMarker, restartIntervalMarker = 0xda, 0xdd
)

func decodeJPEGConfig(file *io.SectionReader) (image.Config, error) {
	config, err := wrapStream(jpeg.DecodeConfig)(file)
	if err == nil {
		return config, nil
	}
	if frame := findFrameHeader(file); frame != nil {
		return image.Config{Width: frame.width, Height: frame.height}, nil
	}
	return config, err
}

// findFrameHeader returns nil if the file's first frame header is absent or invalid.
func findFrameHeader(file *io.SectionReader) *jpegFrame {
	for segment := range iterateJPEGSegments(file) {
		if frame := (jpegFrame{}); isFrameMarker(segment.marker) {
			if frame.readFrameHeader(segment.marker, ReadBytes(file, segment.offset, int(segment.length))) != nil {
				break
			}
			return &frame
		}
	}
	return nil
}

// estimateProgressiveJPEGBytes returns the memory that image/jpeg allocates for a progressive file, and 0 for any other.
func estimateProgressiveJPEGBytes(file *io.SectionReader) (sizeBytes int64) {
	// That package keeps a 32-bit coefficient beside each sample, and copies an RGB or CMYK image into an interleaved one.
	const bytesPerSample, interleavedBytesPerPixel = 5, 4
	frame := findFrameHeader(file)
	if frame == nil || !frame.isProgressive {
		return 0
	}
	pixelCount := int64(frame.width) * int64(frame.height)
	for _, component := range frame.components {
		sampleCount := pixelCount * int64(component.horizontalFactor*component.verticalFactor) / int64(frame.maxHorizontalFactor*frame.maxVerticalFactor)
		sizeBytes += sampleCount * bytesPerSample
	}
	if len(frame.components) == cmykComponentCount || frame.components[0].id == 'R' {
		sizeBytes += pixelCount * interleavedBytesPerPixel
	}
	return sizeBytes
}

func decodeJPEG(file *io.SectionReader) (rowSource, error) {
	content := addImpliedTables(ReadBytes(file, 0, int(file.Size())))
	if err := checkZeroRuns(content, decodeUncheckedJPEG); err != nil {
		return nil, err
	}
	if decoded := decodeSequentialJPEG(content); decoded != nil {
		return StandardImage{decoded}, nil
	}
	return decodeUncheckedJPEG(OpenBytes(content))
}

// findHuffmanSegment returns the first segment of Huffman tables with its header, or nil if none precedes the first scan.
func findHuffmanSegment(content []byte) []byte {
	for segment := range iterateJPEGSegments(OpenBytes(content)) {
		if segment.marker == huffmanTableMarker {
			return content[segment.offset-segmentHeaderBytes : min(segment.offset+segment.length, int64(len(content)))]
		}
	}
	return nil
}

// getStandardTables returns a segment with the Huffman tables of annex K of T.81, which image/jpeg writes for every color image.
var getStandardTables = sync.OnceValue(func() []byte {
	var encoded bytes.Buffer
	_ = jpeg.Encode(&encoded, image.NewRGBA(image.Rect(0, 0, 1, 1)), nil) // A buffer cannot fail.
	return findHuffmanSegment(encoded.Bytes())
})

// addImpliedTables inserts the standard Huffman tables into a file that has none, such as a frame of a USB camera.
func addImpliedTables(content []byte) []byte {
	const markerBytes = 2
	if len(content) < markerBytes || findHuffmanSegment(content) != nil {
		return content
	}
	return slices.Concat(content[:markerBytes], getStandardTables(), content[markerBytes:])
}

// decodeUncheckedJPEG also reads a file whose only scan is complete but is not followed by the end marker, as in Samsung's panoramas,
// and the files that need decodeJPEGFrame.
func decodeUncheckedJPEG(file *io.SectionReader) (rowSource, error) {
	decoded, err := wrapDecoder(jpeg.Decode)(file)
	if err == nil {
		return decoded, nil
	}
	if end := findOnlyScanEnd(file); end > 0 {
		const endMarker = "\xff\xd9"
		completed, retryErr := jpeg.Decode(io.MultiReader(io.NewSectionReader(file, 0, end), strings.NewReader(endMarker)))
		if retryErr == nil {
			return StandardImage{completed}, nil
		}
	}
	if frame, retryErr := decodeJPEGFrame(ReadBytes(file, 0, int(file.Size()))); retryErr == nil {
		return frame, nil
	}
	return nil, err
}

// findOnlyScanEnd returns the offset after the first scan if that holds the whole image, and otherwise 0. It also returns 0 if the
// scan ends in zeros: an interrupted copy leaves them, and they decode without an error.
func findOnlyScanEnd(file *io.SectionReader) int64 {
	const maxZeroCount = 16
	var frameComponentCount []byte
	for segment := range iterateJPEGSegments(file) {
		switch segment.marker {
		case baselineFrameMarker, extendedFrameMarker:
			frameComponentCount = ReadBytes(file, segment.offset+componentCountOffset, 1)
		case startOfScanMarker:
			start := segment.offset + segment.length
			if start > file.Size() || !bytes.Equal(frameComponentCount, ReadBytes(file, segment.offset, 1)) {
				return 0
			}
			scan := cutAtMarker(ReadBytes(file, start, int(file.Size()-start)))
			if bytes.HasSuffix(scan, make([]byte, maxZeroCount)) {
				return 0
			}
			return start + int64(len(scan))
		}
	}
	return 0
}

// cutAtMarker returns the entropy-coded data at the start of content.
func cutAtMarker(content []byte) []byte {
	for index := 1; index < len(content); index++ {
		if value := content[index]; content[index-1] == 0xff && value != 0 && (value < firstRestartMarker || value > lastRestartMarker) {
			return content[:index-1]
		}
	}
	return content
}
