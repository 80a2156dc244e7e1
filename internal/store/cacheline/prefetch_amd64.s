#include "textflag.h"

// func prefetch(start unsafe.Pointer, bytes uintptr)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ bytes+8(FP), BX
	MOVQ BX, CX
	ADDQ AX, BX
	ANDQ $-64, AX
	CMPQ CX, $512
	JA   long

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         line
	RET

	// The second level of the cache can await more lines than the first. See journal/what-is-left-to-trim.md.
long:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         long
	RET
