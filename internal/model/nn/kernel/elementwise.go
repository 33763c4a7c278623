package kernel

import (
	"fmt"
	"math"
	"unsafe"
)

// Function is an element-wise function. The comments call its operands a to e, and its constants k0 to k3.
type Function int

// The element-wise functions.
const (
	Copy               Function = iota // a = b
	Clear                              // a = 0
	Combine                            // a = k0*b + k1*c + k2
	Scale                              // a = k0*b
	CombineFour                        // a = k0*b + k1*c + k2*d + k3*e
	Multiply                           // a = b*c
	AddProduct                         // a += b*c
	LeakyReLU                          // a = max(b, k0*b)
	LeakyReLUBackward                  // a = b where c > 0, and k0*b elsewhere
	ActivationBackward                 // b = c where d > k1*e, and k0*c elsewhere; then a += b
	Add                                // a += b
	AddScaledSum                       // a += k0*(b+c)
	Minimum                            // a = min(b, c)
	Maximum                            // a = max(b, c)
	Logistic                           // a = 1/(1+exp(-b)), within 2e-6; it takes LogisticConstants
	Nesterov                           // a = k0*a + k1*b, and then b = k0*a + k1*b
	Gate                               // a = b*s(c), where s(c) = 1/2 + c/(2*sqrt(1+c*c)); it takes GateConstants
	GateBackward                       // a = c*s(e) and b = c*d*s'(e); it takes GateConstants
	Clamp                              // a = min(max(b, k0), k1)
	ClampBackward                      // a += b, unless (d-c)*b > 0
	Adam                               // b += k0*(d-b), c += k1*(d*d+k3-c), and then a -= k2*b/sqrt(c)
	PackAdjacent                       // a = the pair of b's columns 2i and 2i+1, so b has twice as many columns
	PackOperands                       // a = the pair of b and c; it takes PackConstants
	functionCount
)

const maxOperandCount = 5

var operandCounts = [functionCount]int{
	Copy: 2, Combine: 3, Multiply: 3, AddProduct: 3, LeakyReLU: 2, LeakyReLUBackward: 3, Gate: 3, GateBackward: 5,
	Scale: 2, CombineFour: 5, Clamp: 2, ClampBackward: 4, Adam: 4, PackAdjacent: 2, PackOperands: 3,
	Clear: 1, ActivationBackward: 5, Add: 2, Nesterov: 2, AddScaledSum: 3, Minimum: 3, Maximum: 3, Logistic: 2,
}

// Constants are the scalar arguments of a Function.
type Constants [4]float32

// GateConstants are the constants of Gate and GateBackward.
var GateConstants = Constants{1, 0.5, 4}

// LogisticConstants are the constants of Logistic.
var LogisticConstants = Constants{1.0 / 16, -1, 1, 3}

// Extent is the number of elements that Apply visits along each axis.
type Extent struct{ BlockCount, RowCount, ColumnCount int }

// Operand holds element (block, row, column) at Values[block*BlockStride + row*RowStride + column]. A stride of 0 repeats
// an input, or sums into an output.
type Operand struct {
	Values                 []float32
	BlockStride, RowStride int
}

// operandCursor is an Operand as the assembly reads it.
type operandCursor struct {
	pointer                       unsafe.Pointer
	rowStrideBytes, blockGapBytes int
}

// ApplyFlat applies function to operands that are at least as long as the first.
func ApplyFlat(function Function, constants Constants, operands ...[]float32) {
	count := len(operands[0])
	if count > 0 && function.hasAssembly() { // The common case needs none of Apply's arithmetic.
		checkLength("operands", len(operands), operandCounts[function])
		var cursors [maxOperandCount]operandCursor
		for i, values := range operands {
			checkLength("an operand", len(values), count*function.getColumnStride(i))
			cursors[i].pointer = getPointer(values)
		}
		callRoutine(active.elementwise[function], unsafe.Pointer(&elementwiseArguments{
			operands: unsafe.Pointer(&cursors), constants: unsafe.Pointer(&constants),
			blockCount: 1, rowCount: 1, columnCount: count,
		}))
		return
	}
	var views [maxOperandCount]Operand
	for i, values := range operands {
		views[i].Values = values
	}
	Apply(function, Extent{1, 1, len(operands[0])}, constants, views[:len(operands)]...)
}

// Apply applies function to every element of extent.
func Apply(function Function, extent Extent, constants Constants, operands ...Operand) {
	if extent.BlockCount <= 0 || extent.RowCount <= 0 || extent.ColumnCount <= 0 {
		return
	}
	checkLength("operands", len(operands), operandCounts[function])
	var cursors [maxOperandCount]operandCursor
	for i := range operands {
		operand := &operands[i]
		if operand.BlockStride|operand.RowStride < 0 {
			panic(fmt.Sprintf("kernel: operand %d has a negative stride", i))
		}
		lastRow := (extent.BlockCount-1)*operand.BlockStride + (extent.RowCount-1)*operand.RowStride
		checkLength("an operand", len(operand.Values), lastRow+extent.ColumnCount*function.getColumnStride(i))
		cursors[i].pointer, cursors[i].rowStrideBytes = getPointer(operand.Values), operand.RowStride*floatBytes
		cursors[i].blockGapBytes = (operand.BlockStride - extent.RowCount*operand.RowStride) * floatBytes
	}
	if function.hasAssembly() {
		callRoutine(active.elementwise[function], unsafe.Pointer(&elementwiseArguments{
			operands: unsafe.Pointer(&cursors), constants: unsafe.Pointer(&constants),
			blockCount: extent.BlockCount, rowCount: extent.RowCount, columnCount: extent.ColumnCount,
		}))
		return
	}
	for index := range extent.BlockCount * extent.RowCount {
		var rows [maxOperandCount][]float32
		for i, operand := range operands {
			rows[i] = operand.Values[index/extent.RowCount*operand.BlockStride+index%extent.RowCount*operand.RowStride:]
		}
		applyToRow(function, &constants, rows[0][:extent.ColumnCount], rows[1], rows[2], rows[3], rows[4])
	}
}

func (f Function) hasAssembly() bool { return active != nil && (f < PackAdjacent || HasBFloat16()) }

func (f Function) getColumnStride(operandIndex int) int {
	if f == PackAdjacent && operandIndex == 1 {
		return 2
	}
	return 1
}

// applyToRow is the Go reference.
func applyToRow(function Function, k *Constants, a, b, c, d, e []float32) {
	for i := range a {
		switch function {
		case Copy:
			a[i] = b[i]
		case Clear:
			a[i] = 0
		case Combine:
			a[i] = k[2] + k[0]*b[i] + k[1]*c[i]
		case Scale:
			a[i] = k[0] * b[i]
		case CombineFour:
			a[i] = k[0]*b[i] + k[1]*c[i] + k[2]*d[i] + k[3]*e[i]
		case Multiply:
			a[i] = b[i] * c[i]
		case AddProduct:
			a[i] += b[i] * c[i]
		case LeakyReLU:
			a[i] = max(b[i], k[0]*b[i])
		case LeakyReLUBackward:
			a[i] = scaleUnlessPositive(b[i], k[0], c[i])
		case ActivationBackward:
			b[i] = scaleUnlessPositive(c[i], k[0], d[i]-float32(k[1]*e[i]))
			a[i] += b[i]
		case Add:
			a[i] += b[i]
		case AddScaledSum:
			a[i] += k[0] * (b[i] + c[i])
		case Minimum:
			a[i] = min(b[i], c[i])
		case Maximum:
			a[i] = max(b[i], c[i])
		case Logistic:
			a[i] = float32(1 / (1 + math.Exp(float64(-b[i]))))
		case Nesterov:
			a[i] = k[0]*a[i] + k[1]*b[i]
			b[i] = k[0]*a[i] + k[1]*b[i]
		case Gate:
			a[i] = b[i] * (0.5 + 0.5*c[i]/computeSquareRoot(1+c[i]*c[i]))
		case GateBackward:
			root := computeSquareRoot(1 + e[i]*e[i])
			a[i], b[i] = c[i]*(0.5+0.5*e[i]/root), c[i]*d[i]*0.5/(root*root*root)
		case Clamp:
			a[i] = min(max(b[i], k[0]), k[1])
		case ClampBackward:
			if (d[i]-c[i])*b[i] <= 0 {
				a[i] += b[i]
			}
		case PackAdjacent:
			a[i] = packPair(b[2*i], b[2*i+1])
		case PackOperands:
			a[i] = packPair(b[i], c[i])
		case Adam:
			b[i] += k[0] * (d[i] - b[i])
			c[i] += k[1] * (d[i]*d[i] + k[3] - c[i])
			a[i] -= k[2] * b[i] / computeSquareRoot(c[i])
		}
	}
}

func scaleUnlessPositive(value, factor, condition float32) float32 {
	if condition > 0 {
		return value
	}
	return factor * value
}

func computeSquareRoot(value float32) float32 { return float32(math.Sqrt(float64(value))) }
