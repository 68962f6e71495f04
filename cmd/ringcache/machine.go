package main

import (
	"math/bits"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/config"
)

const minMemoryLimit = 64 << 20

// Each tier allocates a table in proportion to its limit, and the memory tier maps four times its limit.
const maxMemoryLimit, maxDiskLimit = 8 << 40, 1 << 50

// getMachineMemory returns the memory limit of the process's cgroup, or the machine's memory if there is none.
func getMachineMemory() (config.ByteSize, error) {
	size, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return config.ByteSize(size), err
}

// getFreeDiskSpace returns the bytes available in the file system of directory, rounded down to a power of two so that
// a limit derived from it rarely changes between runs.
func getFreeDiskSpace(directory string) (config.ByteSize, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return 0, err
	}
	return 1 << bits.Len64(status.Bavail*uint64(status.Bsize)/2), nil
}
