#include "textflag.h"

// func runCompiled(code *byte, s *machineState) (ok bool)
TEXT ·runCompiled(SB), NOSPLIT, $8-17
	MOVQ code+0(FP), AX
	MOVQ s+8(FP), CX
	MOVQ BP, 0(SP)
	MOVQ CX, BP
	CALL AX
	MOVQ 0(SP), BP
	MOVB AX, ok+16(FP)
	RET
