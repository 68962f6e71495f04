package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// trailerProbeTimeout bounds the start-up on a store that does not answer such a request. Throttling restarts it.
const trailerProbeTimeout = 20 * time.Second

var errTrailerIgnored = errors.New("the store does not decode or verify a trailing checksum")

// probeTrailers returns nil if the store decodes and verifies a trailing checksum, in a PUT and in a part. A store
// without that support can fail in any way.
func probeTrailers(ctx context.Context, backend object.Backend, controlPrefix object.Path) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(trailerProbeTimeout, cancel)
	defer timer.Stop()
	backend = probeBackend{Backend: backend, onThrottle: func() { timer.Reset(trailerProbeTimeout) }}
	var group errgroup.Group
	for _, check := range []func(*prober) error{(*prober).checkTrailerOfPut, (*prober).checkTrailerOfPart} {
		group.Go(func() error { return runCheck(ctx, backend, controlPrefix, check) })
	}
	return group.Wait()
}

func (p *prober) checkTrailerOfPut() error {
	path := p.addPath("object")
	content, err := sendWithTrailers(func(body object.Body) error {
		_, err := p.backend.Put(p.ctx, path, body, object.PutOptions{})
		return err
	})
	if err != nil {
		return err
	}
	return p.checkDecoded(path, content)
}

func (p *prober) checkTrailerOfPart() (err error) {
	upload, part := object.Upload{Path: p.addPath("object")}, object.Part{Number: 1}
	if upload.ID, err = p.backend.CreateUpload(p.ctx, upload.Path, object.PutOptions{}); err != nil {
		return err
	}
	content, err := sendWithTrailers(func(body object.Body) (err error) {
		part.ETag, err = p.backend.UploadPart(p.ctx, upload, part.Number, body)
		return err
	})
	if err == nil {
		_, err = p.backend.CompleteUpload(p.ctx, upload, []object.Part{part}, object.MutationOptions{})
	}
	if err != nil {
		_ = p.backend.AbortUpload(p.ctx, upload) // a leftover probe upload is harmless
		return err
	}
	return p.checkDecoded(upload.Path, content)
}

// sendWithTrailers sends a body of two chunks with a wrong checksum, which must be rejected, and then with the right one.
func sendWithTrailers(send func(object.Body) error) (content []byte, _ error) {
	content = make([]byte, encodedChunkSize+1)
	_, _ = rand.Read(content) // It never fails.
	sendWithChecksum := func(checksum uint32) error {
		return send(object.Body{
			Reader: bytes.NewReader(content), Size: int64(len(content)),
			ChecksumAlgorithm: object.ChecksumCRC32, GetTrailer: func() []byte { return binary.BigEndian.AppendUint32(nil, checksum) },
		})
	}
	checksum := crc32.ChecksumIEEE(content)
	if err := sendWithChecksum(^checksum); err == nil {
		return nil, errTrailerIgnored
	} else if !isChecksumMismatch(err) {
		return nil, err
	}
	err := sendWithChecksum(checksum)
	if isChecksumMismatch(err) {
		err = errTrailerIgnored
	}
	return content, err
}

// checkDecoded fails if the store has kept any part of the encoding, in the bytes or in the attributes.
func (p *prober) checkDecoded(path object.Path, expected []byte) error {
	result, err := p.backend.Get(p.ctx, path, object.GetOptions{})
	if err != nil {
		return err
	}
	defer result.Body.Close()
	content, err := io.ReadAll(result.Body)
	if err == nil && (!bytes.Equal(content, expected) || result.Attributes.Get("content-encoding") != "") {
		return errTrailerIgnored
	}
	return err
}
