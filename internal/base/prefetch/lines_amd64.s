#include "textflag.h"

// func prefetchLines(start, end uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ end+8(FP), BX
	ANDQ $-64, AX

nextLine:
	// PREFETCHW (AX), which the assembler lacks.
	BYTE $0x0F; BYTE $0x0D; BYTE $0x08
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  nextLine
	RET
