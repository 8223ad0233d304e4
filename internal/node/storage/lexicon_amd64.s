#include "textflag.h"

// These do what splitGroup and joinGroup do, a vector at a time. A macro's arguments are the
// instructions for one size of word, that size, and the number of such words in a vector.

#define SPLIT(MUL, SHIFT, DROPPED, GATHER, EQUAL, COMPRESS, NARROW, SIZE, LANES) \
	MOVQ words+0(FP), BX \
	MOVQ src+8(FP), SI \
	MOVQ found+16(FP), DX \
	MOVQ left+24(FP), DI \
	XORL R8, R8 \
	XORL CX, CX \
next: \
	VMOVDQU64 (SI), Z1 \
	MUL Z0, Z1, Z2 \
	SHIFT $DROPPED, Z2, Z2 \
	KXNORW K0, K0, K1 \
	VPXOR X3, X3, X3 \
	GATHER (BX)(Z2*SIZE), K1, Z3 \
	EQUAL Z1, Z3, K2 \
	KNOTW K2, K3 \
	COMPRESS Z2, K2, Z2 \
	COMPRESS Z1, K3, Z1 \
	NARROW Z2, (DX) \
	VMOVDQU64 Z1, (DI) \
	KMOVW K2, AX \
	POPCNTL AX, R9 \
	SHLQ CX, AX \
	ORQ AX, R8 \
	LEAQ (DX)(R9*2), DX \
	NEGQ R9 \
	LEAQ 64(DI)(R9*SIZE), DI \
	ADDQ $64, SI \
	ADDL $LANES, CX \
	CMPL CX, $64 \
	JB next \
	VZEROUPPER

#define JOIN(WIDEN, EXPAND, GATHER, SIZE, LANES) \
	MOVQ words+0(FP), BX \
	MOVQ dst+8(FP), DI \
	MOVQ found+16(FP), DX \
	MOVQ left+24(FP), SI \
	MOVQ known+32(FP), R8 \
	MOVL $SIZE, R10 \
next: \
	MOVL R8, AX \
	ANDL $(1<<LANES-1), AX \
	KMOVW AX, K1 \
	KNOTW K1, K2 \
	POPCNTL AX, CX \
	MOVL $1, AX \
	SHLL CX, AX \
	DECL AX \
	KMOVW AX, K3 \
	WIDEN (DX), K3, Z2 \
	EXPAND Z2, K1, Z2 \
	VPXOR X1, X1, X1 \
	EXPAND (SI), K2, Z1 \
	GATHER (BX)(Z2*SIZE), K1, Z1 \
	VMOVDQU64 Z1, (DI) \
	LEAQ (DX)(CX*2), DX \
	NEGQ CX \
	LEAQ 64(SI)(CX*SIZE), SI \
	ADDQ $64, DI \
	SHRQ $LANES, R8 \
	DECL R10 \
	JNZ next \
	VZEROUPPER \
	RET

// func splitLong(words, src, found, left unsafe.Pointer) (known uint64)
TEXT ·splitLong(SB), NOSPLIT, $0-40
	MOVQ $0x9e3779b97f4a7c15, AX
	VPBROADCASTQ AX, Z0
	SPLIT(VPMULLQ, VPSRLQ, 50, VPGATHERQQ, VPCMPEQQ, VPCOMPRESSQ, VPMOVQW, 8, 8)
	MOVQ R8, known+32(FP)
	RET

// func splitShort(words, src, found, left unsafe.Pointer) (known uint64)
TEXT ·splitShort(SB), NOSPLIT, $0-40
	MOVL $0x9e3779b9, AX
	VPBROADCASTD AX, Z0
	SPLIT(VPMULLD, VPSRLD, 16, VPGATHERDD, VPCMPEQD, VPCOMPRESSD, VPMOVDW, 4, 16)
	MOVQ R8, known+32(FP)
	RET

// func joinLong(words, dst, found, left unsafe.Pointer, known uint64)
TEXT ·joinLong(SB), NOSPLIT, $0-40
	JOIN(VPMOVZXWQ.Z, VPEXPANDQ, VPGATHERQQ, 8, 8)

// func joinShort(words, dst, found, left unsafe.Pointer, known uint64)
TEXT ·joinShort(SB), NOSPLIT, $0-40
	JOIN(VPMOVZXWD.Z, VPEXPANDD, VPGATHERDD, 4, 16)
