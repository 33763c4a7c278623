// Package decoding reads image files of every supported format, applies their orientation and reduces them to a model's size.
// It refuses damaged files, and bounds the memory of concurrent decoders.
package decoding
