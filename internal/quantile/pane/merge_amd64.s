//go:build !purego

#include "textflag.h"

DATA backwards<>+0(SB)/8, $0x18191a1b1c1d1e1f
DATA backwards<>+8(SB)/8, $0x1011121314151617
DATA backwards<>+16(SB)/8, $0x08090a0b0c0d0e0f
DATA backwards<>+24(SB)/8, $0x0001020304050607
GLOBL backwards<>(SB), RODATA|NOPTR, $32

// MASK_NEXT sets AX to min(count, 32) and K7 to a mask of that many lanes, and subtracts AX from count.
#define MASK_NEXT(count) \
	MOVL    $32, AX     \
	CMPQ    count, AX   \
	CMOVQLT count, AX   \
	SUBQ    AX, count   \
	BZHIL   AX, R12, BX \
	KMOVD   BX, K7

// LOAD loads the next 32 speeds of the list at SI, padded with a value greater than all speeds.
#define LOAD(z) \
	MASK_NEXT(CX)              \
	VMOVDQA32 Z16, z       \
	VMOVDQU16 (SI), K7, z  \
	LEAQ      (SI)(AX*2), SI

// EXCHANGE puts the lesser of each lane and its partner in t first, and the greater in the lanes of k.
#define EXCHANGE(z, t, k) \
	VPMINUW   z, t, Z24    \
	VPMAXUW   z, t, k, Z24 \
	VMOVDQA32 Z24, z

// SORT puts a bitonic sequence in ascending order.
#define SORT(z, t) \
	VSHUFI64X2 $0x4e, z, z, t \
	EXCHANGE(z, t, K1)        \
	VSHUFI64X2 $0xb1, z, z, t \
	EXCHANGE(z, t, K2)        \
	VPSHUFD    $0x4e, z, t    \
	EXCHANGE(z, t, K3)        \
	VPSHUFD    $0xb1, z, t    \
	EXCHANGE(z, t, K4)        \
	VPSHUFB    Z25, z, t      \
	EXCHANGE(z, t, K5)

#define MASK(bits, k) \
	MOVL  $bits, AX \
	KMOVD AX, k

DATA neighbours<>+0(SB)/8, $0x0504070601000302
DATA neighbours<>+8(SB)/8, $0x0d0c0f0e09080b0a
GLOBL neighbours<>(SB), RODATA|NOPTR, $16

// A bitonic merge. Z18 holds the 32 greatest speeds taken so far. Each iteration takes 32 more from
// the list whose next speed is less, and writes the lesser half of the 64.
//
// func mergeAVX512(dst, a *reading.Speed, aCount int, b *reading.Speed, bCount int)
TEXT ·mergeAVX512(SB), NOSPLIT, $0-40
	MOVQ            dst+0(FP), DI
	MOVQ            a+8(FP), SI
	MOVQ            aCount+16(FP), CX
	MOVQ            b+24(FP), R8
	MOVQ            bCount+32(FP), R9
	LEAQ            (CX)(R9*1), DX
	LEAQ            ·padding(SB), R13
	MOVL            $-1, R12
	VPBROADCASTD    R12, Z16
	VPMOVZXBW       backwards<>(SB), Z17
	VBROADCASTI32X4 neighbours<>(SB), Z25
	MASK(0xffff0000, K1)
	MASK(0xff00ff00, K2)
	MASK(0xf0f0f0f0, K3)
	MASK(0xcccccccc, K4)
	MASK(0xaaaaaaaa, K5)
	LOAD(Z18)

round:
	// Swap the lists if the other's next speed is less. A list that has ended points at the padding.
	TESTQ   CX, CX
	CMOVQEQ R13, SI
	MOVWLZX (SI), AX
	MOVWLZX (R8), BX
	MOVQ    SI, R10
	MOVQ    CX, R11
	CMPL    BX, AX
	CMOVQCS R8, SI
	CMOVQCS R9, CX
	CMOVQCS R10, R8
	CMOVQCS R11, R9

	LOAD(Z19)
	VPERMW  Z19, Z17, Z19
	VPMINUW Z18, Z19, Z20
	VPMAXUW Z18, Z19, Z18
	SORT(Z18, Z22)
	SORT(Z20, Z21)
	MASK_NEXT(DX)
	VMOVDQU16 Z20, K7, (DI)
	ADDQ      $64, DI
	TESTQ     DX, DX
	JNZ       round
	RET

DATA mirror<>+0(SB)/8, $0x09080b0a0d0c0f0e
DATA mirror<>+8(SB)/8, $0x0100030205040706
GLOBL mirror<>(SB), RODATA|NOPTR, $16

// POINT_AT_TAIL points a list at its tail when less than a block is left, and at the padding when nothing is.
#define POINT_AT_TAIL(list, count, tail) \
	CMPQ    count, $16   \
	CMOVQLT tail, list   \
	TESTQ   count, count \
	CMOVQLE R13, list

// LOAD_BLOCK loads the next block of the list at SI.
#define LOAD_BLOCK(y) \
	VMOVDQU (SI), y \
	ADDQ    $32, SI \
	SUBQ    $16, CX \
	POINT_AT_TAIL(SI, CX, R10)

// SWAP exchanges two registers if the carry is set.
#define SWAP(one, other) \
	MOVQ    one, AX    \
	CMOVQCS other, one \
	CMOVQCS AX, other

// SORT_BLOCK is SORT for a block.
#define SORT_BLOCK(y, t, u) \
	VPERMQ   $0x4e, y, t    \
	VPMAXUW  y, t, u        \
	VPMINUW  y, t, y        \
	VPBLENDD $0xf0, u, y, y \
	VPSHUFD  $0x4e, y, t    \
	VPMAXUW  y, t, u        \
	VPMINUW  y, t, y        \
	VPBLENDD $0xcc, u, y, y \
	VPSHUFD  $0xb1, y, t    \
	VPMAXUW  y, t, u        \
	VPMINUW  y, t, y        \
	VPBLENDD $0xaa, u, y, y \
	VPSHUFB  Y8, y, t       \
	VPMAXUW  y, t, u        \
	VPMINUW  y, t, y        \
	VPBLENDW $0xaa, u, y, y

// The same merge, sixteen speeds at a time. Y0 holds the greatest.
//
// func mergeAVX2(dst, a *reading.Speed, aCount int, b *reading.Speed, bCount int, tails *[3]block)
TEXT ·mergeAVX2(SB), NOSPLIT, $0-48
	MOVQ           dst+0(FP), DI
	MOVQ           a+8(FP), SI
	MOVQ           aCount+16(FP), CX
	MOVQ           b+24(FP), R8
	MOVQ           bCount+32(FP), R9
	MOVQ           tails+40(FP), R10
	LEAQ           32(R10), R11
	LEAQ           64(R10), R12
	LEAQ           (CX)(R9*1), DX
	LEAQ           ·padding(SB), R13
	VBROADCASTI128 neighbours<>(SB), Y8
	VBROADCASTI128 mirror<>(SB), Y9
	POINT_AT_TAIL(SI, CX, R10)
	POINT_AT_TAIL(R8, R9, R11)
	LOAD_BLOCK(Y0)

round:
	MOVWLZX (SI), AX
	MOVWLZX (R8), BX
	CMPL    BX, AX
	SWAP(SI, R8)
	SWAP(CX, R9)
	SWAP(R10, R11)

	LOAD_BLOCK(Y1)
	VPSHUFB Y9, Y1, Y1
	VPERMQ  $0x4e, Y1, Y1
	VPMINUW Y0, Y1, Y2
	VPMAXUW Y0, Y1, Y0
	SORT_BLOCK(Y0, Y3, Y4)
	SORT_BLOCK(Y2, Y5, Y6)
	SUBQ    $16, DX
	CMOVQLT R12, DI
	VMOVDQU Y2, (DI)
	LEAQ    32(DI), DI
	JGT     round
	VZEROUPPER
	RET
