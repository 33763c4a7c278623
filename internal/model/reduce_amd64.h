// REDUCE_Z4 sets AX to the sum of the 64-bit lanes of Z4.
#define REDUCE_Z4 \
	VEXTRACTI64X4 $1, Z4, Y0    \
	VPADDQ        Y0, Y4, Y4    \
	VEXTRACTI128  $1, Y4, X0    \
	VPADDQ        X0, X4, X4    \
	VPSHUFD       $0x4e, X4, X0 \
	VPADDQ        X0, X4, X4    \
	VMOVQ         X4, AX
