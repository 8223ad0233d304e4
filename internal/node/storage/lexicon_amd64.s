#include "textflag.h"

// These do what splitGroup does, a vector at a time. They look up all the words before they store any, so no load waits for a store.
// The macro's arguments are the instructions for one size of word, that size, and the number of such words in a vector.

#define SPLIT(MUL, SHIFT, DROPPED, GATHER, EQUAL, COMPRESS, NARROW, SIZE, LANES) \
	MOVQ words+0(FP), BX \
	MOVQ src+8(FP), SI \
	MOVQ found+16(FP), DX \
	MOVQ left+24(FP), DI \
	XORL R8, R8 \
	XORL CX, CX \
look: \
	VMOVDQU64 (SI)(CX*SIZE), Z1 \
	MUL Z0, Z1, Z2 \
	SHIFT $DROPPED, Z2, Z2 \
	KXNORW K0, K0, K1 \
	VPXOR X3, X3, X3 \
	GATHER (BX)(Z2*SIZE), K1, Z3 \
	EQUAL Z1, Z3, K2 \
	KMOVW K2, AX \
	SHLQ CX, AX \
	ORQ AX, R8 \
	ADDL $LANES, CX \
	CMPL CX, $64 \
	JB look \
	XORL CX, CX \
store: \
	MOVQ R8, AX \
	SHRQ CX, AX \
	ANDL $(1<<LANES-1), AX \
	KMOVW AX, K2 \
	KNOTW K2, K3 \
	VMOVDQU64 (SI)(CX*SIZE), Z1 \
	MUL Z0, Z1, Z2 \
	SHIFT $DROPPED, Z2, Z2 \
	COMPRESS Z2, K2, Z2 \
	COMPRESS Z1, K3, Z1 \
	NARROW Z2, (DX) \
	VMOVDQU64 Z1, (DI) \
	POPCNTL AX, AX \
	LEAQ (DX)(AX*2), DX \
	NEGQ AX \
	LEAQ 64(DI)(AX*SIZE), DI \
	ADDL $LANES, CX \
	CMPL CX, $64 \
	JB store \
	VZEROUPPER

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
