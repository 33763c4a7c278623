#include "go_asm.h"
#include "textflag.h"
#include "divide_amd64.h"

#define V0 Z0
#define V1 Z1
#define V2 Z2
#define V3 Z3
#define V4 Z4
#define V5 Z5
#define V6 Z6
#define V7 Z7
#define V8 Z8
#define V9 Z9
#define V10 Z10
#define V11 Z11
#define V12 Z12
#define V13 Z13
#define V14 Z14
#define LANE_COUNT 16
#define MOVE VMOVDQU32
#define XOR VPXORD
#define COPY_SIGN(SOURCE, TARGET) VPSRAD $31, SOURCE, SOURCE; VPXORD SOURCE, TARGET, TARGET; VPSUBD SOURCE, TARGET, TARGET
#define FOLD_TO_256(VECTOR) VEXTRACTI64X4 $1, VECTOR, Y0; VPADDQ VECTOR, Z0, Z0

TEXT ·divideRoundedAVX512(SB), NOSPLIT, $0-68
	DIVIDE_ROUNDED
	VZEROUPPER
	RET

TEXT ·fitLevelsAVX512(SB), NOSPLIT, $0-88
	FIT_LEVELS
	REDUCE(V4)
	MOVQ AX, levelSquareSum+72(FP)
	REDUCE(V5)
	MOVQ AX, product+80(FP)
	VZEROUPPER
	RET

TEXT ·divideErrorsAVX512(SB), NOSPLIT, $0-92
	DIVIDE_ERRORS
	VZEROUPPER
	RET
