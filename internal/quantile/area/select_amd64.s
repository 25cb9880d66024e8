//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define LOOKAHEAD 8 // batches between the one being tested and the one being fetched
#define LENGTH 8 // of a slice
#define MATCH(field) (job_match+field)(R9)
#define PROGRESS(field) (Selection_progress+field)(R12)

// PREFETCH_NEXT prefetches the batch of job R10 at point R11, and moves those on to the next, or stays in the last job.
#define PREFETCH_NEXT \
	MOVQ       job_x(R10), AX                \
	PREFETCHT0 (AX)(R11*2)                   \
	MOVQ       job_y(R10), AX                \
	PREFETCHT0 (AX)(R11*2)                   \
	PREFETCHT0 62(AX)(R11*2)                 \
	MOVQ       job_speeds(R10), AX           \
	PREFETCHT0 (AX)(R11*2)                   \
	MOVQ       job_attributes(R10), AX       \
	PREFETCHT0 (AX)(R11*2)                   \
	MOVQ       (job_clip+Clip_terms)(R10), AX \
	PREFETCHT0 32(AX)                        \
	XORL       BX, BX                        \
	LEAQ       job__size(R10), AX            \
	CMPQ       R10, last-8(SP)               \
	CMOVQEQ    R10, AX                       \
	ADDQ       $const_batch, R11             \
	CMPQ       R11, (job_speeds+LENGTH)(R10) \
	CMOVQGE    BX, R11                       \
	CMOVQGE    AX, R10

// END_PART ends a part if the term at SI does: it inverts the parity DX for a closing of 2, adds it to BX, and clears it.
#define END_PART \
	MOVWLZX term_closing(SI), AX \
	MOVL    AX, R14              \
	SHRL    $1, R14              \
	NEGL    R14                  \
	XORL    R14, DX              \
	NEGL    AX                   \
	SARL    $31, AX              \
	ANDL    DX, AX               \
	ORL     AX, BX               \
	XORL    AX, DX

// LOAD_PROGRESS loads the progress of the selection at R12: job R9, point CX, moving DI and taken R13. It starts the prefetching.
#define LOAD_PROGRESS \
	MOVQ  (Selection_jobs+LENGTH)(R12), AX \
	DECQ  AX                               \
	IMULQ $job__size, AX                   \
	ADDQ  Selection_jobs(R12), AX          \
	MOVQ  AX, last-8(SP)                   \
	MOVQ  PROGRESS(progress_job), R9       \
	IMULQ $job__size, R9                   \
	ADDQ  Selection_jobs(R12), R9          \
	MOVQ  PROGRESS(progress_point), CX     \
	MOVQ  PROGRESS(progress_moving), DI    \
	MOVQ  PROGRESS(progress_taken), R13    \
	MOVQ  R9, R10                          \
	MOVQ  CX, R11                          \
	MOVL  $LOOKAHEAD, DX                   \
warm:                                      \
	PREFETCH_NEXT                                  \
	DECL  DX                               \
	JNZ   warm

// BATCH_MASK sets AX to the number of points in the batch, and R15 to a bit for each.
#define BATCH_MASK \
	MOVQ    (job_speeds+LENGTH)(R9), AX \
	SUBQ    CX, AX                      \
	MOVL    $const_batch, BX            \
	CMPQ    AX, BX                      \
	CMOVQGT BX, AX                      \
	MOVL    $-1, R15                    \
	BZHIL   AX, R15, R15

// NEXT goes on to the next batch or job. After the last, and at done, it saves the progress.
#define NEXT \
	ADDQ $const_batch, CX              \
	CMPQ CX, (job_speeds+LENGTH)(R9)   \
	JLT  batch                         \
	MOVQ DI, job_end(R9)               \
	INCQ PROGRESS(progress_job)        \
	XORL CX, CX                        \
	ADDQ $job__size, R9                \
	CMPQ R9, last-8(SP)                \
	JLS  job                           \
done:                                  \
	MOVQ CX, PROGRESS(progress_point)  \
	MOVQ DI, PROGRESS(progress_moving) \
	MOVQ R13, PROGRESS(progress_taken)

// BEYOND_512 sets a mask for those of the headings in Z23, among K1, that are outside a range.
#define BEYOND_512(first, span, mask) \
	VPBROADCASTW MATCH(first), Z24 \
	VPSUBW       Z24, Z23, Z22     \
	VPBROADCASTW MATCH(span), Z24  \
	VPCMPUW      $6, Z24, Z22, K1, mask

// func selectAVX512(s *Selection) (inside, uncertain uint32)
TEXT ·selectAVX512(SB), NOSPLIT, $8-16
	MOVQ         s+0(FP), R12
	LOAD_PROGRESS
	MOVL         $const_middle, AX
	VPBROADCASTW AX, Z16
	MOVL         $const_uncertainWidth, AX
	VPBROADCASTW AX, Z17
	MOVL         $1, AX
	VPBROADCASTW AX, Z28
	MOVL         $(1<<const_classBits-1), AX
	VPBROADCASTW AX, Z29

job:
	MOVQ         (job_clip+Clip_cover)(R9), AX
	VPBROADCASTW (Cover_scaleBits+scaleBits_x)(AX), Z26
	VPBROADCASTW (Cover_scaleBits+scaleBits_y)(AX), Z27
	MOVQ         (job_clip+Clip_terms+LENGTH)(R9), R8
	IMULQ        $term__size, R8
	ADDQ         (job_clip+Clip_terms)(R9), R8 // the end of its terms

batch:
	PREFETCH_NEXT
	BATCH_MASK
	KMOVD       R15, K1
	MOVQ        job_x(R9), AX
	VMOVDQU16.Z (AX)(CX*2), K1, Z18
	MOVQ        job_y(R9), AX
	VMOVDQU16.Z (AX)(CX*2), K1, Z20
	MOVQ        job_speeds(R9), AX
	VMOVDQU16.Z (AX)(CX*2), K1, Z21
	KXORD       K3, K3, K3    // the headings that are not sure
	CMPW        MATCH(Match_classes), $0
	JEQ         clip

	MOVQ         job_attributes(R9), AX
	VMOVDQU16.Z  (AX)(CX*2), K1, Z22
	VPSLLW       $const_cohortBits, Z22, Z23
	VPSRLW       $(const_cohortBits+const_classBits), Z23, Z23 // the heading
	VPANDD       Z29, Z22, Z22              // the class
	VPBROADCASTW MATCH(Match_classes), Z24
	VPSRLVW      Z22, Z24, Z24
	VPTESTMW     Z28, Z24, K1, K1
	VPBROADCASTW MATCH(Match_least), Z24
	VPCMPUW      $5, Z24, Z23, K1, K1
	BEYOND_512(Match_first, Match_span, K2)
	KANDND       K1, K2, K1
	BEYOND_512(Match_sureFirst, Match_sureSpan, K3)
	KMOVD        K1, R15

clip:
	VPSLLVW     Z26, Z18, Z18 // x and y, scaled and centred on 0
	VPSLLVW     Z27, Z20, Z19
	VPXORD      Z16, Z18, Z18
	VPXORD      Z16, Z19, Z19
	VMOVDQA32   Z17, Z25      // the least d that is not negative
	XORL        BX, BX        // inside
	XORL        DX, DX        // odd
	MOVQ        (job_clip+Clip_terms)(R9), SI

term:
	VPBROADCASTW term_a(SI), Z22
	VPBROADCASTW term_b(SI), Z23
	VPBROADCASTW term_offset(SI), Z24
	VPMULHW      Z18, Z22, Z22
	VPMULHW      Z19, Z23, Z23
	VPADDW       Z23, Z22, Z22
	VPSUBSW      Z24, Z22, Z22    // d
	VPMINUW      Z22, Z25, Z25
	VPCMPW       $5, Z17, Z22, K2 // d >= uncertainWidth
	CMPL         term_bottom(SI), $0xffff0000
	JEQ          flip             // every height is between bottom and top
	VPBROADCASTW term_bottom(SI), Z23
	VPBROADCASTW term_top(SI), Z24
	VPCMPUW      $5, Z23, Z20, K2, K2
	VPCMPUW      $2, Z24, Z20, K2, K2

flip:
	KMOVD K2, AX
	XORL  AX, DX

	END_PART
	ADDQ $term__size, SI
	CMPQ SI, R8
	JCS  term

	ANDL    R15, BX
	VPCMPUW $1, Z17, Z25, K1, K2 // 0 <= d < uncertainWidth for some term
	KMOVD   K2, DX
	KMOVD   K3, AX
	ANDL    BX, AX
	ORL     DX, AX
	JNZ     done

	KMOVD       BX, K2
	VPTESTMW    Z21, Z21, K2, K2
	VPCOMPRESSW Z21, K2, Z21
	MOVQ        Selection_buffer(R12), AX
	VMOVDQU16   Z21, (AX)(DI*2)
	KMOVD       K2, AX
	POPCNTL     AX, AX
	ADDQ        AX, DI
	POPCNTL     BX, AX
	ADDQ        AX, R13

	NEXT
	MOVL BX, inside+8(FP)
	MOVL DX, uncertain+12(FP)
	RET

// BITS sets AX to a bit for each word of two vectors of masks, and overwrites the first.
#define BITS(first, second) \
	VPACKSSWB second, first, first \
	VPERMQ    $0xd8, first, first  \
	VPMOVMSKB first, AX

// HALF tests 16 points against the term in Y9 to Y13. It sets flips, and lowers least to d.
#define HALF(x, y, height, least, flips) \
	VPMULHW  x, Y9, flips       \
	VPMULHW  y, Y10, Y15        \
	VPADDW   Y15, flips, flips  \
	VPSUBSW  Y11, flips, flips  \
	VPMINUW  flips, least, least \
	VPCMPGTW Y8, flips, flips   \
	VPMAXUW  height, Y12, Y15   \
	VPMINUW  Y13, Y15, Y15      \
	VPCMPEQW height, Y15, Y15   \
	VPAND    Y15, flips, flips

// CROSSES_PAGE sets bit 12 of DX if a whole batch of a column ends in another page than its AX points do.
#define CROSSES_PAGE(column) \
	MOVQ column(R9), SI       \
	LEAQ (SI)(CX*2), SI       \
	LEAQ -1(SI)(AX*2), BX     \
	ADDQ $(2*const_batch-1), SI \
	XORL BX, SI               \
	ORL  SI, DX

// PACK appends to the buffer at R14 those of the eight speeds at SI that the low byte of BX selects.
#define PACK(offset) \
	MOVBLZX BX, AX               \
	SHRL    $8, BX               \
	VMOVDQU offset(SI), X0       \
	SHLL    $4, AX               \
	VPSHUFB (R15)(AX*1), X0, X0  \
	VMOVDQU X0, (R14)(DI*2)      \
	POPCNTL AX, AX               \
	ADDQ    AX, DI

// BEYOND makes a word of result nonzero for each heading that is outside a range.
#define BEYOND(first, span, headings, result) \
	VPBROADCASTW MATCH(first), Y15      \
	VPSUBW       Y15, headings, result  \
	VPBROADCASTW MATCH(span), Y15       \
	VPSUBUSW     Y15, result, result

// MATCH_HALF tests the attributes of 16 readings at SI. It takes zeros in Y9, the bit of each class in Y10, and a mask for the class in Y11.
#define MATCH_HALF(offset, maybe, sure) \
	VMOVDQU      offset(SI)(CX*2), Y4          \
	VPSLLW       $const_cohortBits, Y4, Y5     \
	VPSRLW       $(const_cohortBits+const_classBits), Y5, Y5 \
	VPAND        Y11, Y4, Y4                   \
	VPSHUFB      Y4, Y10, Y4                   \
	VPBROADCASTW MATCH(Match_classes), Y15     \
	VPAND        Y15, Y4, Y4                   \
	VPCMPEQW     Y9, Y4, Y4                    \
	VPBROADCASTW MATCH(Match_least), Y15       \
	VPSUBUSW     Y5, Y15, Y15                  \
	VPOR         Y15, Y4, Y4                   \
	BEYOND(Match_first, Match_span, Y5, maybe) \
	VPOR         Y4, maybe, maybe              \
	VPCMPEQW     Y9, maybe, maybe              \
	BEYOND(Match_sureFirst, Match_sureSpan, Y5, sure) \
	VPCMPEQW     Y9, sure, sure

// func selectAVX2(s *Selection) (inside, uncertain uint32)
TEXT ·selectAVX2(SB), NOSPLIT, $16-16
	MOVQ         s+0(FP), R12
	LOAD_PROGRESS
	MOVL         $(const_uncertainWidth-1), AX
	VMOVD        AX, X8
	VPBROADCASTW X8, Y8

job:
	MOVQ  (job_clip+Clip_terms+LENGTH)(R9), R8
	IMULQ $term__size, R8
	ADDQ  (job_clip+Clip_terms)(R9), R8        // the end of its terms

batch:
	PREFETCH_NEXT
	BATCH_MASK
	XORL  DX, DX
	CROSSES_PAGE(job_x)
	CROSSES_PAGE(job_y)
	CROSSES_PAGE(job_speeds)
	CROSSES_PAGE(job_attributes)
	XORL  BX, BX     // inside
	TESTL $4096, DX
	MOVL  BX, DX     // odd
	JNZ   done

	MOVL $-1, sure-16(SP)
	CMPW MATCH(Match_classes), $0
	JEQ  clip

	VPXOR        Y9, Y9, Y9
	MOVQ         $0x8040201008040201, AX
	VMOVQ        AX, X10
	VPBROADCASTQ X10, Y10
	VPCMPEQW     Y11, Y11, Y11
	VPSRLW       $(16-const_classBits), Y11, Y11
	MOVQ         job_attributes(R9), SI
	MATCH_HALF(0, Y0, Y2)
	MATCH_HALF(32, Y1, Y3)
	BITS(Y0, Y1)
	ANDL         AX, R15
	BITS(Y2, Y3)
	MOVL         AX, sure-16(SP)

clip:
	MOVQ     job_x(R9), AX
	VMOVDQU  (AX)(CX*2), Y0
	VMOVDQU  32(AX)(CX*2), Y1
	MOVQ     job_y(R9), AX
	VMOVDQU  (AX)(CX*2), Y4
	VMOVDQU  32(AX)(CX*2), Y5
	MOVQ     (job_clip+Clip_cover)(R9), AX
	VMOVQ    (Cover_scaleBits+scaleBits_x)(AX), X9
	VMOVQ    (Cover_scaleBits+scaleBits_y)(AX), X10
	VPSLLW   X9, Y0, Y0
	VPSLLW   X9, Y1, Y1
	VPSLLW   X10, Y4, Y2
	VPSLLW   X10, Y5, Y3
	VPCMPEQW Y6, Y6, Y6 // with Y7, the least d that is not negative
	VPCMPEQW Y7, Y7, Y7
	VPSLLW   $15, Y6, Y9
	VPXOR    Y9, Y0, Y0
	VPXOR    Y9, Y1, Y1
	VPXOR    Y9, Y2, Y2
	VPXOR    Y9, Y3, Y3
	MOVQ     (job_clip+Clip_terms)(R9), SI

term:
	VPBROADCASTW term_a(SI), Y9
	VPBROADCASTW term_b(SI), Y10
	VPBROADCASTW term_offset(SI), Y11
	VPBROADCASTW term_bottom(SI), Y12
	VPBROADCASTW term_top(SI), Y13
	HALF(Y0, Y2, Y4, Y6, Y14)
	HALF(Y1, Y3, Y5, Y7, Y9)
	BITS(Y14, Y9)
	MOVWLZX      term_top(SI), R14 // a top below the bottom leaves no height
	CMPW         R14, term_bottom(SI)
	SBBL         R14, R14
	ANDNL        AX, R14, AX
	XORL         AX, DX
	END_PART
	ADDQ         $term__size, SI
	CMPQ         SI, R8
	JCS          term

	ANDL     R15, BX
	VPMINUW  Y8, Y6, Y0
	VPMINUW  Y8, Y7, Y1
	VPCMPEQW Y0, Y6, Y6
	VPCMPEQW Y1, Y7, Y7
	BITS(Y6, Y7)
	MOVL     AX, DX
	ANDL     R15, DX
	MOVL     sure-16(SP), AX
	ANDNL    BX, AX, AX
	ORL      DX, AX
	JNZ      done

	POPCNTL  BX, AX
	ADDQ     AX, R13
	MOVQ     job_speeds(R9), SI
	LEAQ     (SI)(CX*2), SI
	VPXOR    Y1, Y1, Y1
	VPCMPEQW (SI), Y1, Y0
	VPCMPEQW 32(SI), Y1, Y1
	BITS(Y0, Y1)
	ANDNL    BX, AX, BX // inside and moving
	MOVQ     Selection_buffer(R12), R14
	LEAQ     ·packings(SB), R15
	PACK(0)
	PACK(16)
	PACK(32)
	PACK(48)

	NEXT
	MOVL BX, inside+8(FP)
	MOVL DX, uncertain+12(FP)
	VZEROUPPER
	RET
