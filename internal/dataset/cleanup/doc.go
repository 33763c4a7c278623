// Package cleanup turns a decoded scan or photograph of a sketch into ink on white paper. It removes the scanner's lid, uneven
// illumination and the paper's tone, and keeps thin strokes visible.
package cleanup
