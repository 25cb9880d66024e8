//go:build !purego

#include "textflag.h"

// (x ^ negate) - negate is x or -x.
#define ADD32(offset, Y) \
	VPXOR   offset(SI), Y14, Y; \
	VPSUBD  Y14, Y, Y; \
	VPADDD  offset(DI), Y, Y; \
	VMOVDQU Y, offset(DI)

// func add32(to, from *uint32, n int, negate uint32)
TEXT ·add32(SB), NOSPLIT, $0-28
	MOVQ         to+0(FP), DI
	MOVQ         from+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVL         negate+24(FP), AX
	VMOVD        AX, X14
	VPBROADCASTD X14, Y14

loop:
	ADD32(0, Y0)
	ADD32(32, Y1)
	ADD32(64, Y2)
	ADD32(96, Y3)
	ADDQ $128, SI
	ADDQ $128, DI
	SUBQ $32, CX
	JNZ  loop
	VZEROUPPER
	RET

// func add16(to *uint16, from *uint32, n int, negate uint32)
TEXT ·add16(SB), NOSPLIT, $0-28
	MOVQ         to+0(FP), DI
	MOVQ         from+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVL         negate+24(FP), AX
	VMOVD        AX, X14
	VPBROADCASTD X14, Y14

loop:
	VMOVDQU   (SI), Y0
	VPACKUSDW 32(SI), Y0, Y0
	VPERMQ    $0xd8, Y0, Y0
	VPXOR     Y14, Y0, Y0
	VPSUBW    Y14, Y0, Y0
	VPADDW    (DI), Y0, Y0
	VMOVDQU   Y0, (DI)
	ADDQ      $64, SI
	ADDQ      $32, DI
	SUBQ      $16, CX
	JNZ       loop
	VZEROUPPER
	RET

DATA evenSpeeds<>+0(SB)/8, $0
DATA evenSpeeds<>+8(SB)/8, $2
DATA evenSpeeds<>+16(SB)/8, $4
DATA evenSpeeds<>+24(SB)/8, $6
GLOBL evenSpeeds<>(SB), RODATA|NOPTR, $32

// Y1 sums the block, and Y2 the products of counts and speeds. Y3 has the even speeds, and Y4 the odd ones.
#define SUM8(offset) \
	VMOVDQU  offset(SI), Y0; \
	VPADDD   Y0, Y1, Y1; \
	VPMULUDQ Y0, Y3, Y6; \
	VPSRLQ   $32, Y0, Y0; \
	VPMULUDQ Y0, Y4, Y0; \
	VPADDQ   Y6, Y0, Y0; \
	VPADDQ   Y0, Y2, Y2; \
	VPADDQ   Y5, Y3, Y3; \
	VPADDQ   Y5, Y4, Y4

// func sumBlocks(sums, counts *uint32, blocks int) uint64
TEXT ·sumBlocks(SB), NOSPLIT, $0-32
	MOVQ     sums+0(FP), DI
	MOVQ     counts+8(FP), SI
	MOVQ     blocks+16(FP), CX
	VMOVDQU  evenSpeeds<>(SB), Y3
	VPCMPEQD Y5, Y5, Y5
	VPSRLQ   $63, Y5, Y5
	VPADDQ   Y5, Y3, Y4
	VPSLLQ   $3, Y5, Y5
	VPXOR    Y2, Y2, Y2

loop:
	VPXOR Y1, Y1, Y1
	SUM8(0)
	SUM8(32)
	SUM8(64)
	SUM8(96)
	SUM8(128)
	SUM8(160)
	SUM8(192)
	SUM8(224)
	VEXTRACTI128 $1, Y1, X0
	VPADDD       X0, X1, X1
	VPHADDD      X1, X1, X1
	VPHADDD      X1, X1, X1
	VMOVD        X1, (DI)
	ADDQ         $4, DI
	ADDQ         $256, SI
	DECQ         CX
	JNZ          loop

	VEXTRACTI128 $1, Y2, X0
	VPADDQ       X0, X2, X2
	VPSHUFD      $0x4e, X2, X0
	VPADDQ       X0, X2, X2
	VMOVQ        X2, AX
	MOVQ         AX, ret+24(FP)
	VZEROUPPER
	RET

#define WIDEN(offset, Y) \
	VPMOVZXWD offset(SI), Y; \
	VPADDD    (2*offset)(DI), Y, Y; \
	VMOVDQU   Y, (2*offset)(DI)

// func addWidened(to *uint32, from *uint16, n int)
TEXT ·addWidened(SB), NOSPLIT, $0-24
	MOVQ to+0(FP), DI
	MOVQ from+8(FP), SI
	MOVQ n+16(FP), CX

loop:
	PREFETCHT0 1024(SI)
	WIDEN(0, Y0)
	WIDEN(16, Y1)
	WIDEN(32, Y2)
	WIDEN(48, Y3)
	ADDQ $64, SI
	ADDQ $128, DI
	SUBQ $32, CX
	JNZ  loop
	VZEROUPPER
	RET

// func addShort(to, from *uint16, n int)
TEXT ·addShort(SB), NOSPLIT, $0-24
	MOVQ to+0(FP), DI
	MOVQ from+8(FP), SI
	MOVQ n+16(FP), CX

loop:
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	VPADDW  (DI), Y0, Y0
	VPADDW  32(DI), Y1, Y1
	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)
	ADDQ    $64, SI
	ADDQ    $64, DI
	SUBQ    $32, CX
	JNZ     loop
	VZEROUPPER
	RET
