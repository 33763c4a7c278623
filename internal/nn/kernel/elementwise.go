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
	Copy              Function = iota // a = b
	Combine                           // a = k0*b + k1*c + k2
	Scale                             // a = k0*b
	CombineFour                       // a = k0*b + k1*c + k2*d + k3*e
	Multiply                          // a = b*c
	AddProduct                        // a += b*c
	LeakyReLU                         // a = max(b, k0*b)
	LeakyReLUBackward                 // a = b where c > 0, and k0*b elsewhere
	Gate                              // a = b*s(c), where s(c) = 1/2 + c/(2*sqrt(1+c*c)); it takes GateConstants
	GateBackward                      // a = c*s(e) and b = c*d*s'(e); it takes GateConstants
	Clamp                             // a = min(max(b, k0), k1)
	ClampBackward                     // a += b, unless (d-c)*b > 0
	Adam                              // b += k0*(d-b), c += k1*(d*d+k3-c), and then a -= k2*b/sqrt(c)
	PackAdjacent                      // a = the pair of b's columns 2i and 2i+1, so b has twice as many columns
	PackOperands                      // a = the pair of b and c; it takes PackConstants
	functionCount
)

const maxOperandCount = 5

var operandCounts = [functionCount]int{
	Copy: 2, Combine: 3, Multiply: 3, AddProduct: 3, LeakyReLU: 2, LeakyReLUBackward: 3, Gate: 3, GateBackward: 5,
	Scale: 2, CombineFour: 5, Clamp: 2, ClampBackward: 4, Adam: 4, PackAdjacent: 2, PackOperands: 3,
}

// Constants are the scalar arguments of a Function.
type Constants [4]float32

// GateConstants are the constants of Gate and GateBackward.
var GateConstants = Constants{1, 0.5, 4}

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
	if count > 0 && count%LaneCount == 0 && function.hasAssembly() { // The common case needs none of Apply's arithmetic.
		checkLength("operands", len(operands), operandCounts[function])
		var cursors [maxOperandCount]operandCursor
		for i, values := range operands {
			checkLength("an operand", len(values), count*function.getColumnStride(i))
			cursors[i].pointer = getPointer(values)
		}
		callRoutine(active.elementwise[function], unsafe.Pointer(&elementwiseArguments{
			operands: unsafe.Pointer(&cursors), constants: unsafe.Pointer(&constants),
			blockCount: 1, rowCount: 1, vectorCount: active.countVectors(count),
		}))
		return
	}
	var views [maxOperandCount]Operand
	for i, values := range operands {
		views[i].Values = values
	}
	Apply(function, Extent{1, 1, len(operands[0])}, constants, views[:len(operands)]...)
}

// Apply applies function to every element of extent. Columns beyond the last whole vector are computed one at a time.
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
	firstColumn := 0
	if function.hasAssembly() && extent.ColumnCount >= active.laneCount {
		vectorCount := active.countVectors(extent.ColumnCount)
		firstColumn = vectorCount * active.laneCount
		callRoutine(active.elementwise[function], unsafe.Pointer(&elementwiseArguments{
			operands: unsafe.Pointer(&cursors), constants: unsafe.Pointer(&constants),
			blockCount: extent.BlockCount, rowCount: extent.RowCount, vectorCount: vectorCount,
		}))
	}
	for column := firstColumn; column < extent.ColumnCount; column++ {
		for block := range extent.BlockCount {
			for i := range operands {
				cursors[i].pointer = getPointer(operands[i].Values[block*operands[i].BlockStride+column*function.getColumnStride(i):])
			}
			applyToColumn(function, extent.RowCount, &constants, &cursors)
		}
	}
}

func (f Function) hasAssembly() bool { return active != nil && (f < PackAdjacent || HasBFloat16()) }

func (f Function) getColumnStride(operandIndex int) int {
	if f == PackAdjacent && operandIndex == 1 {
		return 2
	}
	return 1
}

func (c operandCursor) getElement(row int) *float32 {
	return (*float32)(unsafe.Add(c.pointer, row*c.rowStrideBytes))
}

// applyToColumn is the Go reference. The linear functions have their own loops because tensors with few channels use them.
func applyToColumn(function Function, rowCount int, k *Constants, cursors *[maxOperandCount]operandCursor) {
	a, b, c := cursors[0], cursors[1], cursors[2]
	switch function {
	case Copy:
		for row := range rowCount {
			*a.getElement(row) = *b.getElement(row)
		}
	case Combine:
		for row := range rowCount {
			*a.getElement(row) = k[2] + k[0]**b.getElement(row) + k[1]**c.getElement(row)
		}
	case Scale:
		for row := range rowCount {
			*a.getElement(row) = k[0] * *b.getElement(row)
		}
	case CombineFour:
		for row := range rowCount {
			sum := k[0]**b.getElement(row) + k[1]**c.getElement(row)
			*a.getElement(row) = sum + k[2]**cursors[3].getElement(row) + k[3]**cursors[4].getElement(row)
		}
	default:
		for row := range rowCount {
			var elements [maxOperandCount]*float32
			for i := range operandCounts[function] {
				elements[i] = cursors[i].getElement(row)
			}
			applyToElement(function, k, elements[0], elements[1], elements[2], elements[3], elements[4])
		}
	}
}

func applyToElement(function Function, k *Constants, a, b, c, d, e *float32) {
	switch function {
	case Multiply:
		*a = *b * *c
	case AddProduct:
		*a += *b * *c
	case LeakyReLU:
		*a = max(*b, k[0]**b)
	case LeakyReLUBackward:
		if *c > 0 {
			*a = *b
		} else {
			*a = k[0] * *b
		}
	case Gate:
		*a = *b * (0.5 + 0.5**c/computeSquareRoot(1+*c**c))
	case GateBackward:
		root := computeSquareRoot(1 + *e**e)
		*a = *c * (0.5 + 0.5**e/root)
		*b = *c * *d * 0.5 / (root * root * root)
	case Clamp:
		*a = min(max(*b, k[0]), k[1])
	case ClampBackward:
		if (*d-*c)**b <= 0 {
			*a += *b
		}
	case PackAdjacent:
		*a = packPair(*b, unsafe.Slice(b, 2)[1])
	case PackOperands:
		*a = packPair(*b, *c)
	case Adam:
		*b += k[0] * (*d - *b)
		*c += k[1] * (*d**d + k[3] - *c)
		*a -= k[2] * *b / computeSquareRoot(*c)
	}
}

func computeSquareRoot(value float32) float32 { return float32(math.Sqrt(float64(value))) }
