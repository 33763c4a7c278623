// The bodies of the kernels that divide, for vectors V0 to V14 of either width. kernel_divide.go has the specifications.
// The value count is a positive multiple of 16.
//
//	CX  value count     AX  index of the first value of this iteration     SI  values read     DI  levels written
//	V1  values          V0  their magnitudes                               V2, V3  even and odd quotients, in 64 bits
//	V6  dithers         V7  their increment    V8  divisor        V10  multiplier     V11  shift
//	To round to nearest:                       V9  addend         V12  multiplier     V13  shift

#define BROADCAST(VALUE, TARGET) \
	MOVL         VALUE, DX \
	VMOVD        DX, X0    \
	VPBROADCASTD X0, TARGET

#define SET_DITHERED(VALUE, MULTIPLIER, SHIFT, FIRST_DITHER, INCREMENT) \
	BROADCAST(VALUE, V8)            \
	BROADCAST(MULTIPLIER, V10)      \
	BROADCAST(SHIFT, V11)           \
	VPSRLQ    $32, V11, V11         \
	BROADCAST(FIRST_DITHER, V6)     \
	BROADCAST(INCREMENT, V7)        \
	VPMOVZXBD ·byteIndices(SB), V1  \
	VPMULLD   V7, V1, V1            \
	VPADDD    V1, V6, V6            \
	IMULL     $LANE_COUNT, DX       \
	BROADCAST(DX, V7)

#define SET_NEAREST(VALUE, MULTIPLIER, SHIFT) \
	BROADCAST(VALUE, V9)       \
	VPSRLD $1, V9, V9          \
	BROADCAST(MULTIPLIER, V12) \
	BROADCAST(SHIFT, V13)      \
	VPSRLQ $32, V13, V13

#define MULTIPLY_AND_SHIFT(MULTIPLIER, SHIFT) \
	VPMULUDQ MULTIPLIER, V2, V2 \
	VPMULUDQ MULTIPLIER, V3, V3 \
	VPSRLVQ  SHIFT, V2, V2      \
	VPSRLVQ  SHIFT, V3, V3

#define DIVIDE_DITHERED \
	VPSHUFD  $0xf5, V6, V3 \
	VPMULUDQ V8, V6, V2    \
	VPMULUDQ V8, V3, V3    \
	VPADDD   V7, V6, V6    \
	VPSRLQ   $32, V2, V2   \
	VPADDD   V0, V2, V2    \
	VPADDD   V0, V3, V3    \
	VPSHUFD  $0xf5, V3, V3 \
	MULTIPLY_AND_SHIFT(V10, V11)

#define DIVIDE_TO_NEAREST \
	VPADDD  V9, V0, V2    \
	VPSHUFD $0xf5, V2, V3 \
	MULTIPLY_AND_SHIFT(V12, V13)

// INTERLEAVE moves the odd quotients into V2.
#define INTERLEAVE \
	VPSLLQ $32, V3, V3 \
	XOR    V3, V2, V2

// FOR_EACH_VECTOR stores the quotients of BODY with the signs of V1. Callers process the next block of a vector soon, so
// its load from memory overlaps with this arithmetic.
#define FOR_EACH_VECTOR(BODY) \
	MOVQ       levels_base+0(FP), DI         \
	MOVQ       levels_len+8(FP), CX          \
	MOVQ       values_base+24(FP), SI        \
	XORL       AX, AX                        \
	PCALIGN    $32                           \
loop:                                        \
	PREFETCHT1 (4*const_blockSize)(SI)(AX*4) \
	MOVE       (SI)(AX*4), V1                \
	VPABSD     V1, V0                        \
	BODY                                     \
	INTERLEAVE                               \
	COPY_SIGN(V1, V2)                        \
	MOVE       V2, (DI)(AX*4)                \
	ADDQ       $LANE_COUNT, AX               \
	CMPQ       AX, CX                        \
	JB         loop

#define DIVIDE_ROUNDED \
	SET_DITHERED(by_value+48(FP), by_multiplier+52(FP), by_shift+56(FP), by_firstDither+60(FP), by_ditherIncrement+64(FP)) \
	FOR_EACH_VECTOR(DIVIDE_DITHERED)

// V4 sums the squared levels, and V5 their products with the values.
#define ACCUMULATE(QUOTIENTS) \
	VPMULUDQ QUOTIENTS, QUOTIENTS, V14 \
	VPADDQ   V14, V4, V4               \
	VPMULUDQ QUOTIENTS, V0, V14        \
	VPADDQ   V14, V5, V5

#define DIVIDE_AND_ACCUMULATE \
	DIVIDE_TO_NEAREST     \
	ACCUMULATE(V2)        \
	VPSHUFD $0xf5, V0, V0 \
	ACCUMULATE(V3)

#define FIT_LEVELS \
	SET_NEAREST(nearest_value+48(FP), nearest_multiplier+52(FP), nearest_shift+56(FP)) \
	XOR V4, V4, V4 \
	XOR V5, V5, V5 \
	FOR_EACH_VECTOR(DIVIDE_AND_ACCUMULATE)

// REDUCE sets AX to the sum of the 64-bit lanes of VECTOR.
#define REDUCE(VECTOR) \
	FOLD_TO_256(VECTOR)        \
	VEXTRACTI128 $1, Y0, X1    \
	VPADDQ       X1, X0, X0    \
	VPSHUFD      $0x4e, X0, X1 \
	VPADDQ       X1, X0, X0    \
	VMOVQ        X0, AX

// V14 is the decoding step. The error of a value is that of its magnitude, times its sign.
#define DIVIDE_ERROR \
	DIVIDE_TO_NEAREST   \
	INTERLEAVE          \
	VPMULLD V14, V2, V2 \
	VPSUBD  V2, V0, V2  \
	VPABSD  V2, V0      \
	COPY_SIGN(V1, V2)   \
	MOVE    V2, V1      \
	DIVIDE_DITHERED

#define DIVIDE_ERRORS \
	SET_NEAREST(nearest_value+48(FP), nearest_multiplier+52(FP), nearest_shift+56(FP)) \
	BROADCAST(decodingStep+68(FP), V14) \
	SET_DITHERED(by_value+72(FP), by_multiplier+76(FP), by_shift+80(FP), by_firstDither+84(FP), by_ditherIncrement+88(FP)) \
	FOR_EACH_VECTOR(DIVIDE_ERROR)
