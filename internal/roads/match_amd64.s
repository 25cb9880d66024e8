//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each lane takes every eighth piece of a probe's list, and keeps what matchAmong keeps.
#define BEST Y15
#define BEST_SEGMENT Y14
#define FITTEST Y13
#define FITTEST_SEGMENT Y12
#define RUNNER_UP Y11

#define PROBE SI
#define PIECES R8
#define NEAR R9
#define ENTRY R10
#define LEFT R11 // entries of the list
#define SCRATCH R12

// The scratch memory has these in every lane, since there are too few registers for them.
#define LOW_HALVES 0(SCRATCH) // of the probe's x and y, signed
#define HIGH_HALVES 32(SCRATCH)
#define REACH_SQUARED 64(SCRATCH)
#define WEIGHT 96(SCRATCH)

#define EIGHT(name, value) \
	DATA  name<>+0(SB)/8, $((value)*0x100000001)  \
	DATA  name<>+8(SB)/8, $((value)*0x100000001)  \
	DATA  name<>+16(SB)/8, $((value)*0x100000001) \
	DATA  name<>+24(SB)/8, $((value)*0x100000001) \
	GLOBL name<>(SB), RODATA|NOPTR, $32

// nothing is the score and the misfit of a segment that is no candidate. Adding a margin to it does not overflow.
#define NOTHING 0x3fffffff
EIGHT(nothing, NOTHING)
EIGHT(zero, 0)
EIGHT(ones, 1)
EIGHT(knee, const_turnKnee)
EIGHT(worstAllowed, const_worstMisfit-1)
EIGHT(perSpeed, const_costPerSpeed)
EIGHT(mostPrior, const_mostPrior)
EIGHT(margin, const_closeMargin)

DATA  laneNumbers<>+0(SB)/8, $0x0000000200000001
DATA  laneNumbers<>+8(SB)/8, $0x0000000400000003
DATA  laneNumbers<>+16(SB)/8, $0x0000000600000005
DATA  laneNumbers<>+24(SB)/8, $0x0000000800000007
GLOBL laneNumbers<>(SB), RODATA|NOPTR, $32

// LOAD puts the first halves of the pieces at entries i and i+4 in one register, and their second halves in another.
#define LOAD(i, firstX, firstY, secondX, secondY) \
	MOVL        (4*i)(ENTRY), AX                       \
	MOVL        (4*i+16)(ENTRY), BX                    \
	SHLQ        $5, AX                                 \
	SHLQ        $5, BX                                 \
	VMOVDQU     (PIECES)(AX*1), firstX                 \
	VMOVDQU     16(PIECES)(AX*1), secondX              \
	VINSERTI128 $1, (PIECES)(BX*1), firstY, firstY     \
	VINSERTI128 $1, 16(PIECES)(BX*1), secondY, secondY

// TRANSPOSE turns four registers with four words of a piece in each half into one register for each word. It uses Y8 and Y9.
#define TRANSPOSE(a, b, c, d) \
	VPUNPCKLDQ  b, a, Y8  \
	VPUNPCKHDQ  b, a, Y9  \
	VPUNPCKLDQ  d, c, b   \
	VPUNPCKHDQ  d, c, d   \
	VPUNPCKLQDQ b, Y8, a  \
	VPUNPCKHQDQ b, Y8, b  \
	VPUNPCKLQDQ d, Y9, c  \
	VPUNPCKHQDQ d, Y9, d

// GAUGE leaves gauge.at in offset, and spoils per.
#define GAUGE(per, offset) \
	VPMADDWD LOW_HALVES, per, Y8   \
	VPMADDWD HIGH_HALVES, per, per \
	VPADDD   Y8, offset, offset    \
	VPSLLD   $16, per, per         \
	VPADDD   per, offset, offset

// TURN replaces t with its cost. It uses Y8.
#define TURN(t) \
	VPADDD  t, t, Y8          \
	VPADDD  Y8, t, t          \
	VPSRAD  $3, t, t          \
	VPADDD  knee<>(SB), t, t  \
	VPMINSD Y8, t, t

#define NOTHING_WHERE(mask, v) VPBLENDVB mask, nothing<>(SB), v, v

// LEAST puts the least lane of v in every lane of out. It uses Y8.
#define LEAST(v, out) \
	VPERM2I128 $1, v, v, Y8     \
	VPMINSD    Y8, v, out       \
	VPSHUFD    $0x4e, out, Y8   \
	VPMINSD    Y8, out, out     \
	VPSHUFD    $0xb1, out, Y8   \
	VPMINSD    Y8, out, out

#define FETCH(entry) \
	MOVL       entry, AX \
	SHLQ       $5, AX    \
	PREFETCHT0 (PIECES)(AX*1)

// func matchAVX2(r *rule, pieces []piece, near []uint32, probes []probe, matches []Match)
TEXT ·matchAVX2(SB), NOSPLIT, $160-104
	MOVQ         r+0(FP), AX
	MOVQ         pieces_base+8(FP), PIECES
	MOVQ         near_base+32(FP), NEAR
	MOVQ         probes_base+56(FP), PROBE
	MOVQ         probes_len+64(FP), CX
	MOVQ         matches_base+80(FP), DI
	LEAQ         31(SP), SCRATCH
	ANDQ         $~31, SCRATCH
	VPBROADCASTD rule_reachSquared(AX), Y0
	VPBROADCASTD rule_weight(AX), Y1
	VMOVDQA      Y0, REACH_SQUARED
	VMOVDQA      Y1, WEIGHT

	// Ask for the first two batches of every list before waiting for any. Every other piece will do, since most share a cache line with a neighbour.
	MOVQ PROBE, R13
	MOVQ CX, DX

prefetch:
	MOVL probe_first(R13), AX
	LEAQ (NEAR)(AX*4), ENTRY
	FETCH(0(ENTRY))
	FETCH(8(ENTRY))
	FETCH(16(ENTRY))
	FETCH(24(ENTRY))
	FETCH(32(ENTRY))
	FETCH(40(ENTRY))
	FETCH(48(ENTRY))
	FETCH(56(ENTRY))
	ADDQ $probe__size, R13
	DECQ DX
	JNZ  prefetch

probe:
	MOVL $const_Unmatched, DX
	MOVL probe_first(PROBE), AX
	MOVL probe_end(PROBE), LEFT
	SUBL AX, LEFT
	JZ   matched
	LEAQ (NEAR)(AX*4), ENTRY

	// A negative low half borrows from the high one.
	VPBROADCASTD probe_x(PROBE), Y0
	VPBROADCASTD probe_y(PROBE), Y1
	VPSLLD       $16, Y1, Y2
	VPBLENDW     $0xaa, Y2, Y0, Y2
	VPSRLD       $16, Y0, Y0
	VPBLENDW     $0xaa, Y1, Y0, Y0
	VPSRAW       $15, Y2, Y1
	VPSUBW       Y1, Y0, Y0
	VMOVDQA      Y2, LOW_HALVES
	VMOVDQA      Y0, HIGH_HALVES

	VMOVDQU nothing<>(SB), BEST
	VMOVDQA BEST, BEST_SEGMENT
	VMOVDQA BEST, FITTEST
	VMOVDQA BEST, FITTEST_SEGMENT
	VMOVDQA BEST, RUNNER_UP

pieces:
	LOAD(0, X0, Y0, X4, Y4)
	LOAD(1, X1, Y1, X5, Y5)
	LOAD(2, X2, Y2, X6, Y6)
	LOAD(3, X3, Y3, X7, Y7)
	TRANSPOSE(Y0, Y1, Y2, Y3)
	TRANSPOSE(Y4, Y5, Y6, Y7)
	GAUGE(Y0, Y1)             // along
	GAUGE(Y2, Y3)             // right

	VPBROADCASTD probe_bearing(PROBE), Y0
	VPMADDWD     Y0, Y4, Y4
	VPSRAD       $14, Y4, Y4              // dot
	VPBROADCASTD probe_setback(PROBE), Y0
	VPMADDWD     Y0, Y4, Y0
	VPSUBD       Y0, Y1, Y1
	VPABSD       Y1, Y1
	VPMAXSD      Y5, Y1, Y1
	VPSUBD       Y5, Y1, Y1
	VPSRLD       $const_stepBits, Y1, Y1  // beyond
	VPABSD       Y3, Y0
	VPSRLD       $const_stepBits, Y0, Y0  // aside
	VPMADDWD     Y1, Y1, Y1
	VPMADDWD     Y0, Y0, Y0
	VPADDD       Y1, Y0, Y0
	VPADDD       Y1, Y0, Y0               // square

	// Y1 is the misfit by distance, which is nothing out of reach and past the list's end.
	VPMULLD      WEIGHT, Y0, Y1
	VPSRLD       $const_weightBits, Y1, Y1
	VPCMPGTD     REACH_SQUARED, Y0, Y0
	VMOVD        LEFT, X2
	VPBROADCASTD X2, Y2
	VMOVDQU      laneNumbers<>(SB), Y5
	VPCMPGTD     Y2, Y5, Y2
	VPOR         Y2, Y0, Y10

	// Y0 is the forward misfit, and Y2 the backward one.
	VPBROADCASTD probe_straight(PROBE), Y2
	VPSUBD       Y4, Y2, Y0
	VPADDD       Y4, Y2, Y2
	TURN(Y0)
	TURN(Y2)
	VPSRAD       $31, Y3, Y4
	VPCMPGTD     zero<>(SB), Y3, Y3
	VPSUBD       Y4, Y0, Y0
	VPSUBD       Y3, Y2, Y2
	VPADDD       Y1, Y0, Y0
	VPADDD       Y1, Y2, Y2
	VPCMPGTD     worstAllowed<>(SB), Y0, Y3
	VPCMPGTD     worstAllowed<>(SB), Y2, Y4
	VPAND        ones<>(SB), Y7, Y5
	VPCMPEQD     zero<>(SB), Y5, Y5         // one-way
	VPOR         Y10, Y3, Y3
	VPOR         Y10, Y4, Y4
	VPOR         Y5, Y4, Y4
	NOTHING_WHERE(Y3, Y0)
	NOTHING_WHERE(Y4, Y2)

	// Only the better direction can win: Y7 is its segment, and Y1 its misfit. The other can only make a close call.
	VPCMPGTD Y2, Y0, Y3
	VPSRLD   $1, Y7, Y7
	VPSUBD   Y3, Y7, Y7
	VPMINSD  Y2, Y0, Y1
	VPMAXSD  Y2, Y0, Y0
	VPMINSD  Y0, RUNNER_UP, RUNNER_UP

	// Y0 is its score.
	VPBROADCASTD probe_speed(PROBE), Y0
	VPSUBUSW     Y6, Y0, Y0
	VPMADDWD     perSpeed<>(SB), Y0, Y0
	VPSRLD       $16, Y6, Y6
	VPADDD       Y6, Y0, Y0
	VPMINSD      mostPrior<>(SB), Y0, Y0
	VPADDD       Y1, Y0, Y0

	// An equal score wins if its segment is lower.
	VPCMPGTD  Y7, BEST_SEGMENT, Y2
	VPSUBD    Y2, BEST, Y2
	VPCMPGTD  Y0, Y2, Y2
	VPMINSD   Y0, BEST, BEST
	VPBLENDVB Y2, Y7, BEST_SEGMENT, BEST_SEGMENT

	// Equal misfits of two segments are a close call, whichever is kept.
	VPCMPEQD  Y7, FITTEST_SEGMENT, Y2
	VPMAXSD   Y1, FITTEST, Y3
	NOTHING_WHERE(Y2, Y3)
	VPMINSD   Y3, RUNNER_UP, RUNNER_UP
	VPCMPGTD  Y1, FITTEST, Y2
	VPMINSD   Y1, FITTEST, FITTEST
	VPBLENDVB Y2, Y7, FITTEST_SEGMENT, FITTEST_SEGMENT

	ADDQ $(4*const_lanes), ENTRY
	SUBL $const_lanes, LEFT
	JG   pieces

	LEAST(BEST, Y0)
	LEAST(FITTEST, Y1)
	VPCMPGTD Y0, BEST, Y2
	NOTHING_WHERE(Y2, BEST_SEGMENT)
	LEAST(BEST_SEGMENT, Y2)

	// It is a close call if some lane has a second segment within the margin of the least misfit, or a first that is not the chosen one.
	VPADDD    margin<>(SB), Y1, Y1
	VPCMPEQD  Y2, FITTEST_SEGMENT, Y3
	VPBLENDVB Y3, RUNNER_UP, FITTEST, Y3
	VPCMPGTD  Y3, Y1, Y3
	VPMOVMSKB Y3, BX
	VMOVD     X2, AX
	NEGL      BX
	ADCL      AX, AX
	VMOVD     X0, BX
	CMPL      BX, $NOTHING
	CMOVLLT   AX, DX

matched:
	MOVL DX, (DI)
	ADDQ $4, DI
	ADDQ $probe__size, PROBE
	DECQ CX
	JNZ  probe
	VZEROUPPER
	RET
