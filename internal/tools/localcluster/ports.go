package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

const (
	// portStride is the distance between the first ports of two processes when Options.BasePort is set.
	portStride = 10
	// portsPerProcess covers a worker's S3, native and admin listeners.
	portsPerProcess = 3
	// Reserved ports lie below Linux's ephemeral range, so no outgoing connection takes the port of a stopped process.
	firstReservablePort, reservablePortCount = 28000, 4760
)

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func checkPortsAreFree(firstPort int) error {
	for port := firstPort; port < firstPort+portsPerProcess; port++ {
		if err := checkPortIsFree(port); err != nil {
			return fmt.Errorf("listen tcp %s: bind: %w", formatAddress(port), err)
		}
	}
	return nil
}

// checkPortIsFree excludes forks, since a child would keep the socket bound until its exec.
func checkPortIsFree(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}

// allocatePorts returns the first of portsPerProcess free ports for the process at processIndex.
func (c *Cluster) allocatePorts(processIndex int) (int, error) {
	if c.options.BasePort == 0 {
		return c.reservePorts()
	}
	port := c.options.BasePort + portStride*processIndex
	if err := checkPortsAreFree(port); err != nil {
		return 0, fmt.Errorf("--base-port %d: %w", c.options.BasePort, err)
	}
	return port, nil
}

// reserveBlock picks a random block of ports. lock listens on the block's last port, which excludes other reservations.
func reserveBlock() (firstPort int, lock io.Closer, err error) {
	const blockSize = portsPerProcess + 1
	for _, block := range rand.Perm(reservablePortCount / blockSize) {
		port := firstReservablePort + block*blockSize
		lock, err := net.Listen("tcp", formatAddress(port+portsPerProcess))
		if err != nil {
			continue
		}
		if checkPortsAreFree(port) == nil {
			return port, lock, nil
		}
		_ = lock.Close()
	}
	return 0, nil, errors.New("no block of free ports")
}

func (c *Cluster) reservePorts() (int, error) {
	port, lock, err := reserveBlock()
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.locks = append(c.locks, lock)
	}
	return port, err
}

// ReserveAddress returns a loopback host:port for a server outside any cluster, which is reserved until lock is closed.
// Any listener on port 0 could take a port that another such listener has just released.
func ReserveAddress() (address string, lock io.Closer, err error) {
	port, lock, err := reserveBlock()
	return formatAddress(port), lock, err
}

// ReserveAddress returns a loopback host:port that no other cluster uses until Stop, for a gateway or a proxy.
func (c *Cluster) ReserveAddress() (string, error) {
	port, err := c.reservePorts()
	return formatAddress(port), err
}
