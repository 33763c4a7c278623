#include "go_asm.h"
#include "textflag.h"

// Each kernel handles 8 values per iteration. kernel.go has the specifications, and kernel_amd64.go the tables.
//
//	CX  value count       AX  index of the first value of this iteration
//	SI  values read       DI  values written
//	BX  the byte of the bitmap for this iteration
//	Y14 lanes below the value count      Y13 zero

#define LOAD_WHOLE(ADDRESS, VECTOR) VMOVDQU ADDRESS, VECTOR
#define STORE_WHOLE(VECTOR, ADDRESS) VMOVDQU VECTOR, ADDRESS
#define LOAD_PART(ADDRESS, VECTOR) VPMASKMOVD ADDRESS, Y14, VECTOR
#define STORE_PART(VECTOR, ADDRESS) VPMASKMOVD VECTOR, Y14, ADDRESS

// The VEX form of the move avoids a transition to the legacy SSE state.
#define BROADCAST(VALUE, TARGET) \
	MOVL         VALUE, DX \
	VMOVD        DX, X0    \
	VPBROADCASTD X0, TARGET

// FOR_EACH_VECTOR runs BODY on every whole vector, and then on the remaining lanes. Only that last run uses masked
// moves, whose store is microcoded on some CPUs.
#define FOR_EACH_VECTOR(BODY) \
	XORL      AX, AX                 \
	VPXOR     Y13, Y13, Y13          \
	VPCMPEQD  Y14, Y14, Y14          \
	MOVQ      CX, R10                \
	ANDQ      $-8, R10               \
	JZ        tail                   \
	PCALIGN   $32                    \
loop:                                \
	BODY(LOAD_WHOLE, STORE_WHOLE)    \
	INCQ      BX                     \
	ADDQ      $8, AX                 \
	CMPQ      AX, R10                \
	JB        loop                   \
tail:                                \
	ANDL      $7, CX                 \
	JZ        done                   \
	BROADCAST(CX, Y14)               \
	VPMOVZXBD ·setBitIndices+2040(SB), Y0 \
	VPCMPGTD  Y0, Y14, Y14           \
	BODY(LOAD_PART, STORE_PART)      \
done:

// CLEAR_LAST_WORD zeroes the word of the bitmap that holds the last value's bit, or word 0.
#define CLEAR_LAST_WORD \
	LEAQ    -1(CX), AX  \
	TESTQ   CX, CX      \
	CMOVQEQ CX, AX      \
	SHRQ    $6, AX      \
	MOVQ    $0, (BX)(AX*8)

// REDUCE_Y4 sets AX to the sum of the 64-bit lanes of Y4.
#define REDUCE_Y4 \
	VEXTRACTI128 $1, Y4, X0    \
	VPADDQ       X0, X4, X4    \
	VPSHUFD      $0x4e, X4, X0 \
	VPADDQ       X0, X4, X4    \
	VMOVQ        X4, AX

// LOAD_MASK sets the lanes of Y2 whose bits are set. R9 is setBitRanks.
#define LOAD_MASK \
	MOVBLZX   (BX), DX       \
	VPMOVZXBD (R9)(DX*8), Y2 \
	VPCMPGTD  Y13, Y2, Y2

#define COMPACT(LOAD, STORE) \
	LOAD((SI)(AX*4), Y0)     \
	VPCMPEQD  Y0, Y13, Y2    \
	VMOVMSKPS Y2, DX         \
	XORL      $0xff, DX      \
	MOVB      DX, (BX)       \
	VPSUBD    Y1, Y0, Y0     \
	VPMOVZXBD (R9)(DX*8), Y2 \
	VPERMD    Y0, Y2, Y0     \
	VMOVDQU   Y0, (DI)(R8*4) \
	POPCNTL   DX, DX         \
	ADDQ      DX, R8

TEXT ·compactNonzeroAVX2(SB), NOSPLIT, $0-56
	MOVQ target+0(FP), DI
	MOVQ plane+8(FP), BX
	MOVQ source_base+16(FP), SI
	MOVQ source_len+24(FP), CX
	MOVL decrement+40(FP), R8
	BROADCAST(R8, Y1)
	LEAQ ·setBitIndices(SB), R9
	XORL R8, R8
	CLEAR_LAST_WORD
	FOR_EACH_VECTOR(COMPACT)
	MOVQ R8, ret+48(FP)
	VZEROUPPER
	RET

// VPERMD reads the low 3 bits of a rank, and VPSIGND zeroes the lanes that have none.
#define EXPAND(LOAD, STORE) \
	MOVBLZX   (BX), DX       \
	VPMOVZXBD (R9)(DX*8), Y2 \
	VPADDD    (SI), Y1, Y0   \
	VPERMD    Y0, Y2, Y0     \
	VPSIGND   Y2, Y0, Y0     \
	STORE(Y0, (DI)(AX*4))    \
	POPCNTL   DX, DX         \
	LEAQ      (SI)(DX*4), SI

TEXT ·expandNonzeroAVX2(SB), NOSPLIT, $0-60
	MOVQ target_base+0(FP), DI
	MOVQ target_len+8(FP), CX
	MOVQ plane+24(FP), BX
	MOVQ source_base+32(FP), SI
	MOVL increment+56(FP), R8
	BROADCAST(R8, Y1)
	LEAQ ·setBitRanks(SB), R9
	FOR_EACH_VECTOR(EXPAND)
	VZEROUPPER
	RET

// Adding Y14 subtracts 1 from each lane in use. Y4 sums the even and the odd lanes in 64 bits.
#define SPLIT_SIGNS(LOAD, STORE) \
	LOAD((DI)(AX*4), Y0)  \
	VMOVMSKPS Y0, DX      \
	MOVB      DX, (BX)    \
	VPABSD    Y0, Y0      \
	VPADDD    Y14, Y0, Y0 \
	STORE(Y0, (DI)(AX*4)) \
	VPSLLQ    $32, Y0, Y3 \
	VPADDD    Y0, Y3, Y3  \
	VPSRLQ    $32, Y3, Y3 \
	VPADDQ    Y3, Y4, Y4

TEXT ·splitSignsAVX2(SB), NOSPLIT, $0-40
	MOVQ  values_base+0(FP), DI
	MOVQ  values_len+8(FP), CX
	MOVQ  signs+24(FP), BX
	VPXOR Y4, Y4, Y4
	CLEAR_LAST_WORD
	FOR_EACH_VECTOR(SPLIT_SIGNS)
	REDUCE_Y4
	MOVQ  AX, ret+32(FP)
	VZEROUPPER
	RET

#define MERGE_SIGNS(LOAD, STORE) \
	LOAD_MASK            \
	LOAD((DI)(AX*4), Y0) \
	VPSUBD Y14, Y0, Y0   \
	VPXOR  Y2, Y0, Y0    \
	VPSUBD Y2, Y0, Y0    \
	STORE(Y0, (DI)(AX*4))

TEXT ·mergeSignsAVX2(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ signs+24(FP), BX
	LEAQ ·setBitRanks(SB), R9
	FOR_EACH_VECTOR(MERGE_SIGNS)
	VZEROUPPER
	RET

#define SHIFT_OUT(LOAD, STORE) \
	LOAD((DI)(AX*4), Y0)  \
	VPSLLD    $31, Y0, Y2 \
	VMOVMSKPS Y2, DX      \
	MOVB      DX, (BX)    \
	VPSRAD    $1, Y0, Y0  \
	STORE(Y0, (DI)(AX*4))

TEXT ·shiftOutBitsAVX2(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ plane+24(FP), BX
	CLEAR_LAST_WORD
	FOR_EACH_VECTOR(SHIFT_OUT)
	VZEROUPPER
	RET

#define SHIFT_IN(LOAD, STORE) \
	LOAD_MASK            \
	LOAD((DI)(AX*4), Y0) \
	VPADDD Y0, Y0, Y0    \
	VPSUBD Y2, Y0, Y0    \
	STORE(Y0, (DI)(AX*4))

TEXT ·shiftInBitsAVX2(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ plane+24(FP), BX
	LEAQ ·setBitRanks(SB), R9
	FOR_EACH_VECTOR(SHIFT_IN)
	VZEROUPPER
	RET

// Y4 accumulates modulo 2^64, and Y5 is the OR of its values, which shows whether a lane ever reached maxSquareSum.
#define SUM_SQUARES(LOAD, STORE) \
	LOAD((SI)(AX*4), Y0) \
	VPSRLQ  $32, Y0, Y2  \
	VPMULDQ Y0, Y0, Y0   \
	VPMULDQ Y2, Y2, Y2   \
	VPADDQ  Y2, Y0, Y0   \
	VPADDQ  Y0, Y4, Y4   \
	VPOR    Y4, Y5, Y5

TEXT ·sumSquaresAVX2(SB), NOSPLIT, $0-32
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	VPXOR        Y4, Y4, Y4
	VPXOR        Y5, Y5, Y5
	FOR_EACH_VECTOR(SUM_SQUARES)
	REDUCE_Y4
	MOVQ         $const_maxSquareSum, R8
	CMPQ         AX, R8
	CMOVQHI      R8, AX
	MOVQ         $-const_maxSquareSum, DX
	VMOVQ        DX, X1
	VPBROADCASTQ X1, Y1
	VPTEST       Y1, Y5
	CMOVQNE      R8, AX
	MOVQ         AX, ret+24(FP)
	VZEROUPPER
	RET

#define ADD_SCALED(LOAD, STORE) \
	LOAD((SI)(AX*4), Y0) \
	LOAD((DI)(AX*4), Y4) \
	VPMULLD Y1, Y0, Y0   \
	VPADDD  Y4, Y0, Y0   \
	VPMINSD Y2, Y0, Y0   \
	VPMAXSD Y3, Y0, Y0   \
	STORE(Y0, (DI)(AX*4))

TEXT ·addScaledAVX2(SB), NOSPLIT, $0-52
	MOVQ target_base+0(FP), DI
	MOVQ target_len+8(FP), CX
	MOVQ levels_base+24(FP), SI
	MOVL step+48(FP), R8
	BROADCAST(R8, Y1)
	BROADCAST($const_maxMagnitude, Y2)
	BROADCAST($-const_maxMagnitude, Y3)
	FOR_EACH_VECTOR(ADD_SCALED)
	VZEROUPPER
	RET

// A value here is half of a word. X1 is the shift, and X2 is 8 less the shift.
#define COPY_SHIFTED(LOAD, STORE) \
	LOAD((SI)(AX*4), Y0)  \
	LOAD(1(SI)(AX*4), Y3) \
	VPSRLD X1, Y0, Y0     \
	VPSLLD X2, Y3, Y3     \
	VPOR   Y3, Y0, Y0     \
	STORE(Y0, (DI)(AX*4))

TEXT ·copyShiftedAVX2(SB), NOSPLIT, $0-56
	MOVQ  target_base+0(FP), DI
	MOVQ  target_len+8(FP), CX
	MOVQ  source_base+24(FP), SI
	MOVQ  shift+48(FP), DX
	ADDQ  CX, CX
	VMOVQ DX, X1
	NEGQ  DX
	ADDQ  $8, DX
	VMOVQ DX, X2
	FOR_EACH_VECTOR(COPY_SHIFTED)
	VZEROUPPER
	RET

// measureGapsAVX2 stores the gap before each set bit of plane, and returns their count.
TEXT ·measureGapsAVX2(SB), NOSPLIT, $0-40
	MOVQ  gaps+0(FP), DI
	MOVQ  plane_base+8(FP), SI
	MOVQ  plane_len+16(FP), CX
	SHLQ  $3, CX
	LEAQ  ·setBitIndices(SB), R9
	BROADCAST($0x00080008, Y2)
	VPXOR X3, X3, X3
	MOVW  $-1, (DI)
	XORL  R8, R8

	// First the indices, from element 1.
indexLoop:
	MOVBLZX   (SI), AX
	VPMOVZXBW (R9)(AX*8), X4
	VPADDW    X3, X4, X4
	VMOVDQU   X4, 2(DI)(R8*2)
	POPCNTL   AX, AX
	ADDQ      AX, R8
	VPADDW    X2, X3, X3
	INCQ      SI
	DECQ      CX
	JNZ       indexLoop

	VPCMPEQW Y2, Y2, Y2

differenceLoop:
	VPADDW  2(DI)(CX*2), Y2, Y0
	VPSUBW  (DI)(CX*2), Y0, Y0
	VMOVDQU Y0, (DI)(CX*2)
	ADDQ    $16, CX
	CMPQ    CX, R8
	JLT     differenceLoop
	MOVQ    R8, ret+32(FP)
	VZEROUPPER
	RET
