package decoding

import (
	"bufio"
	"bytes"
	"io"
	"math/bits"

	"golang.org/x/image/ccitt"
)

// endOfLineZeroCount is the number of zero bits before the one bit of an end-of-line code. No run code has as many.
const endOfLineZeroCount = 11

// A fax's "white" runs are 0 bits, whichever color the photometric interpretation gives to 0.
var faxOptions = &ccitt.Options{Invert: true}

// faxRowReader reads one-dimensional fax codes. Package ccitt requires exactly one end-of-line code between rows, but TIFF
// files have none or pad it with zeros, so each row is decoded as an image of its own.
type faxRowReader struct {
	source *bufio.Reader
	width  int
	// hasEndOfLine is set for Group 3. Otherwise each row starts at a byte boundary.
	hasEndOfLine bool
	// currentByte holds bitCount unread bits, starting with its highest one.
	currentByte, bitCount byte
	pending               []byte
}

func (r *faxRowReader) Read(destination []byte) (int, error) {
	if len(r.pending) == 0 {
		var codes io.Reader = singleByteReader{r.source}
		if r.hasEndOfLine {
			codes = bytes.NewReader(r.readUntilEndOfLine())
		}
		alignedEndOfLine := bytes.NewReader([]byte{0x00, 0x10})
		decoder := ccitt.NewReader(io.MultiReader(alignedEndOfLine, codes), ccitt.MSB, ccitt.Group3, r.width, 1,
			&ccitt.Options{Invert: faxOptions.Invert, Align: true})
		row := make([]byte, (r.width+7)/8)
		if _, err := io.ReadFull(decoder, row); err != nil {
			return 0, err
		}
		if r.pending = row; !r.hasEndOfLine {
			// The decoder has looked for an end-of-line code in the next row's first byte. After the last row there is none.
			_ = r.source.UnreadByte()
		}
	}
	count := copy(destination, r.pending)
	r.pending = r.pending[count:]
	return count, nil
}

// readUntilEndOfLine returns the bits of the next row, followed by zeros.
func (r *faxRowReader) readUntilEndOfLine() (codes []byte) {
	for position, zeroCount := 0, 0; ; position++ {
		if r.bitCount == 0 {
			var err error
			if r.currentByte, err = r.source.ReadByte(); err != nil {
				return codes
			}
			r.bitCount = 8
		}
		bit := r.currentByte >> 7
		if r.currentByte, r.bitCount = r.currentByte<<1, r.bitCount-1; position%8 == 0 {
			codes = append(codes, 0)
		}
		switch {
		case bit == 0:
			zeroCount++
		case zeroCount < endOfLineZeroCount:
			codes[position/8], zeroCount = codes[position/8]|0x80>>(position%8), 0
		case zeroCount < position:
			return codes
		default: // The code precedes the first row.
			codes, position, zeroCount = codes[:0], -1, 0
		}
	}
}

// singleByteReader keeps its caller from reading ahead.
type singleByteReader struct{ source io.Reader }

func (r singleByteReader) Read(destination []byte) (int, error) {
	return r.source.Read(destination[:min(1, len(destination))])
}

// reversedBitsReader reverses the bits of each byte.
type reversedBitsReader struct{ source io.Reader }

func (r reversedBitsReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	for index, value := range destination[:count] {
		destination[index] = bits.Reverse8(value)
	}
	return count, err
}
