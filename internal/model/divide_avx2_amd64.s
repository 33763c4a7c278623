#include "go_asm.h"
#include "textflag.h"
#include "divide_amd64.h"

#define V0 Y0
#define V1 Y1
#define V2 Y2
#define V3 Y3
#define V4 Y4
#define V5 Y5
#define V6 Y6
#define V7 Y7
#define V8 Y8
#define V9 Y9
#define V10 Y10
#define V11 Y11
#define V12 Y12
#define V13 Y13
#define V14 Y14
#define LANE_COUNT 8
#define MOVE VMOVDQU
#define XOR VPXOR
#define COPY_SIGN(SOURCE, TARGET) VPSIGND SOURCE, TARGET, TARGET
#define FOLD_TO_256(VECTOR) VMOVDQU VECTOR, Y0

TEXT ·divideRoundedAVX2(SB), NOSPLIT, $0-68
	DIVIDE_ROUNDED
	VZEROUPPER
	RET

TEXT ·fitLevelsAVX2(SB), NOSPLIT, $0-88
	FIT_LEVELS
	REDUCE(V4)
	MOVQ AX, levelSquareSum+72(FP)
	REDUCE(V5)
	MOVQ AX, product+80(FP)
	VZEROUPPER
	RET

TEXT ·divideErrorsAVX2(SB), NOSPLIT, $0-92
	DIVIDE_ERRORS
	VZEROUPPER
	RET
