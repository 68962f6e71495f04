package blockcache

import (
	"syscall"
	"testing"
)

func TestLowerLimitReturnsPagesToTheKernel(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 64 * mebibyte})
	putBlocks(cache, "small", 20000, 4096)
	for _, limit := range []int64{64 * mebibyte, 16 * mebibyte} {
		cache.SetMemoryLimit(limit)
		status, err := cache.arena.file.Stat()
		if err != nil {
			t.Fatal(err)
		}
		if resident := status.Sys().(*syscall.Stat_t).Blocks * 512; resident > limit || resident < limit*3/4 {
			t.Errorf("%d bytes are resident under a limit of %d", resident, limit)
		}
	}
}
