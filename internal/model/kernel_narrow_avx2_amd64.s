#include "go_asm.h"
#include "textflag.h"

// Each kernel handles levels of one byte with AVX2, 32 per iteration. No magnitude is above 127. The levels are in a
// levelBuffer, so the loop continues to a multiple of 64. kernel.go has the specifications, and kernel_amd64.go the tables.
//
//	CX  value count       AX  index of the first value of this iteration
//	SI  values read       DI  values written
//	BX  32 bits of the bitmap for this iteration
//	Y1  1 in each lane, or the argument      Y2  zero

#define FOR_EACH_VECTOR(BODY) \
	XORL    AX, AX   \
	ADDQ    $63, CX  \
	ANDQ    $-64, CX \
	JZ      done     \
	PCALIGN $32      \
loop:                \
	BODY             \
	ADDQ    $4, BX   \
	ADDQ    $32, AX  \
	CMPQ    AX, CX   \
	JB      loop     \
done:

// SET_CONSTANTS takes the value for Y1 from DX.
#define SET_CONSTANTS \
	VMOVD        DX, X1 \
	VPBROADCASTB X1, Y1 \
	VPXOR        Y2, Y2, Y2

// PAD fills the lanes past the value count with a value that sets no bit and adds nothing to a sum.
#define PAD(VECTOR, VALUES) \
	VMOVDQU VECTOR, (VALUES)(CX*1) \
	VMOVDQU VECTOR, 32(VALUES)(CX*1)

// LOAD_MASK sets the lanes of Y3 whose bits are set.
#define LOAD_MASK \
	VPBROADCASTD (BX), Y3                \
	VPSHUFB      byteOfLane<>(SB), Y3, Y3 \
	VPAND        Y5, Y3, Y3              \
	VPCMPEQB     Y5, Y3, Y3

// REDUCE_Y4 sets AX to the sum of the 32-bit lanes of Y4, which is below 2^32.
#define REDUCE_Y4 \
	VEXTRACTI128 $1, Y4, X0 \
	VPADDD       X0, X4, X4 \
	VPHADDD      X4, X4, X4 \
	VPHADDD      X4, X4, X4 \
	VMOVD        X4, AX

#define COMPACT_8(OFFSET) \
	MOVBLZX R8, DX               \
	SHRL    $8, R8               \
	VPADDB  OFFSET(SI)(AX*1), X1, X0 \
	VPSHUFB (R9)(DX*8), X0, X0   \
	VMOVQ   X0, (DI)             \
	POPCNTL DX, DX               \
	ADDQ    DX, DI

#define COMPACT \
	VPCMPEQB  (SI)(AX*1), Y2, Y0 \
	VPMOVMSKB Y0, R8             \
	NOTL      R8                 \
	MOVL      R8, (BX)           \
	COMPACT_8(0)                 \
	COMPACT_8(8)                 \
	COMPACT_8(16)                \
	COMPACT_8(24)

TEXT ·compactNonzeroNarrowAVX2(SB), NOSPLIT, $0-56
	MOVQ    target+0(FP), DI
	MOVQ    plane+8(FP), BX
	MOVQ    source_base+16(FP), SI
	MOVQ    source_len+24(FP), CX
	MOVBLZX decrement+40(FP), DX
	NEGL    DX
	LEAQ    ·setBitIndices(SB), R9
	SET_CONSTANTS
	PAD(Y2, SI)
	FOR_EACH_VECTOR(COMPACT)
	SUBQ    target+0(FP), DI
	MOVQ    DI, ret+48(FP)
	VZEROUPPER
	RET

#define EXPAND_8(INDEX) \
	MOVBLZX INDEX(BX), DX           \
	VPADDB  (SI), X1, X0            \
	VPSHUFB (R9)(DX*8), X0, X0      \
	VMOVQ   X0, (8*INDEX)(DI)(AX*1) \
	POPCNTL DX, DX                  \
	ADDQ    DX, SI

#define EXPAND \
	EXPAND_8(0) \
	EXPAND_8(1) \
	EXPAND_8(2) \
	EXPAND_8(3)

TEXT ·expandNonzeroNarrowAVX2(SB), NOSPLIT, $0-57
	MOVQ    target_base+0(FP), DI
	MOVQ    target_len+8(FP), CX
	MOVQ    plane+24(FP), BX
	MOVQ    source_base+32(FP), SI
	MOVBLZX increment+56(FP), DX
	LEAQ    ·expansionShuffles(SB), R9
	SET_CONSTANTS
	FOR_EACH_VECTOR(EXPAND)
	VZEROUPPER
	RET

#define SPLIT_SIGNS \
	VMOVDQU   (DI)(AX*1), Y0 \
	VPMOVMSKB Y0, DX         \
	MOVL      DX, (BX)       \
	VPABSB    Y0, Y0         \
	VPSUBB    Y1, Y0, Y0     \
	VMOVDQU   Y0, (DI)(AX*1) \
	VPSADBW   Y2, Y0, Y0     \
	VPADDD    Y0, Y4, Y4

TEXT ·splitSignsNarrowAVX2(SB), NOSPLIT, $0-40
	MOVQ  values_base+0(FP), DI
	MOVQ  values_len+8(FP), CX
	MOVQ  signs+24(FP), BX
	MOVL  $1, DX
	VPXOR Y4, Y4, Y4
	SET_CONSTANTS
	PAD(Y1, DI)
	FOR_EACH_VECTOR(SPLIT_SIGNS)
	REDUCE_Y4
	MOVQ  AX, ret+32(FP)
	VZEROUPPER
	RET

// The negation of value + 1 is the complement of value.
#define MERGE_SIGNS \
	LOAD_MASK                  \
	VPANDN  Y1, Y3, Y0         \
	VPXOR   (DI)(AX*1), Y3, Y3 \
	VPADDB  Y3, Y0, Y0         \
	VMOVDQU Y0, (DI)(AX*1)

TEXT ·mergeSignsNarrowAVX2(SB), NOSPLIT, $0-32
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	MOVQ         signs+24(FP), BX
	MOVL         $1, DX
	VPBROADCASTQ bitOfLane<>(SB), Y5
	SET_CONSTANTS
	FOR_EACH_VECTOR(MERGE_SIGNS)
	VZEROUPPER
	RET

// The values are not negative. There is no shift of bytes, so each lowest bit is cleared before a shift of words.
#define SHIFT_OUT \
	VMOVDQU   (DI)(AX*1), Y0 \
	VPSLLW    $7, Y0, Y3     \
	VPMOVMSKB Y3, DX         \
	MOVL      DX, (BX)       \
	VPANDN    Y0, Y1, Y0     \
	VPSRLW    $1, Y0, Y0     \
	VMOVDQU   Y0, (DI)(AX*1)

TEXT ·shiftOutBitsNarrowAVX2(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ plane+24(FP), BX
	MOVL $1, DX
	SET_CONSTANTS
	PAD(Y2, DI)
	FOR_EACH_VECTOR(SHIFT_OUT)
	VZEROUPPER
	RET

#define SHIFT_IN \
	LOAD_MASK              \
	VMOVDQU (DI)(AX*1), Y0 \
	VPADDB  Y0, Y0, Y0     \
	VPSUBB  Y3, Y0, Y0     \
	VMOVDQU Y0, (DI)(AX*1)

TEXT ·shiftInBitsNarrowAVX2(SB), NOSPLIT, $0-32
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	MOVQ         plane+24(FP), BX
	VPBROADCASTQ bitOfLane<>(SB), Y5
	FOR_EACH_VECTOR(SHIFT_IN)
	VZEROUPPER
	RET

// Two squares fit a word, and those of a block fit 32 bits. Y1 is 1 in each word.
#define SUM_SQUARES \
	VPABSB     (SI)(AX*1), Y0 \
	VPMADDUBSW Y0, Y0, Y0     \
	VPMADDWD   Y1, Y0, Y0     \
	VPADDD     Y0, Y4, Y4

TEXT ·sumSquaresNarrowAVX2(SB), NOSPLIT, $0-32
	MOVQ   values_base+0(FP), SI
	MOVQ   values_len+8(FP), CX
	MOVL   $1, DX
	VPXOR  Y4, Y4, Y4
	SET_CONSTANTS
	VPSRLW $8, Y1, Y1
	PAD(Y2, SI)
	FOR_EACH_VECTOR(SUM_SQUARES)
	REDUCE_Y4
	MOVQ   AX, ret+24(FP)
	VZEROUPPER
	RET

// The two kernels below access 32-bit values outside a levelBuffer, so they stop at the last multiple of 64.

#define ADD_SCALED_8(INDEX) \
	VPMOVSXBD (8*INDEX)(SI)(AX*1), Y0      \
	VPMULLD   Y1, Y0, Y0                   \
	VPADDD    (32*INDEX)(DI)(AX*4), Y0, Y0 \
	VPMINSD   Y2, Y0, Y0                   \
	VPMAXSD   Y3, Y0, Y0                   \
	VMOVDQU   Y0, (32*INDEX)(DI)(AX*4)

#define ADD_SCALED \
	ADD_SCALED_8(0) \
	ADD_SCALED_8(1) \
	ADD_SCALED_8(2) \
	ADD_SCALED_8(3)

TEXT ·addScaledVectorsAVX2(SB), NOSPLIT, $0-52
	MOVQ         target_base+0(FP), DI
	MOVQ         target_len+8(FP), CX
	MOVQ         levels_base+24(FP), SI
	MOVL         step+48(FP), DX
	ANDQ         $-64, CX
	VMOVD        DX, X1
	VPBROADCASTD X1, Y1
	VPCMPEQD     Y3, Y3, Y3
	VPSLLD       $const_maxMagnitudeBits, Y3, Y3
	VPABSD       Y3, Y2
	FOR_EACH_VECTOR(ADD_SCALED)
	VZEROUPPER
	RET

// The packing saturates, and interleaves the halves of its operands. Y4 is the OR of the magnitudes as words.
#define NARROW \
	VMOVDQU   (SI)(AX*4), Y0       \
	VMOVDQU   64(SI)(AX*4), Y1     \
	VPACKSSDW 32(SI)(AX*4), Y0, Y0 \
	VPACKSSDW 96(SI)(AX*4), Y1, Y1 \
	VPACKSSWB Y1, Y0, Y2           \
	VPERMD    Y2, Y3, Y2           \
	VMOVDQU   Y2, (DI)(AX*1)       \
	VPABSW    Y0, Y0               \
	VPABSW    Y1, Y1               \
	VPOR      Y0, Y1, Y0           \
	VPOR      Y0, Y4, Y4

TEXT ·narrowVectorsAVX2(SB), NOSPLIT, $0-49
	MOVQ      target_base+0(FP), DI
	MOVQ      target_len+8(FP), CX
	MOVQ      source_base+24(FP), SI
	ANDQ      $-64, CX
	VPMOVZXBD packedOrder<>(SB), Y3
	VPXOR     Y4, Y4, Y4
	FOR_EACH_VECTOR(NARROW)
	VPSRLW    $7, Y4, Y4
	VPTEST    Y4, Y4
	SETEQ     ret+48(FP)
	VZEROUPPER
	RET

DATA  byteOfLane<>+0(SB)/8, $0x0000000000000000
DATA  byteOfLane<>+8(SB)/8, $0x0101010101010101
DATA  byteOfLane<>+16(SB)/8, $0x0202020202020202
DATA  byteOfLane<>+24(SB)/8, $0x0303030303030303
GLOBL byteOfLane<>(SB), RODATA|NOPTR, $32
DATA  bitOfLane<>(SB)/8, $0x8040201008040201
GLOBL bitOfLane<>(SB), RODATA|NOPTR, $8
DATA  packedOrder<>(SB)/8, $0x0703060205010400
GLOBL packedOrder<>(SB), RODATA|NOPTR, $8
