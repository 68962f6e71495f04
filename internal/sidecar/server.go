// Package sidecar serves the Go client to the Python process that started this one, and to its forks.
//
// The parent holds the other end of a control socket. To open a session, it or a fork passes one end of a new socket
// pair over that. So the sidecar has no address, and only holders of the control socket can use its credentials.
//
// A session runs one request at a time: a message that starts with the protocol version and an operation's name.
// The first field of each response message is an error, which ends the response, or is empty.
package sidecar

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// sendBufferSize lets a block or a typical batch be written without waiting for the reader (journal/python-client.md).
// The kernel lowers it to net.core.wmem_max.
const sendBufferSize = 4 << 20

type server struct {
	dial    func() (*client.Client, error)
	dials   singleflight.Group
	client  atomic.Pointer[client.Client]
	cursors cursorCache
	history *readhistory.History
}

// Serve runs until every holder has closed the other end of control. It calls dial for each request until that succeeds.
func Serve(control *net.UnixConn, dial func(context.Context) (*client.Client, error)) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s := &server{dial: func() (*client.Client, error) { return dial(ctx) }, history: readhistory.New()}
	for rights := make([]byte, syscall.CmsgSpace(4)); ; {
		_, rightsSize, _, _, err := control.ReadMsgUnix(make([]byte, 1), rights)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		// A socket that cannot be received is closed, which fails the one call that it was opened for.
		socket, err := openPassedSocket(rights[:rightsSize])
		if err == nil {
			sessions.Go(func() { s.serveSession(ctx, socket) })
		}
	}
}

func openPassedSocket(rights []byte) (net.Conn, error) {
	messages, err := syscall.ParseSocketControlMessage(rights)
	if err != nil || len(messages) != 1 {
		return nil, errors.Join(fmt.Errorf("received %d control messages, expected 1", len(messages)), err)
	}
	descriptors, err := syscall.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptors[0]), "session")
	defer file.Close()
	if err := syscall.SetsockoptInt(descriptors[0], syscall.SOL_SOCKET, syscall.SO_SNDBUF, sendBufferSize); err != nil {
		return nil, err
	}
	return net.FileConn(file)
}

func (s *server) getClient() (*client.Client, error) {
	if connected := s.client.Load(); connected != nil {
		return connected, nil
	}
	_, err, _ := s.dials.Do("", func() (any, error) {
		if s.client.Load() != nil {
			return nil, nil
		}
		connected, err := s.dial()
		s.client.Store(connected)
		return nil, err
	})
	if _, isTyped := errors.AsType[*object.Error](err); err != nil && !isTyped {
		err = object.ErrInvalidArgument.Withf("%v", err) // an error in the settings
	}
	return s.client.Load(), err
}

// serveSession reads on once a request has arrived in full, so that a disconnect cancels the request and aborts an open write.
func (s *server) serveSession(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	requests := make(chan request)
	go func() {
		defer close(requests)
		defer cancel()
		for reader := bufio.NewReader(socket); ; {
			request, err := readRequest(reader)
			if err != nil {
				return
			}
			requests <- request
			if request.body != nil {
				<-request.bodyDone
			}
		}
	}()
	current := &session{server: s, ctx: ctx, socket: socket}
	defer current.abortWrite()
	for request := range requests {
		if current.serveRequest(request) != nil {
			cancel()
		}
	}
}
