//go:build !purego

#include "textflag.h"

DATA ramp<>+0(SB)/8, $0x0706050403020100
DATA ramp<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL ramp<>(SB), RODATA|NOPTR, $16

// func climbAVX512(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32) int
TEXT ·climbAVX512(SB), NOSPLIT, $0-56
	MOVQ         counts+0(FP), SI
	MOVQ         first+8(FP), CX
	MOVQ         last+16(FP), DX
	MOVL         start+24(FP), AX
	VPBROADCASTD AX, Z17           // the running total so far, in every lane
	VBROADCASTSS perUnit+28(FP), Z18
	MOVQ         speeds+32(FP), R8
	MOVQ         levels+40(FP), R9
	VPXORD       Z16, Z16, Z16     // zero
	VPXORD       Z19, Z19, Z19     // the levels of the last sixteen speeds
	MOVL         $0x3f000000, AX
	VPBROADCASTD AX, Z20
	VMULPS       Z18, Z20, Z20     // half a reading, in units: it keeps the product clear of whole numbers
	VPMOVZXBD    ramp<>(SB), Z21
	MOVL         $15, AX
	VPBROADCASTD AX, Z22
	XORQ         DI, DI

next:
	VMOVDQU32 (SI)(CX*4), Z23
	VPTESTMD  Z23, Z23, K1
	KORTESTW  K1, K1
	JZ        advance
	VMOVDQU32 Z16, (SI)(CX*4)

	// Running totals.
	VALIGND $15, Z16, Z23, Z24
	VPADDD  Z24, Z23, Z23
	VALIGND $14, Z16, Z23, Z24
	VPADDD  Z24, Z23, Z23
	VALIGND $12, Z16, Z23, Z24
	VPADDD  Z24, Z23, Z23
	VALIGND $8, Z16, Z23, Z24
	VPADDD  Z24, Z23, Z23
	VPADDD  Z17, Z23, Z23
	VPERMD  Z23, Z22, Z17

	// Levels. A total of -1 is cut towards zero, like any other below one unit.
	VCVTDQ2PS   Z23, Z23
	VFMADD213PS Z20, Z18, Z23
	VCVTTPS2DQ  Z23, Z23

	// Keep the speeds whose level differs from the one before.
	VALIGND       $15, Z19, Z23, Z24
	VMOVDQA32     Z23, Z19
	VPCMPD        $4, Z24, Z23, K1
	VPBROADCASTD  CX, Z25
	VPORD         Z21, Z25, Z25
	VPCOMPRESSD   Z23, K1, Z23
	VPCOMPRESSD   Z25, K1, Z25
	VMOVDQU32     Z25, (R8)(DI*4)
	VMOVDQU32     Z23, (R9)(DI*4)
	KMOVW         K1, AX
	POPCNTL       AX, AX
	ADDQ          AX, DI

advance:
	ADDQ $16, CX
	CMPQ CX, DX
	JLS  next
	MOVQ DI, ret+48(FP)
	RET
