//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func selectAVX512(terms *term, count int, room, speeds *reading.Speed, x, y *uint16, n int) (done, moving, stopped int, inside, doubtful uint32)
TEXT ·selectAVX512(SB), NOSPLIT, $0-88
	MOVQ         count+8(FP), R8
	IMULQ        $term__size, R8
	ADDQ         terms+0(FP), R8    // the end of the terms
	MOVQ         room+16(FP), DI
	MOVQ         speeds+24(FP), R9
	MOVQ         x+32(FP), R10
	MOVQ         y+40(FP), R11
	MOVL         $const_middle, AX
	VPBROADCASTW AX, Z16
	MOVL         $const_doubtWidth, AX
	VPBROADCASTW AX, Z17
	XORQ         CX, CX             // points done
	XORQ         R12, R12           // moving
	XORQ         R13, R13           // moving or stopped

batch:
	MOVQ        n+48(FP), AX
	SUBQ        CX, AX
	MOVL        $const_batch, BX
	CMPQ        AX, BX
	CMOVQGT     BX, AX
	MOVL        $-1, R15
	BZHIL       AX, R15, R15        // the points that exist
	KMOVD       R15, K1
	VMOVDQU16.Z (R10)(CX*2), K1, Z18
	VMOVDQU16.Z (R11)(CX*2), K1, Z20
	VMOVDQU16.Z (R9)(CX*2), K1, Z21
	PREFETCHT1  256(R10)(CX*2)
	PREFETCHT1  256(R11)(CX*2)
	PREFETCHT1  256(R9)(CX*2)
	VPXORD      Z16, Z18, Z18       // x and y from the middle
	VPXORD      Z16, Z20, Z19
	VMOVDQA32   Z17, Z25            // the least d that is not negative
	XORL        BX, BX              // inside
	XORL        DX, DX              // odd
	MOVQ        terms+0(FP), SI

term:
	VPBROADCASTW term_a(SI), Z22
	VPBROADCASTW term_b(SI), Z23
	VPBROADCASTW term_offset(SI), Z24
	VPMULHW      Z18, Z22, Z22
	VPMULHW      Z19, Z23, Z23
	VPADDW       Z23, Z22, Z22
	VPSUBSW      Z24, Z22, Z22      // d
	VPMINUW      Z22, Z25, Z25
	VPCMPW       $5, Z17, Z22, K2   // d >= doubtWidth
	VPBROADCASTW term_foot(SI), Z23
	VPBROADCASTW term_head(SI), Z24
	VPCMPUW      $5, Z23, Z20, K2, K2 // y >= foot
	VPCMPUW      $2, Z24, Z20, K2, K2 // y <= head
	KMOVD        K2, AX
	XORL         AX, DX

	// At the end of a part, closing is 1 or 2: invert for 2, add to inside, and start again.
	MOVWLZX term_closing(SI), AX
	MOVL    AX, R14
	SHRL    $1, R14
	NEGL    R14
	XORL    R14, DX
	NEGL    AX
	SARL    $31, AX
	ANDL    DX, AX
	ORL     AX, BX
	XORL    AX, DX

	ADDQ $term__size, SI
	CMPQ SI, R8
	JCS  term

	ANDL     R15, BX
	VPCMPUW  $1, Z17, Z25, K1, K2   // 0 <= d < doubtWidth for some term
	KMOVD    K2, DX
	TESTL    DX, DX
	JNZ      done

	KMOVD       BX, K2
	VPTESTMW    Z21, Z21, K2, K2
	VPCOMPRESSW Z21, K2, Z21
	VMOVDQU16   Z21, (DI)(R12*2)
	KMOVD       K2, AX
	POPCNTL     AX, AX
	ADDQ        AX, R12
	POPCNTL     BX, AX
	ADDQ        AX, R13

	ADDQ $const_batch, CX
	CMPQ CX, n+48(FP)
	JLT  batch

done:
	MOVQ CX, done+56(FP)
	MOVQ R12, moving+64(FP)
	SUBQ R12, R13
	MOVQ R13, stopped+72(FP)
	MOVL BX, inside+80(FP)
	MOVL DX, doubtful+84(FP)
	RET
