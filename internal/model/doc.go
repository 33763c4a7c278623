// Package model defines what studios and the coordinator must compute identically: manifests, fixed-point weights, the
// delta format, averaging and the hash chain. Only NewModel, EncodeDelta and the weight getters use floating point, and
// no replica calls them. The entropy coder is part of this package, because replicas hash its output.
//
// # Format
//
// Deltas, updates and checkpoints share one format. A value is level * step, with one step per tensor. Bit fields are
// packed from the least significant bit, and padding is zero.
//
//	payload  | version: 8 | shape tag: 8 | step code: 9, per tensor | padding | block | block | ...
//
// The shape tag identifies a payload for other tensors. Step code 0 means that the tensor is zero and has no block.
// Any other tensor is cut into blocks of 8,192 levels, so that the working set stays in the CPU cache and each block
// adapts to its own statistics. A block starts on a byte boundary. With |level| - 1 = quotient << k | low bits:
//
//	block    | plane: level != 0 | k: 5 | plane: quotient > 0 | plane: quotient > 1 | ... | plane: quotient > 11 |
//	         | Elias gamma code of quotient - 11, per set bit of the 12th plane |
//	         | k raw bitmaps: the low bits, most significant first | raw bitmap: level < 0 | padding |
//
// Each plane has one bit per set bit of the plane before it, and a plane without a set bit is the last. Each raw bitmap
// has one bit per nonzero level. A block of zeros has only its first plane. A plane of n bits, of which m have the less
// frequent value, is coded with r = bit length of 6 * (2n - m) / 25m, the best Rice parameter for that density:
//
//	plane    | set bit count: bit length of n | if m = 0: nothing
//	                                          | if r = 0: n raw bits
//	                                          | else: the r low bits of each of the m gaps | each gap >> r in unary
//
// The counts replace a frequency table, so the header of a small tensor is a few bytes. The gap code has no
// minimum cost per level, so sparse tensors take far less than 1 bit per weight. Every other step is an operation on
// whole bitmaps, which vectorizes. docs/formats.md is the full specification.
package model
