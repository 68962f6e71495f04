package rank

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/loxbridge/ringcache/client"
)

func writeInCalls(output io.Writer, content []byte, callSize int) error {
	for chunk := range slices.Chunk(content, callSize) {
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

type nativeBackend struct {
	client *client.Client
	bucket string
}

func dialNative(ctx context.Context, bucket string) (backend, error) {
	config := client.ConfigFromEnvironment()
	if path := os.Getenv("RINGCACHE_TLS_CA"); path != "" {
		authority, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AppendCertsFromPEM(authority)
	}
	connected, err := client.Dial(ctx, config)
	return nativeBackend{connected, bucket}, err
}

func (b nativeBackend) readFile(ctx context.Context, key string, buffer []byte) (int, error) {
	length, _, err := b.client.ReadInto(ctx, client.NewPath(b.bucket, key), buffer, 0)
	return length, err
}

func (b nativeBackend) openFile(ctx context.Context, key string, _ int64) (file, error) {
	return b.client.Open(ctx, client.NewPath(b.bucket, key))
}

func (b nativeBackend) writeFile(ctx context.Context, key string, content []byte, callSize int) error {
	writer := b.client.Create(ctx, client.NewPath(b.bucket, key), client.PutOptions{})
	defer writer.Abort()
	if err := writeInCalls(writer, content, callSize); err != nil {
		return err
	}
	return writer.Close() // Earlier releases have no Commit.
}

// mountBackend is a mount point.
type mountBackend string

func (b mountBackend) readFile(_ context.Context, key string, buffer []byte) (int, error) {
	opened, err := os.Open(filepath.Join(string(b), key))
	if err != nil {
		return 0, err
	}
	defer opened.Close()
	length, err := io.ReadFull(opened, buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return length, err
}

func (b mountBackend) openFile(_ context.Context, key string, size int64) (file, error) {
	opened, err := os.Open(filepath.Join(string(b), key))
	return &mappedFile{File: opened, size: size}, err
}

func (b mountBackend) writeFile(_ context.Context, key string, content []byte, callSize int) error {
	path := filepath.Join(string(b), key)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	created, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(writeInCalls(created, content, callSize), created.Sync(), created.Close())
}

// mappedFile serves ReadAt from a mapping.
type mappedFile struct {
	*os.File
	size    int64
	mapping []byte
}

func (f *mappedFile) ReadAt(buffer []byte, offset int64) (_ int, err error) {
	if f.mapping == nil {
		if f.mapping, err = syscall.Mmap(int(f.Fd()), 0, int(f.size), syscall.PROT_READ, syscall.MAP_PRIVATE); err != nil {
			return 0, err
		}
	}
	return bytes.NewReader(f.mapping).ReadAt(buffer, offset)
}

func (f *mappedFile) Close() (err error) {
	if f.mapping != nil {
		err = syscall.Munmap(f.mapping)
	}
	return errors.Join(err, f.File.Close())
}
