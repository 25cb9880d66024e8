//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// CARRY adds to each value in Z0 that has a bit in a mask the one that an index names.
#define CARRY(index, mask) \
	VPERMW Z0, index, Z1 \
	VPADDW Z1, Z0, mask, Z0

// func unpackVectors(b *deltaBlock, out *[blockValues]uint16)
TEXT ·unpackVectors(SB), NOSPLIT, $0-16
	MOVQ         b+0(FP), R8
	MOVQ         out+8(FP), DI
	MOVQ         deltaBlock_packed(R8), SI
	VPBROADCASTW deltaBlock_least(R8), Z2
	VPBROADCASTW deltaBlock_shift(R8), Z3
	VPBROADCASTW deltaBlock_last(R8), Z4
	VMOVDQU16    ·carries+0(SB), Z5
	VMOVDQU16    ·carries+64(SB), Z6
	VMOVDQU16    ·carries+128(SB), Z7
	VMOVDQU16    ·carries+192(SB), Z8
	MOVL         $0xfffffff0, AX
	KMOVD        AX, K2
	KSHIFTLD     $4, K2, K3
	KSHIFTLD     $12, K2, K4
	LEAQ         ·spreadings(SB), R9
	MOVQ         $-1, R10
	XORL         CX, CX

miniBlock:
	MOVBQZX        deltaBlock_widths(R8)(CX*1), BX
	BZHIQ          BX, R10, AX
	VPBROADCASTW   AX, Z9                          // the bits of a difference
	LEAQ           (BX*4), DX                      // the bytes of the mini-block
	BZHIQ          DX, R10, AX
	KMOVQ          AX, K1
	VMOVDQU8.Z     (SI), K1, Z0
	ADDQ           DX, SI
	IMULQ          $spreading__size, BX
	VMOVDQU8       spreading_bytes(R9)(BX*1), Z1
	VPERMB         Z0, Z1, Z0
	VMOVDQU8       spreading_bits(R9)(BX*1), Z1
	VPMULTISHIFTQB Z0, Z1, Z0
	VPANDD         Z9, Z0, Z0
	VPADDW         Z2, Z0, Z0
	VPSLLVW        Z3, Z0, Z0

	VPSLLQ $16, Z0, Z1 // sums within each four
	VPADDW Z1, Z0, Z0
	VPSLLQ $32, Z0, Z1
	VPADDW Z1, Z0, Z0
	CARRY(Z5, K2)
	CARRY(Z6, K3)
	CARRY(Z7, K4)

	VPADDW    Z4, Z0, Z0
	VPERMW    Z0, Z8, Z4
	VMOVDQU16 Z0, (DI)
	ADDQ      $(2*const_miniBlockValues), DI
	INCL      CX
	CMPL      CX, $const_miniBlocks
	JLT       miniBlock
	VZEROUPPER
	RET
