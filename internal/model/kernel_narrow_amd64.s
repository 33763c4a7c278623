#include "textflag.h"
#include "reduce_amd64.h"

// Each kernel handles 64 levels of one byte per iteration, with AVX-512. No magnitude is above 127. kernel.go has the
// specifications.
//
//	CX  value count       AX  index of the first value of this iteration
//	SI  values read       DI  values written
//	BX  the word of the bitmap for this iteration
//	K7  lanes below the value count      Z1  1 in each lane, or the argument      Z2  zero

// FOR_EACH_VECTOR runs BODY on every whole vector, and then on the remaining lanes. DX is the value for Z1.
#define FOR_EACH_VECTOR(BODY) \
	VPBROADCASTB DX, Z1 \
	VPXORD Z2, Z2, Z2   \
	XORL   AX, AX       \
	KXNORQ K7, K7, K7   \
	MOVQ   CX, R10      \
	ANDQ   $-64, R10    \
	JZ     tail         \
loop:                   \
	BODY                \
	ADDQ   $8, BX       \
	ADDQ   $64, AX      \
	CMPQ   AX, R10      \
	JB     loop         \
tail:                   \
	ANDL   $63, CX      \
	JZ     done         \
	MOVQ   $-1, R10     \
	BZHIQ  CX, R10, R10 \
	KMOVQ  R10, K7      \
	BODY                \
done:

#define COMPACT \
	VMOVDQU8.Z    (SI)(AX*1), K7, Z0 \
	VPTESTMB      Z0, Z0, K1         \
	VPSUBB        Z1, Z0, Z0         \
	VPCOMPRESSB.Z Z0, K1, Z0         \
	VMOVDQU8      Z0, (DI)(R8*1)     \
	KMOVQ         K1, DX             \
	MOVQ          DX, (BX)           \
	POPCNTQ       DX, DX             \
	ADDQ          DX, R8

TEXT ·compactNonzeroNarrow(SB), NOSPLIT, $0-56
	MOVQ    target+0(FP), DI
	MOVQ    plane+8(FP), BX
	MOVQ    source_base+16(FP), SI
	MOVQ    source_len+24(FP), CX
	MOVBLZX decrement+40(FP), DX
	XORL    R8, R8
	FOR_EACH_VECTOR(COMPACT)
	MOVQ    R8, ret+48(FP)
	VZEROUPPER
	RET

#define EXPAND \
	KMOVQ       (BX), K1           \
	POPCNTQ     (BX), DX           \
	VPADDB      (SI), Z1, Z0       \
	VPEXPANDB.Z Z0, K1, Z0         \
	VMOVDQU8    Z0, K7, (DI)(AX*1) \
	ADDQ        DX, SI

TEXT ·expandNonzeroNarrow(SB), NOSPLIT, $0-57
	MOVQ    target_base+0(FP), DI
	MOVQ    target_len+8(FP), CX
	MOVQ    plane+24(FP), BX
	MOVQ    source_base+32(FP), SI
	MOVBLZX increment+56(FP), DX
	FOR_EACH_VECTOR(EXPAND)
	VZEROUPPER
	RET

#define SPLIT_SIGNS \
	VMOVDQU8.Z (DI)(AX*1), K7, Z0 \
	VPMOVB2M   Z0, K1             \
	KMOVQ      K1, (BX)           \
	VPABSB     Z0, Z0             \
	VPSUBB.Z   Z1, Z0, K7, Z0     \
	VMOVDQU8   Z0, K7, (DI)(AX*1) \
	VPSADBW    Z2, Z0, Z0         \
	VPADDQ     Z0, Z4, Z4

TEXT ·splitSignsNarrow(SB), NOSPLIT, $0-40
	MOVQ   values_base+0(FP), DI
	MOVQ   values_len+8(FP), CX
	MOVQ   signs+24(FP), BX
	MOVL   $1, DX
	VPXORD Z4, Z4, Z4
	FOR_EACH_VECTOR(SPLIT_SIGNS)
	REDUCE_Z4
	MOVQ   AX, ret+32(FP)
	VZEROUPPER
	RET

#define MERGE_SIGNS \
	KMOVQ    (BX), K1               \
	VPADDB.Z (DI)(AX*1), Z1, K7, Z0 \
	VPSUBB   Z0, Z2, K1, Z0         \
	VMOVDQU8 Z0, K7, (DI)(AX*1)

TEXT ·mergeSignsNarrow(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ signs+24(FP), BX
	MOVL $1, DX
	FOR_EACH_VECTOR(MERGE_SIGNS)
	VZEROUPPER
	RET

// The values are not negative. There is no shift of bytes, so each lowest bit is cleared before a shift of words.
#define SHIFT_OUT \
	VMOVDQU8.Z (DI)(AX*1), K7, Z0 \
	VPTESTMB   Z1, Z0, K1         \
	KMOVQ      K1, (BX)           \
	VPANDND    Z0, Z1, Z0         \
	VPSRLW     $1, Z0, Z0         \
	VMOVDQU8   Z0, K7, (DI)(AX*1)

TEXT ·shiftOutBitsNarrow(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ plane+24(FP), BX
	MOVL $1, DX
	FOR_EACH_VECTOR(SHIFT_OUT)
	VZEROUPPER
	RET

#define SHIFT_IN \
	KMOVQ      (BX), K1           \
	VMOVDQU8.Z (DI)(AX*1), K7, Z0 \
	VPADDB     Z0, Z0, Z0         \
	VPADDB     Z1, Z0, K1, Z0     \
	VMOVDQU8   Z0, K7, (DI)(AX*1)

TEXT ·shiftInBitsNarrow(SB), NOSPLIT, $0-32
	MOVQ values_base+0(FP), DI
	MOVQ values_len+8(FP), CX
	MOVQ plane+24(FP), BX
	MOVL $1, DX
	FOR_EACH_VECTOR(SHIFT_IN)
	VZEROUPPER
	RET

// Two squares fit a word, and those of a block fit 32 bits. Z3 is 1 in each word.
#define SUM_SQUARES \
	VPABSB.Z   (SI)(AX*1), K7, Z0 \
	VPMADDUBSW Z0, Z0, Z0         \
	VPMADDWD   Z3, Z0, Z0         \
	VPADDD     Z0, Z4, Z4

TEXT ·sumSquaresNarrow(SB), NOSPLIT, $0-32
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	MOVL         $1, DX
	VPBROADCASTW DX, Z3
	VPXORD       Z4, Z4, Z4
	FOR_EACH_VECTOR(SUM_SQUARES)
	REDUCE_Z4
	MOVL         AX, DX
	SHRQ         $32, AX
	ADDQ         DX, AX
	MOVQ         AX, ret+24(FP)
	VZEROUPPER
	RET
