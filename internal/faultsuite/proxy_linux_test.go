package faultsuite

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// Nodes are worker indexes, or one of these.
const (
	clientNode = -1
	storeNode  = -2
)

// network decides which bytes the proxies forward. A partition holds bytes back and closes nothing, as a real one does.
type network struct {
	// getWorkerPIDs returns the process ID of each worker.
	getWorkerPIDs func() []int

	mutex sync.Mutex
	// isBlocked is nil without a partition. healed is closed when the partition ends.
	isBlocked func(from, to int) bool
	healed    chan struct{}
}

func (n *network) partition(isBlocked func(from, to int) bool) (heal func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isBlocked, n.healed = isBlocked, make(chan struct{})
	return sync.OnceFunc(func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.isBlocked = nil
		close(n.healed)
	})
}

func (n *network) waitForLink(getFrom, getTo func() int) {
	n.mutex.Lock()
	isBlocked, healed := n.isBlocked, n.healed
	n.mutex.Unlock()
	if isBlocked != nil && isBlocked(getFrom(), getTo()) {
		<-healed
	}
}

// findDialer returns the worker that holds the other end of an accepted loopback connection, or clientNode.
func (n *network) findDialer(accepted net.Conn) int {
	formatAddress := func(address net.Addr) string {
		parsed := address.(*net.TCPAddr).AddrPort()
		ip := parsed.Addr().As4()
		return fmt.Sprintf("%02X%02X%02X%02X:%04X", ip[3], ip[2], ip[1], ip[0], parsed.Port())
	}
	table, _ := os.ReadFile("/proc/net/tcp")
	_, row, _ := strings.Cut(string(table), formatAddress(accepted.RemoteAddr())+" "+formatAddress(accepted.LocalAddr()))
	row, _, _ = strings.Cut(row, "\n")
	const inodeColumn = 6
	fields := strings.Fields(row)
	for index, pid := range n.getWorkerPIDs() {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(descriptor); len(fields) > inodeColumn && target == "socket:["+fields[inodeColumn]+"]" {
				return index
			}
		}
	}
	return clientNode
}

// serveProxy forwards the connections of listener to the node at address, until listener is closed.
func (n *network) serveProxy(listener net.Listener, node int, address string, findDialer func(net.Conn) int) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer accepted.Close()
			upstream, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			defer upstream.Close()
			getDialer, getNode := sync.OnceValue(func() int { return findDialer(accepted) }), func() int { return node }
			go n.forward(upstream, accepted, getDialer, getNode)
			n.forward(accepted, upstream, getNode, getDialer)
		}()
	}
}

func (n *network) forward(destination, source net.Conn, getFrom, getTo func() int) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, err := source.Read(buffer)
		n.waitForLink(getFrom, getTo)
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			return
		}
	}
}
