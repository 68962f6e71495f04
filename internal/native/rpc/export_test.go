package rpc

import (
	"io"
	"net"
	"syscall"
)

// DialRaw returns an authenticated connection on which a test writes frames itself.
var DialRaw = dial

// AppendRequest appends a request frame.
func AppendRequest(buffer []byte, callID uint32, method uint8, payload []byte) []byte {
	return append(header{frameType: frameRequest, callID: callID, method: method, dataSize: uint32(len(payload))}.append(buffer), payload...)
}

// AppendStream appends the frames of a stream with one chunk.
func AppendStream(buffer []byte, callID uint32, method uint8, body []byte) []byte {
	buffer = header{frameType: frameStream, callID: callID, method: method}.append(buffer)
	buffer = append(header{frameType: frameChunk, callID: callID, dataSize: uint32(len(body))}.append(buffer), body...)
	return header{frameType: frameEnd, callID: callID}.append(buffer)
}

// AppendResponse appends a response frame.
func AppendResponse(buffer []byte, callID uint32, head, data []byte) []byte {
	buffer, _ = appendFrame(buffer, header{frameType: frameResponse, callID: callID}, head, data)
	return buffer
}

// ServeFrames authenticates one client, waits for its first frame, sends frames and closes the connection.
func ServeFrames(listener net.Listener, secret string, frames []byte) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer connection.Close()
	if _, err := authenticateClient(connection, &ServerConfig{PeerSecret: secret}, func(string) bool { return true }); err == nil {
		_, _ = io.ReadFull(connection, make([]byte, headerSize))
		_, _ = connection.Write(frames)
	}
}

// MaxCallsPerClass is the number of calls that a client sends on one connection class before it makes callers wait.
const MaxCallsPerClass = maxCallsPerClass

// IsSmallClassFull reports whether a further call would wait.
func (c *Client) IsSmallClassFull() bool { return len(c.permits[SmallClass]) == maxCallsPerClass }

// HeartbeatFrame is what a server sends while a call is in flight.
var HeartbeatFrame = header{frameType: frameHeartbeat}.append(nil)

// CountSweptConnections returns the number of connections that the next sweep visits.
func (s *Server) CountSweptConnections() int {
	s.sweeper.mutex.Lock()
	defer s.sweeper.mutex.Unlock()
	return len(s.sweeper.connections)
}

// CountSmallClass returns the connections of the small class, and their calls in flight.
func (c *Client) CountSmallClass() (connectionCount, callCount int) {
	for index := range c.classes[SmallClass] {
		if open := c.classes[SmallClass][index].Load(); open != nil {
			connectionCount, callCount = connectionCount+1, callCount+int(open.callCount.Load())
		}
	}
	return connectionCount, callCount
}

// GetIdleStreamSocket returns the socket of the first idle stream, without TLS.
func (c *Client) GetIdleStreamSocket() syscall.RawConn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return getSocket(c.idleStreams[0].stream).GetRaw()
}
