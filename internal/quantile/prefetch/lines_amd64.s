//go:build !purego

#include "textflag.h"

// func lines(first unsafe.Pointer)
TEXT ·lines(SB), NOSPLIT, $0-8
	MOVQ       first+0(FP), AX
	PREFETCHT1 (AX)
	PREFETCHT1 64(AX)
	PREFETCHT1 128(AX)
	PREFETCHT1 192(AX)
	RET

// func line(p unsafe.Pointer)
TEXT ·line(SB), NOSPLIT, $0-8
	MOVQ       p+0(FP), AX
	PREFETCHT1 (AX)
	RET
