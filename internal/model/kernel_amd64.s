#include "go_asm.h"
#include "textflag.h"
#include "reduce_amd64.h"

// Each kernel handles 16 values per iteration. kernel.go has the specifications.
//
//	CX  value count       AX  index of the first value of this iteration
//	SI  values read       DI  values written
//	BX  16 bits of the bitmap for this iteration
//	K7  lanes below the value count

// FOR_EACH_VECTOR runs BODY on every whole vector, and then on the remaining lanes.
#define FOR_EACH_VECTOR(BODY) \
	XORL   AX, AX       \
	KXNORW K7, K7, K7   \
	MOVQ   CX, R10      \
	ANDQ   $-16, R10    \
	JZ     tail         \
loop:                   \
	BODY                \
	ADDQ   $2, BX       \
	ADDQ   $16, AX      \
	CMPQ   AX, R10      \
	JB     loop         \
tail:                   \
	ANDL   $15, CX      \
	JZ     done         \
	MOVL   $-1, R10     \
	BZHIL  CX, R10, R10 \
	KMOVW  R10, K7      \
	BODY                \
done:

// CLEAR_LAST_WORD zeroes the word of the bitmap that holds the last value's bit, or word 0.
#define CLEAR_LAST_WORD \
	LEAQ    -1(CX), AX  \
	TESTQ   CX, CX      \
	CMOVQEQ CX, AX      \
	SHRQ    $6, AX      \
	MOVQ    $0, (BX)(AX*8)

#define BROADCAST(VALUE, TARGET) \
	MOVL         VALUE, DX \
	VPBROADCASTD DX, TARGET

// The compress instruction writes a register, because its store form is microcoded on some CPUs.
#define COMPACT \
	VMOVDQU32.Z   (SI)(AX*4), K7, Z0 \
	VPTESTMD      Z0, Z0, K1         \
	VPSUBD        Z1, Z0, Z0         \
	VPCOMPRESSD.Z Z0, K1, Z2         \
	VMOVDQU32     Z2, (DI)(R8*4)     \
	KMOVW         K1, DX             \
	MOVW          DX, (BX)           \
	POPCNTL       DX, DX             \
	ADDQ          DX, R8

TEXT ·compactNonzeroAVX512(SB), NOSPLIT, $0-56
	MOVQ target+0(FP), DI
	MOVQ plane+8(FP), BX
	MOVQ source_base+16(FP), SI
	MOVQ source_len+24(FP), CX
	MOVL decrement+40(FP), DX
	VPBROADCASTD DX, Z1
	XORL R8, R8
	CLEAR_LAST_WORD
	FOR_EACH_VECTOR(COMPACT)
	MOVQ R8, ret+48(FP)
	VZEROUPPER
	RET

#define EXPAND \
	MOVWLZX     (BX), DX           \
	KMOVW       (BX), K1           \
	VPADDD      (SI), Z1, Z0       \
	VPEXPANDD.Z Z0, K1, Z0         \
	VMOVDQU32   Z0, K7, (DI)(AX*4) \
	POPCNTL     DX, DX             \
	LEAQ        (SI)(DX*4), SI

TEXT ·expandNonzeroAVX512(SB), NOSPLIT, $0-60
	MOVQ target_base+0(FP), DI
	MOVQ target_len+8(FP), CX
	MOVQ plane+24(FP), BX
	MOVQ source_base+32(FP), SI
	MOVL increment+56(FP), DX
	VPBROADCASTD DX, Z1
	FOR_EACH_VECTOR(EXPAND)
	VZEROUPPER
	RET

// Z1 is 1 and Z2 is 0. Z4 sums the even and the odd lanes in 64 bits.
#define SPLIT_SIGNS \
	VMOVDQU32.Z (DI)(AX*4), K7, Z0 \
	VPCMPGTD    Z0, Z2, K1         \
	KMOVW       K1, (BX)           \
	VPABSD      Z0, Z0             \
	VPSUBD.Z    Z1, Z0, K7, Z0     \
	VMOVDQU32   Z0, K7, (DI)(AX*4) \
	VPSLLQ      $32, Z0, Z3        \
	VPADDD      Z0, Z3, Z3         \
	VPSRLQ      $32, Z3, Z3        \
	VPADDQ      Z3, Z4, Z4

TEXT ·splitSignsAVX512(SB), NOSPLIT, $0-40
	MOVQ   values_base+0(FP), DI
	MOVQ   values_len+8(FP), CX
	MOVQ   signs+24(FP), BX
	BROADCAST($1, Z1)
	VPXORD Z2, Z2, Z2
	VPXORD Z4, Z4, Z4
	CLEAR_LAST_WORD
	FOR_EACH_VECTOR(SPLIT_SIGNS)
	REDUCE_Z4
	MOVQ   AX, ret+32(FP)
	VZEROUPPER
	RET

#define MERGE_SIGNS \
	KMOVW     (BX), K1               \
	VPADDD.Z  (DI)(AX*4), Z1, K7, Z0 \
	VPSUBD    Z0, Z2, K1, Z0         \
	VMOVDQU32 Z0, K7, (DI)(AX*4)

TEXT ·mergeSignsAVX512(SB), NOSPLIT, $0-32
	MOVQ   values_base+0(FP), DI
	MOVQ   values_len+8(FP), CX
	MOVQ   signs+24(FP), BX
	BROADCAST($1, Z1)
	VPXORD Z2, Z2, Z2
	FOR_EACH_VECTOR(MERGE_SIGNS)
	VZEROUPPER
	RET

#define SHIFT_OUT \
	VMOVDQU32.Z (DI)(AX*4), K7, Z0 \
	VPTESTMD    Z1, Z0, K1         \
	KMOVW       K1, (BX)           \
	VPSRAD      $1, Z0, Z0         \
	VMOVDQU32   Z0, K7, (DI)(AX*4)

TEXT ·shiftOutBitsAVX512(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ plane+24(FP), BX
	BROADCAST($1, Z1)
	CLEAR_LAST_WORD
	FOR_EACH_VECTOR(SHIFT_OUT)
	VZEROUPPER
	RET

#define SHIFT_IN \
	KMOVW       (BX), K1           \
	VMOVDQU32.Z (DI)(AX*4), K7, Z0 \
	VPADDD      Z0, Z0, Z0         \
	VPORD       Z1, Z0, K1, Z0     \
	VMOVDQU32   Z0, K7, (DI)(AX*4)

TEXT ·shiftInBitsAVX512(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ plane+24(FP), BX
	BROADCAST($1, Z1)
	FOR_EACH_VECTOR(SHIFT_IN)
	VZEROUPPER
	RET

// Z1 is maxSquareSum. Z4 accumulates modulo 2^64, and Z5 is the OR of its values, which shows whether a lane ever
// reached maxSquareSum. A minimum per iteration would double the latency of the dependency chain.
#define SUM_SQUARES \
	VMOVDQU32.Z (SI)(AX*4), K7, Z0 \
	VPSRLQ      $32, Z0, Z2        \
	VPMULDQ     Z0, Z0, Z0         \
	VPMULDQ     Z2, Z2, Z2         \
	VPADDQ      Z2, Z0, Z0         \
	VPADDQ      Z0, Z4, Z4         \
	VPORQ       Z4, Z5, Z5

TEXT ·sumSquaresAVX512(SB), NOSPLIT, $0-32
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVQ         $const_maxSquareSum, R8
	VPBROADCASTQ R8, Z1
	VPXORD       Z4, Z4, Z4
	VPXORD       Z5, Z5, Z5
	FOR_EACH_VECTOR(SUM_SQUARES)
	VPCMPUQ      $5, Z1, Z5, K1 // not less
	VMOVDQA64    Z1, K1, Z4
	REDUCE_Z4
	CMPQ         AX, R8
	CMOVQHI      R8, AX
	MOVQ         AX, ret+24(FP)
	VZEROUPPER
	RET

#define ADD_SCALED \
	VPMULLD.Z (SI)(AX*4), Z1, K7, Z0 \
	VPADDD.Z  (DI)(AX*4), Z0, K7, Z0 \
	VPMINSD   Z2, Z0, Z0             \
	VPMAXSD   Z3, Z0, Z0             \
	VMOVDQU32 Z0, K7, (DI)(AX*4)

TEXT ·addScaledAVX512(SB), NOSPLIT, $0-52
	MOVQ target_base+0(FP), DI
	MOVQ target_len+8(FP), CX
	MOVQ levels_base+24(FP), SI
	MOVL step+48(FP), DX
	VPBROADCASTD DX, Z1
	BROADCAST($const_maxMagnitude, Z2)
	BROADCAST($-const_maxMagnitude, Z3)
	FOR_EACH_VECTOR(ADD_SCALED)
	VZEROUPPER
	RET

#define ADD_SCALED_NARROW \
	VPMOVSXBD.Z (SI)(AX*1), K7, Z0     \
	VPMULLD     Z0, Z1, Z0             \
	VPADDD.Z    (DI)(AX*4), Z0, K7, Z0 \
	VPMINSD     Z2, Z0, Z0             \
	VPMAXSD     Z3, Z0, Z0             \
	VMOVDQU32   Z0, K7, (DI)(AX*4)

TEXT ·addScaledNarrow(SB), NOSPLIT, $0-52
	MOVQ target_base+0(FP), DI
	MOVQ target_len+8(FP), CX
	MOVQ levels_base+24(FP), SI
	MOVL step+48(FP), DX
	VPBROADCASTD DX, Z1
	BROADCAST($const_maxMagnitude, Z2)
	BROADCAST($-const_maxMagnitude, Z3)
	FOR_EACH_VECTOR(ADD_SCALED_NARROW)
	VZEROUPPER
	RET

// Z4 is the OR of the magnitudes.
#define NARROW \
	VMOVDQU32.Z (SI)(AX*4), K7, Z0 \
	VPMOVDB     Z0, X2             \
	VMOVDQU8    X2, K7, (DI)(AX*1) \
	VPABSD      Z0, Z0             \
	VPORD       Z0, Z4, Z4

TEXT ·narrowLevelsAVX512(SB), NOSPLIT, $0-49
	MOVQ     target_base+0(FP), DI
	MOVQ     target_len+8(FP), CX
	MOVQ     source_base+24(FP), SI
	VPXORD   Z4, Z4, Z4
	FOR_EACH_VECTOR(NARROW)
	BROADCAST($-128, Z1)
	VPTESTMD Z1, Z4, K1
	KORTESTW K1, K1
	SETEQ    ret+48(FP)
	VZEROUPPER
	RET

// Z8 is the divisor, Z10 the multiplier, Z11 the shift, and Z13 is 0. Z6 holds the dithers and Z7 their increment.
// Z2 computes the even lanes and Z3 the odd lanes, in 64 bits.
// Callers process the next block of a vector soon, so its load from memory overlaps with this arithmetic.
#define DIVIDE \
	PREFETCHT1  (4*const_blockSize)(SI)(AX*4) \
	VMOVDQU32.Z (SI)(AX*4), K7, Z0 \
	VPCMPGTD    Z0, Z13, K1        \
	VPABSD      Z0, Z0             \
	VPSRLQ      $32, Z6, Z3        \
	VPMULUDQ    Z8, Z6, Z2         \
	VPMULUDQ    Z8, Z3, Z3         \
	VPADDD      Z7, Z6, Z6         \
	VPSRLQ      $32, Z2, Z2        \
	VPADDD      Z0, Z2, Z2         \
	VPADDD      Z0, Z3, Z3         \
	VPSRLQ      $32, Z3, Z3        \
	VPMULUDQ    Z10, Z2, Z2        \
	VPMULUDQ    Z10, Z3, Z3        \
	VPSRLVQ     Z11, Z2, Z2        \
	VPSRLVQ     Z11, Z3, Z3        \
	VPSLLQ      $32, Z3, Z3        \
	VPORD       Z3, Z2, Z2         \
	VPSUBD      Z2, Z13, K1, Z2    \
	VMOVDQU32   Z2, K7, (DI)(AX*4)

TEXT ·divideRoundedAVX512(SB), NOSPLIT, $0-68
	MOVQ         target_base+0(FP), DI
	MOVQ         target_len+8(FP), CX
	MOVQ         source_base+24(FP), SI
	BROADCAST(by_value+48(FP), Z8)
	BROADCAST(by_multiplier+52(FP), Z10)
	MOVL         by_shift+56(FP), DX
	VPBROADCASTQ DX, Z11
	BROADCAST(by_firstDither+60(FP), Z6)
	BROADCAST(by_ditherIncrement+64(FP), Z7)
	VPMOVZXBD    ·byteIndices(SB), Z0
	VPMULLD      Z7, Z0, Z0
	VPADDD       Z0, Z6, Z6
	VPSLLD       $4, Z7, Z7
	VPXORD       Z13, Z13, Z13
	FOR_EACH_VECTOR(DIVIDE)
	VZEROUPPER
	RET

// A value here is half of a word. X1 is the shift, and X2 is 8 less the shift.
#define COPY_SHIFTED \
	VMOVDQU32.Z (SI)(AX*4), K7, Z0  \
	VMOVDQU32.Z 1(SI)(AX*4), K7, Z3 \
	VPSRLD      X1, Z0, Z0          \
	VPSLLD      X2, Z3, Z3          \
	VPORD       Z3, Z0, Z0          \
	VMOVDQU32   Z0, K7, (DI)(AX*4)

TEXT ·copyShiftedAVX512(SB), NOSPLIT, $0-56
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
