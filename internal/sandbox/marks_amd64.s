#include "textflag.h"

// func findMarks(marks *byte, n int, found *[mostMarks / 32]uint32) (groups uint64)
TEXT ·findMarks(SB), NOSPLIT, $0-32
	MOVQ marks+0(FP), SI
	MOVQ n+8(FP), CX
	MOVQ found+16(FP), DI
	XORL AX, AX
	XORL BX, BX
again:
	VMOVDQU (SI), Y0
	VPOR 32(SI), Y0, Y0
	VPOR 64(SI), Y0, Y0
	VPOR 96(SI), Y0, Y0
	VPOR 128(SI), Y0, Y0
	VPOR 160(SI), Y0, Y0
	VPOR 192(SI), Y0, Y0
	VPOR 224(SI), Y0, Y0
	VPTEST Y0, Y0
	JZ   next
	BTSQ BX, AX
#define TAKE(i) VMOVDQU (32*i)(SI), Y0; VPSLLW $7, Y0, Y0; VPMOVMSKB Y0, DX; MOVL DX, (4*i)(DI)
	TAKE(0); TAKE(1); TAKE(2); TAKE(3); TAKE(4); TAKE(5); TAKE(6); TAKE(7)
next:
	ADDQ $256, SI
	ADDQ $32, DI
	INCQ BX
	SUBQ $256, CX
	JG   again
	VZEROUPPER
	MOVQ AX, groups+24(FP)
	RET
