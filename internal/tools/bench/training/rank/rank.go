// Package rank is the process that does the I/O of one simulated accelerator. It executes requests and returns
// checksums; package training schedules and verifies them. rank.py in that package does the same in Python.
//
// Of this module it imports only package client, so it also compiles in the tree of another release.
package rank

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"

	"golang.org/x/sync/errgroup"
)

// The values of Config.Interface.
const (
	InterfaceStore  = "store"
	InterfaceNative = "native"
	InterfaceS3     = "s3"
	InterfaceMount  = "mount"
	InterfacePython = "python"
)

// Config is the argument of a rank. The workers' addresses, the credentials and the zone are in its environment.
type Config struct {
	Interface string `json:"interface"`
	// Location is the URL of the S3 endpoint, or the mount point of Bucket.
	Location string `json:"location"`
	Bucket   string `json:"bucket"`
	// Each of ReaderCount readers connects to the Unix socket at SocketPath once it is ready.
	SocketPath  string `json:"socket_path"`
	ReaderCount int    `json:"reader_count"`
	// BufferSize is the size of each reader's buffer. A writer fills it with random bytes, which it then writes.
	BufferSize int64 `json:"buffer_size"`
	IsWriter   bool  `json:"is_writer"`
}

// Access is the way in which a request uses its files.
type Access string

// The values of Access.
const (
	// AccessWhole reads whole files.
	AccessWhole Access = "whole"
	// AccessSequential reads the next bytes of a file that stays open, in calls of CallSize.
	AccessSequential Access = "sequential"
	// AccessRandom reads ranges of a file that stays open. On a mount the file is mapped, as safetensors does.
	AccessRandom Access = "random"
	// AccessWrite writes the buffer durably, in calls of CallSize.
	AccessWrite Access = "write"
)

// Extent is a range of a file.
type Extent struct {
	Key      string `json:"key"`
	FileSize int64  `json:"file_size"`
	Offset   int64  `json:"offset"`
	Length   int64  `json:"length"`
}

// Request is one line of JSON from the coordinator.
type Request struct {
	Access   Access   `json:"access"`
	CallSize int64    `json:"call_size"`
	Extents  []Extent `json:"extents"`
}

// Response has the CRC-32 (IEEE) of each extent of a Request, or an error.
type Response struct {
	Checksums []uint32 `json:"checksums"`
	Error     string   `json:"error"`
}

type file interface {
	io.ReadCloser
	io.ReaderAt
}

// backend is one interface to the data.
type backend interface {
	// readFile returns the file's length. buffer is one byte longer than the expected length.
	readFile(ctx context.Context, key string, buffer []byte) (int, error)
	openFile(ctx context.Context, key string, size int64) (file, error)
	writeFile(ctx context.Context, key string, content []byte, callSize int) error
}

func newBackend(ctx context.Context, config Config) (backend, error) {
	switch config.Interface {
	case InterfaceNative:
		return dialNative(ctx, config.Bucket)
	case InterfaceStore, InterfaceS3:
		return newS3Backend(config.Location, config.Bucket), nil
	case InterfaceMount:
		return mountBackend(config.Location), nil
	}
	return nil, fmt.Errorf("interface is %q, expected store, native, s3 or mount", config.Interface)
}

// Run serves requests until the coordinator disconnects. argument is a Config in JSON.
func Run(ctx context.Context, argument string) error {
	var config Config
	if err := json.Unmarshal([]byte(argument), &config); err != nil {
		return err
	}
	data, err := newBackend(ctx, config)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for range config.ReaderCount {
		group.Go(func() error { return newReader(data, config).serve(ctx, config.SocketPath) })
	}
	return group.Wait()
}

// reader is one data loader thread.
type reader struct {
	backend         backend
	buffer          []byte
	contentChecksum uint32
	openKey         string
	openFile        file
}

func newReader(data backend, config Config) *reader {
	r := &reader{backend: data, buffer: make([]byte, config.BufferSize+1)}
	if config.IsWriter {
		rand.Read(r.buffer)
		r.contentChecksum = crc32.ChecksumIEEE(r.buffer[:config.BufferSize])
		return r
	}
	for offset := 0; offset < len(r.buffer); offset += os.Getpagesize() {
		r.buffer[offset] = 1 // The page faults precede the measurement.
	}
	return r
}

func (r *reader) serve(ctx context.Context, socketPath string) error {
	connection, err := net.Dial("unix", socketPath)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer r.closeFile()
	decoder, encoder := json.NewDecoder(connection), json.NewEncoder(connection)
	for {
		var request Request
		if err := decoder.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var response Response
		for _, extent := range request.Extents {
			checksum, err := r.execute(ctx, request, extent)
			if err != nil {
				response.Error = fmt.Sprintf("%s: %v", extent.Key, err)
				break
			}
			response.Checksums = append(response.Checksums, checksum)
		}
		if err := encoder.Encode(response); err != nil {
			return err
		}
	}
}

func (r *reader) closeFile() {
	if r.openFile != nil {
		_ = r.openFile.Close() // It was only read.
	}
	r.openKey, r.openFile = "", nil
}

func (r *reader) execute(ctx context.Context, request Request, extent Extent) (checksum uint32, err error) {
	switch request.Access {
	case AccessWrite:
		return r.contentChecksum, r.backend.writeFile(ctx, extent.Key, r.buffer[:extent.Length], int(request.CallSize))
	case AccessWhole:
		length, err := r.backend.readFile(ctx, extent.Key, r.buffer[:extent.Length+1])
		return crc32.ChecksumIEEE(r.buffer[:length]), err
	}
	if r.openKey != extent.Key {
		r.closeFile()
		opened, err := r.backend.openFile(ctx, extent.Key, extent.FileSize)
		if err != nil {
			return 0, err
		}
		r.openKey, r.openFile = extent.Key, opened
	}
	if request.Access == AccessRandom {
		length, err := r.openFile.ReadAt(r.buffer[:extent.Length], extent.Offset)
		if int64(length) == extent.Length {
			err = nil // It can be io.EOF.
		}
		return crc32.ChecksumIEEE(r.buffer[:length]), err
	}
	for remaining := extent.Length; remaining > 0; remaining -= request.CallSize {
		chunk := r.buffer[:min(remaining, request.CallSize)]
		if _, err := io.ReadFull(r.openFile, chunk); err != nil {
			return 0, err
		}
		checksum = crc32.Update(checksum, crc32.IEEETable, chunk)
	}
	return checksum, nil
}
