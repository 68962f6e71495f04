// Package descriptors keeps a server's clients from using all file descriptors of the process.
//
// The kernel assigns the lowest free number, so a new descriptor's number is a lower bound on those in use, whichever
// part of the process has opened them. The highest numbers below RLIMIT_NOFILE are a reserve, which no client's connection
// gets. Refusals and writes in progress can use its lowest quarter. The rest is for peers, the store and the disk tier.
package descriptors

import (
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// The reserve is one in reserveDivisor of the limit, and at least minReserve, unless that exceeds half of the limit. Descriptors
// that are in use when a client arrives count against that client, so the reserve covers only growth: the store's 2,048
// connections, and 1,024 more of peers.
const minReserve, reserveDivisor = 4096, 8

// getThresholds reads the limit each time, because prlimit can change that of a running process.
func getThresholds() (client, transient int) {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return computeThresholds(int(min(limit.Cur, math.MaxInt32)))
}

func computeThresholds(total int) (client, transient int) {
	reserve := min(total/2, max(minReserve, total/reserveDivisor))
	return total - reserve, total - reserve + reserve/4
}

// Class says what an accepted connection may be used for.
type Class int

// The classes, by ascending descriptor number.
const (
	// Client connections can stay open.
	Client Class = iota
	// Transient connections can stay open until their client has been refused.
	Transient
	// Reserved connections are only for peers.
	Reserved
)

// ClassifySocket returns the class of socket, which has just been accepted.
func ClassifySocket(socket syscall.RawConn) Class {
	number := math.MaxInt
	_ = socket.Control(func(descriptor uintptr) { number = int(descriptor) }) // A closed socket is Reserved.
	switch client, transient := getThresholds(); {
	case number < client:
		return Client
	case number < transient:
		return Transient
	}
	return Reserved
}

// getLowestFree duplicates socket to find the number. It returns math.MaxInt32 if none is free, or if socket is closed.
func getLowestFree(socket syscall.RawConn) int {
	lowest := math.MaxInt32
	_ = socket.Control(func(descriptor uintptr) {
		if number, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			lowest = number
			_ = unix.Close(number) // The socket stays open, so this cannot fail.
		}
	})
	return lowest
}

// CountFreeForClients returns an upper bound on the further connections of class Client. socket is any open one.
func CountFreeForClients(socket syscall.RawConn) int {
	client, _ := getThresholds()
	return max(client-getLowestFree(socket), 0)
}

// CanStartWrite reports whether a write from socket may open its spool file, or a connection to its path's owner.
func CanStartWrite(socket syscall.RawConn) bool {
	_, transient := getThresholds()
	return getLowestFree(socket) < transient
}
