package cli

import (
	"errors"
	"strconv"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag for a positive number of bytes with an optional unit.
type byteSize uint64

func (b *byteSize) Set(text string) error {
	sizeBytes, err := humanize.ParseBytes(text)
	if err != nil || sizeBytes == 0 {
		return errors.New("expected a positive size, such as 500MB or 2GiB")
	}
	*b = byteSize(sizeBytes)
	return nil
}

func (b byteSize) String() string { return strconv.FormatUint(uint64(b), 10) }

func (byteSize) Type() string { return "size" }
