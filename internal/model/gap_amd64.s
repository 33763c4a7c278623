#include "go_asm.h"
#include "textflag.h"

// decodeDenseGapsBMI2 decodes 64 >> r unary bits per iteration, without a loop over the gaps, for r from 1 to 3.
//
// PDEP spreads each unary bit into a slot of 1 << r bits, whose top bit is set for the end of a gap. Such a slot stands
// for the longest possible low part, so each clear bit b of the actual low part removes 1 << b of the slot's zeros.
// PEXT does the removal.
//
//	SI  unary bits          R8   position in the low bits     R9   position in the plane
//	DI  plane               R10  pending word of the plane    R11  slot bits left
//	R12 bit 0 of each slot  R13  code                         R15  r
TEXT ·decodeDenseGapsBMI2(SB), NOSPLIT, $40-33
	MOVQ  code+0(FP), R13
	MOVQ  plane+8(FP), DI
	MOVQ  slotBases+24(FP), R12
	LEAQ  gapCode_unary(R13), SI
	MOVQ  gapCode_riceBits(R13), R15
	SHLXQ R15, gapCode_unaryCount(R13), R11
	MOVL  $1, AX
	SHLXQ R15, AX, AX
	DECQ  AX
	MOVQ  AX, fieldMask-8(SP)        // (1 << r) - 1, which is also the index of a slot's top bit
	MOVL  $8, AX
	SHRXQ R15, AX, AX
	MOVQ  AX, chunkBytes-16(SP)
	XORL  R8, R8
	XORL  R9, R9
	XORL  R10, R10

	// The bits of each slot that hold bit 1 and bit 2 of the low part, if r has them.
	LEAQ    (R12)(R12*1), AX
	CMPQ    R15, $2
	CMOVQLT R8, AX
	MOVQ    AX, secondBits-24(SP)
	LEAQ    (AX)(AX*1), AX
	CMPQ    R15, $3
	CMOVQLT R8, AX
	MOVQ    AX, thirdBits-32(SP)

loop:
	MOVL  (SI), AX
	ADDQ  chunkBytes-16(SP), SI
	PDEPQ R12, AX, AX                // bit 0 of each slot that ends a gap
	MOVQ  fieldMask-8(SP), CX
	SHLXQ CX, AX, R14                // top bit of each such slot
	IMULQ CX, AX                     // r low bits of each such slot

	MOVQ    R8, BX
	SHRQ    $5, BX
	MOVL    R8, CX
	ANDL    $31, CX
	SHRXQ   CX, gapCode_lowBits(R13)(BX*4), BX
	NOTQ    BX
	PDEPQ   AX, BX, BX               // complement of each low part, in its slot
	POPCNTQ AX, AX
	ADDQ    AX, R8

	MOVQ   BX, AX
	MOVQ   BX, CX
	ANDQ   R12, BX                   // removes bit 0 of the slot
	ANDQ   secondBits-24(SP), AX
	LEAQ   (AX)(AX*2), AX            // removes bits 1 and 2
	ANDQ   thirdBits-32(SP), CX
	IMUL3Q $30, CX, CX               // removes bits 3 to 6
	ORQ    AX, BX
	ORQ    CX, BX
	NOTQ   BX

	MOVL    $64, AX
	CMPQ    R11, AX
	CMOVQLT R11, AX
	BZHIQ   AX, BX, BX               // bits to keep, without the slots past the last gap
	PEXTQ   BX, R14, R14
	POPCNTQ BX, BX
	ADDQ    R9, BX                   // next position in the plane
	CMPQ    BX, bitCount+16(FP)
	JGT     overflow

	SHLXQ   R9, R14, AX
	ORQ     AX, R10
	MOVQ    R9, AX
	SHRQ    $6, AX
	MOVQ    R10, (DI)(AX*8)
	NOTQ    R9
	SHRQ    $1, R14
	SHRXQ   R9, R14, R14             // the bits that spill into the next word
	MOVQ    BX, R9
	SHRQ    $6, BX
	CMPQ    AX, BX
	CMOVQNE R14, R10
	SUBQ    $64, R11
	JGT     loop

	TESTQ $63, R9
	JZ    done
	MOVQ  R10, (DI)(BX*8)

done:
	MOVB $1, ret+32(FP)
	RET

overflow:
	MOVB $0, ret+32(FP)
	RET

// measureGapsAVX512 stores the gap before each set bit of plane, and returns their count.
TEXT ·measureGapsAVX512(SB), NOSPLIT, $0-40
	MOVQ         gaps+0(FP), DI
	MOVQ         plane_base+8(FP), SI
	MOVQ         plane_len+16(FP), CX
	VMOVDQU8     ·byteIndices(SB), Z1
	MOVL         $64, AX
	VPBROADCASTW AX, Z2
	VPXORD       Z3, Z3, Z3
	MOVW         $-1, (DI)
	XORL         R8, R8

	// First the indices, from element 1. Most words have at most 32 set bits.
indexLoop:
	MOVQ          (SI), AX
	KMOVQ         AX, K1
	POPCNTQ       AX, AX
	VPCOMPRESSB.Z Z1, K1, Z0
	VPMOVZXBW     Y0, Z4
	VPADDW        Z3, Z4, Z4
	VMOVDQU16     Z4, 2(DI)(R8*2)
	CMPQ          AX, $32
	JLE           nextWord
	VEXTRACTI64X4 $1, Z0, Y0
	VPMOVZXBW     Y0, Z4
	VPADDW        Z3, Z4, Z4
	VMOVDQU16     Z4, 66(DI)(R8*2)

nextWord:
	ADDQ   AX, R8
	VPADDW Z2, Z3, Z3
	ADDQ   $8, SI
	DECQ   CX
	JNZ    indexLoop

	VPTERNLOGD $0xff, Z2, Z2, Z2

differenceLoop:
	VPADDW    2(DI)(CX*2), Z2, Z0
	VPSUBW    (DI)(CX*2), Z0, Z0
	VMOVDQU16 Z0, (DI)(CX*2)
	ADDQ      $32, CX
	CMPQ      CX, R8
	JLT       differenceLoop
	MOVQ      R8, ret+32(FP)
	VZEROUPPER
	RET

// APPEND appends the low COUNT bits of VALUE, at most 56, at bit POSITION of the bitmap at OFFSET(DI). PENDING holds
// the bits of the incomplete byte. It overwrites VALUE, COUNT and CX.
#define APPEND(VALUE, COUNT, OFFSET, POSITION, PENDING) \
	MOVL  POSITION, CX              \
	ANDL  $7, CX                    \
	SHLXQ CX, VALUE, VALUE          \
	ORQ   VALUE, PENDING            \
	MOVQ  POSITION, VALUE           \
	SHRQ  $3, VALUE                 \
	MOVQ  PENDING, OFFSET(DI)(VALUE*1) \
	ADDQ  COUNT, POSITION           \
	ADDQ  CX, COUNT                 \
	ANDL  $56, COUNT                \
	SHRXQ COUNT, PENDING, PENDING

// packGapsBMI2 encodes four gaps per iteration. It reports false if the unary codes of four gaps exceed 56 bits. The
// gaps past gapCount must be 0. Their unary codes are written too, and code.unaryCount includes them.
//
//	R8  position in the low bits  R9   their pending bits    R12  low bits of each lane
//	R10 position in the unary     R11  its pending bits      R15  r
TEXT ·packGapsBMI2(SB), NOSPLIT, $0-25
	MOVQ  code+0(FP), DI
	MOVQ  gaps+8(FP), SI
	MOVQ  gapCount+16(FP), R13
	MOVQ  gapCode_riceBits(DI), R15
	MOVQ  $0x0001000100010001, R14
	SHLXQ R15, R14, R12
	SUBQ  R14, R12
	XORL  R8, R8
	XORL  R9, R9
	XORL  R10, R10
	XORL  R11, R11

loop:
	MOVQ  (SI), DX
	PEXTQ R12, DX, AX
	LEAQ  (R15)(R15*1), BX
	ADDQ  BX, BX
	APPEND(AX, BX, gapCode_lowBits, R8, R9)

	ANDNQ DX, R12, DX
	SHRXQ R15, DX, DX
	ADDQ  R14, DX
	IMULQ R14, DX                    // prefix sums of the code lengths
	RORXQ $48, DX, BX
	MOVWLZX BX, BX
	CMPL  BX, $56
	JGT   tooLong
	XORL  AX, AX
	BTSQ  DX, AX
	SHRQ  $16, DX
	BTSQ  DX, AX
	SHRQ  $16, DX
	BTSQ  DX, AX
	BTSQ  BX, AX
	SHRQ  $1, AX
	APPEND(AX, BX, gapCode_unary, R10, R11)
	ADDQ  $8, SI
	SUBQ  $4, R13
	JGT   loop

	// Zero the rest of the last words.
	SHRQ $3, R8
	MOVQ R9, gapCode_lowBits(DI)(R8*1)
	MOVQ R10, gapCode_unaryCount(DI)
	SHRQ $3, R10
	MOVQ R11, gapCode_unary(DI)(R10*1)
	MOVB $1, ret+24(FP)
	RET

tooLong:
	MOVB $0, ret+24(FP)
	RET

DATA  ·byteIndices+0(SB)/8, $0x0706050403020100
DATA  ·byteIndices+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA  ·byteIndices+16(SB)/8, $0x1716151413121110
DATA  ·byteIndices+24(SB)/8, $0x1f1e1d1c1b1a1918
DATA  ·byteIndices+32(SB)/8, $0x2726252423222120
DATA  ·byteIndices+40(SB)/8, $0x2f2e2d2c2b2a2928
DATA  ·byteIndices+48(SB)/8, $0x3736353433323130
DATA  ·byteIndices+56(SB)/8, $0x3f3e3d3c3b3a3938
GLOBL ·byteIndices(SB), RODATA|NOPTR, $64
