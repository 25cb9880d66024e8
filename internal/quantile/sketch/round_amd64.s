//go:build !purego

#include "textflag.h"

DATA ramp<>+0(SB)/8, $0x0706050403020100
DATA ramp<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL ramp<>(SB), RODATA|NOPTR, $16

// func roundAVX512(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32, unit, speedMask uint32) int
TEXT ·roundAVX512(SB), NOSPLIT, $0-64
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
	MOVL         $1, AX
	VPBROADCASTD AX, Z27
	VPMOVZXBD    ramp<>(SB), Z21
	MOVL         $15, AX
	VPBROADCASTD AX, Z22
	MOVL         unit+48(FP), AX
	VPBROADCASTD AX, Z20
	MOVL         speedMask+52(FP), AX
	VPBROADCASTD AX, Z26
	XORQ         DI, DI

next:
	VPBROADCASTD CX, Z25
	VPORD        Z21, Z25, Z25 // the speeds
	VPANDD       Z26, Z25, Z23
	VPMAXUD      Z27, Z23, Z23
	VPMULLD      (SI)(CX*4), Z23, Z23
	VMOVDQU32    Z16, (SI)(CX*4)

	// Running totals.
	VALIGND $15, Z16, Z23, Z24
	VPADDD  Z24, Z23, Z23
	VALIGND $14, Z16, Z23, Z24
	VPADDD  Z24, Z23, Z23
	VALIGND $12, Z16, Z23, Z24
	VPADDD  Z24, Z23, Z23
	VALIGND $8, Z16, Z23, Z24
	VPADDD  Z24, Z23, Z23
	VPERMD  Z23, Z22, Z24
	VPADDD  Z17, Z23, Z28
	VPADDD  Z24, Z17, Z17

	// Levels. A total of -1 is truncated towards zero, like any other below one unit.
	VCVTDQ2PS  Z28, Z23
	VMULPS     Z18, Z23, Z23
	VCVTTPS2DQ Z23, Z23
	VPMULLD    Z20, Z23, Z24
	VPSUBD     Z24, Z28, Z24
	VPCMPD     $5, Z20, Z24, K1 // a whole unit remains
	VPADDD     Z27, Z23, K1, Z23

	// Keep the speeds whose level differs from the one before.
	VALIGND       $15, Z19, Z23, Z24
	VMOVDQA32     Z23, Z19
	VPCMPD        $4, Z24, Z23, K1
	VPCOMPRESSD   Z23, K1, Z23
	VPCOMPRESSD   Z25, K1, Z25
	VMOVDQU32     Z25, (R8)(DI*4)
	VMOVDQU32     Z23, (R9)(DI*4)
	KMOVW         K1, AX
	POPCNTL       AX, AX
	ADDQ          AX, DI

	ADDQ $16, CX
	CMPQ CX, DX
	JLS  next
	MOVQ DI, ret+56(FP)
	RET

DATA rotate<>+0(SB)/8, $0x0605040302010007
GLOBL rotate<>(SB), RODATA|NOPTR, $8

// The same in eight lanes. Neither has a branch for counts that are all zero, which would often be mispredicted.
//
// func roundAVX2(counts *uint32, first, last uint64, start int32, perUnit float32, speeds, levels *uint32, unit, speedMask uint32) int
TEXT ·roundAVX2(SB), NOSPLIT, $0-64
	MOVQ         counts+0(FP), SI
	MOVQ         first+8(FP), CX
	MOVQ         last+16(FP), DX
	MOVL         start+24(FP), AX
	VMOVD        AX, X1
	VPBROADCASTD X1, Y1              // the running total so far, in every lane
	VBROADCASTSS perUnit+28(FP), Y2
	MOVQ         speeds+32(FP), R8
	MOVQ         levels+40(FP), R9
	LEAQ         ·setLanes(SB), R10
	VPXOR        Y0, Y0, Y0          // zero
	VPXOR        Y3, Y3, Y3          // the last level, in the first lane
	MOVL         unit+48(FP), AX
	VMOVD        AX, X4
	VPBROADCASTD X4, Y4
	MOVL         speedMask+52(FP), AX
	VMOVD        AX, X10
	VPBROADCASTD X10, Y10
	VPCMPEQD     Y11, Y11, Y11
	VPSRLD       $31, Y11, Y11       // one
	VPMOVZXBD    rotate<>(SB), Y5
	VPBROADCASTD X5, Y6              // the last lane's number
	XORQ         DI, DI

next:
	VMOVD        CX, X7
	VPBROADCASTD X7, Y7
	VPMOVZXBD    ramp<>(SB), Y8
	VPOR         Y8, Y7, Y7
	VPAND        Y10, Y7, Y7
	VPMAXUD      Y11, Y7, Y7
	VPMULLD      (SI)(CX*4), Y7, Y7
	VMOVDQU      Y0, (SI)(CX*4)

	// Running totals.
	VPSLLDQ    $4, Y7, Y8
	VPADDD     Y8, Y7, Y7
	VPSLLDQ    $8, Y7, Y8
	VPADDD     Y8, Y7, Y7
	VPSHUFD    $0xff, Y7, Y8
	VPERM2I128 $0x08, Y8, Y8, Y8
	VPADDD     Y8, Y7, Y7
	VPERMD     Y7, Y6, Y8
	VPADDD     Y1, Y7, Y7
	VPADDD     Y8, Y1, Y1

	VCVTDQ2PS  Y7, Y8
	VMULPS     Y2, Y8, Y8
	VCVTTPS2DQ Y8, Y8
	VPMULLD    Y4, Y8, Y9
	VPSUBD     Y9, Y7, Y9
	VPCMPGTD   Y9, Y4, Y9  // -1 unless a whole unit remains
	VPADDD     Y11, Y8, Y7
	VPADDD     Y9, Y7, Y7

	// Keep the speeds whose level differs from the one before.
	VPERMD       Y7, Y5, Y8
	VPBLENDD     $1, Y3, Y8, Y9
	VMOVDQA      Y8, Y3
	VPCMPEQD     Y9, Y7, Y9
	VMOVMSKPS    Y9, AX
	XORL         $0xff, AX
	VPMOVZXBD    (R10)(AX*8), Y9
	VPERMD       Y7, Y9, Y7
	VMOVD        CX, X8
	VPBROADCASTD X8, Y8
	VPOR         Y9, Y8, Y8
	VMOVDQU      Y8, (R8)(DI*4)
	VMOVDQU      Y7, (R9)(DI*4)
	POPCNTL      AX, AX
	ADDQ         AX, DI

	ADDQ $8, CX
	CMPQ CX, DX
	JLS  next
	MOVQ DI, ret+56(FP)
	VZEROUPPER
	RET
