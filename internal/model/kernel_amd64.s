#include "go_asm.h"
#include "textflag.h"
#include "reduce_amd64.h"

// Each kernel handles 16 values per iteration. kernel.go has the specifications.
//
//	CX  value count       AX  index of the first value of this iteration
//	SI  values read       DI  values written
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

#define BROADCAST(VALUE, TARGET) \
	MOVL         VALUE, DX \
	VPBROADCASTD DX, TARGET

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
