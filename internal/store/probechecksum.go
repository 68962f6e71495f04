package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// ChecksumSet is a set of checksum algorithms.
type ChecksumSet uint32

// Has is false for an algorithm that is not valid.
func (s ChecksumSet) Has(algorithm object.ChecksumAlgorithm) bool { return s&(1<<algorithm) != 0 }

// AcceptsChecksum reports whether a client's checksum of algorithm is sent to the store. Otherwise only the endpoint verifies it.
func (c Capabilities) AcceptsChecksum(algorithm object.ChecksumAlgorithm) bool {
	return algorithm.IsValid() && !c.IgnoresTrailingChecksum && !c.IgnoredChecksums.Has(algorithm)
}

// probeChecksums returns the algorithms that a store which decodes trailers does not verify or does not accept.
func probeChecksums(ctx context.Context, backend object.Backend, controlPrefix object.Path) (ChecksumSet, error) {
	var checks errgroup.Group
	var ignored atomic.Uint32
	for algorithm := range object.ChecksumAlgorithms() {
		checks.Go(func() error {
			isSupported, err := probeChecksum(ctx, backend, controlPrefix, algorithm)
			if !isSupported {
				ignored.Or(1 << algorithm)
			}
			return err
		})
	}
	err := checks.Wait()
	return ChecksumSet(ignored.Load()), cmp.Or(err, ctx.Err())
}

// probeChecksum does not take an outage for a lack of support. All workers must reach one result, because the requests of one
// upload can go to different workers.
func probeChecksum(
	ctx context.Context, backend object.Backend, controlPrefix object.Path, algorithm object.ChecksumAlgorithm,
) (isSupported bool, _ error) {
	check := func(p *prober) error { return p.checkChecksum(algorithm) }
	err := runCheck(ctx, backend, controlPrefix, check)
	if isTransient(err) && !errors.Is(err, object.ErrThrottled) { // A store can also drop a request that it does not understand.
		if err := runCheck(ctx, backend, controlPrefix, (*prober).checkTrailerOfPut); err != nil {
			return false, err
		}
		err = runCheck(ctx, backend, controlPrefix, check)
	}
	if errors.Is(err, object.ErrThrottled) {
		return false, err
	}
	return err == nil, nil
}

// checkChecksum sends a wrong checksum as a trailer, and the right one as a header. For the algorithms that clients choose by
// default, it also completes a multipart upload.
func (p *prober) checkChecksum(algorithm object.ChecksumAlgorithm) error {
	content, digest, path := []byte(rand.Text()), algorithm.NewHash(), p.addPath("object")
	newBody := func() object.Body {
		return object.Body{Reader: bytes.NewReader(content), Size: int64(len(content)), ChecksumAlgorithm: algorithm}
	}
	damaged, intact := newBody(), newBody()
	checksumOfNothing := digest.Sum(nil)
	damaged.GetTrailer = func() []byte { return checksumOfNothing }
	digest.Write(content)
	intact.Checksum = digest.Sum(nil)
	if _, err := p.backend.Put(p.ctx, path, damaged, object.PutOptions{}); err == nil {
		return errTrailerIgnored
	} else if !isChecksumMismatch(err) {
		return err
	}
	var err error
	if algorithm == object.ChecksumCRC32 || algorithm == object.ChecksumCRC64NVME {
		err = p.uploadOnePart(path, intact)
	} else {
		_, err = p.backend.Put(p.ctx, path, intact, object.PutOptions{})
	}
	if isChecksumMismatch(err) {
		return errTrailerIgnored
	}
	return err
}

// uploadOnePart stores body, which has a Checksum, by a multipart upload of its algorithm.
func (p *prober) uploadOnePart(path object.Path, body object.Body) (err error) {
	upload, checksum := object.Upload{Path: path}, object.Checksum{Algorithm: body.ChecksumAlgorithm}
	if upload.ID, err = p.backend.CreateUpload(p.ctx, path, object.PutOptions{Checksum: checksum}); err != nil {
		return err
	}
	checksum.Value = base64.StdEncoding.EncodeToString(body.Checksum)
	part := object.Part{Number: 1, Checksum: checksum}
	if part.ETag, err = p.backend.UploadPart(p.ctx, upload, part.Number, body); err == nil {
		_, err = p.backend.CompleteUpload(p.ctx, upload, []object.Part{part}, object.MutationOptions{})
	}
	if err != nil {
		_ = p.backend.AbortUpload(p.ctx, upload) // a leftover probe upload is harmless
	}
	return err
}
