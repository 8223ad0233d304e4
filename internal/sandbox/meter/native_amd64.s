#include "textflag.h"

// func enter(code *byte, guest unsafe.Pointer)
TEXT ·enter(SB), NOSPLIT|NOFRAME, $0-16
	MOVQ code+0(FP), CX
	MOVQ guest+8(FP), R15
	JMP  CX
