#include "textflag.h"

// func findBestSeeds(hashes *[8]uint64, seeds []uint64, indexes *[8]uint32)
//
// Each lane is computeScore for one hash. The 128-bit product comes from four of 32 by 32 bits.
TEXT ·findBestSeeds(SB), NOSPLIT, $0-40
	MOVQ hashes+0(FP), AX
	MOVQ seeds_base+8(FP), SI
	MOVQ seeds_len+16(FP), CX
	VMOVDQU64 (AX), Z0

	MOVQ         $0x7f4a7c15, AX
	VPBROADCASTQ AX, Z1                  // the low half of the first factor
	MOVQ         $0x9e3779b9, AX
	VPBROADCASTQ AX, Z2                  // its high half
	MOVQ         $0xd6e8feb86659fd93, AX
	VPBROADCASTQ AX, Z3                  // the second factor
	MOVQ         $0xffffffff, AX
	VPBROADCASTQ AX, Z4
	MOVQ         $0xaaaa, AX
	KMOVW        AX, K2                  // the high half of each lane
	VPXORQ       Z5, Z5, Z5              // the best scores
	VPXORQ       Z6, Z6, Z6              // their indexes
	XORQ         BX, BX

loop:
	VPXORQ.BCST  (SI)(BX*8), Z0, Z7
	VPSRLQ       $32, Z7, Z8
	VPMULUDQ     Z1, Z7, Z9      // low * low
	VPMULUDQ     Z2, Z7, Z10     // low * high
	VPMULUDQ     Z1, Z8, Z11     // high * low
	VPMULUDQ     Z2, Z8, Z12     // high * high
	VPSRLQ       $32, Z9, Z7
	VPADDQ       Z7, Z11, Z11
	VPANDQ       Z4, Z11, Z7
	VPADDQ       Z7, Z10, Z10    // bits 32 to 63 of the product, and their carry
	VPSRLQ       $32, Z11, Z11
	VPADDQ       Z11, Z12, Z12
	VPSRLQ       $32, Z10, Z7
	VPADDQ       Z7, Z12, Z12    // the high 64 bits
	VPSHUFD      $0xa0, Z10, K2, Z9 // the low 64 bits
	VPXORQ       Z9, Z12, Z7
	VPMULLQ      Z3, Z7, Z7
	VPCMPUQ      $1, Z7, Z5, K1  // best < score
	VPMAXUQ      Z7, Z5, Z5
	VPBROADCASTQ BX, K1, Z6
	INCQ         BX
	CMPQ         BX, CX
	JCS          loop

	MOVQ    indexes+32(FP), AX
	VPMOVQD Z6, (AX)
	VZEROUPPER
	RET
