package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// largeTaggedService has only tagged objects, which are too large for one copy request.
type largeTaggedService struct{ native.Service }

func (largeTaggedService) Stat(context.Context, native.StatRequest) (object.Info, error) {
	return object.Info{Fingerprint: object.Fingerprint{ETag: object.ParseETag("large"), Size: 6 << 30}}, nil
}

func (largeTaggedService) Copy(context.Context, object.Path, object.CopySource, object.CopyOptions) (object.Fingerprint, error) {
	return object.Fingerprint{}, object.ErrInvalidArgument
}

func (largeTaggedService) ListTags(context.Context, object.Path) ([]object.Tag, error) {
	return []object.Tag{{Key: "retention", Value: "long"}}, nil
}

// smallTaggedService has only tagged objects with equal bytes.
type smallTaggedService struct{ largeTaggedService }

var smallVersion = object.Fingerprint{ETag: object.ParseETag("0123456789abcdef0123456789abcdef"), Size: 1}

func (smallTaggedService) Stat(context.Context, native.StatRequest) (object.Info, error) {
	return object.Info{Fingerprint: smallVersion}, nil
}

func (smallTaggedService) Copy(context.Context, object.Path, object.CopySource, object.CopyOptions) (object.Fingerprint, error) {
	return smallVersion, nil
}

func dialWrappedService(t *testing.T, wrap func(native.Service) native.Service) *client.Client {
	t.Helper()
	cluster := nativetest.Start(t, 1, func(worker *nativetest.Worker, config *native.ServerConfig) {
		config.Service = wrap(worker)
	})
	cache, err := client.Dial(t.Context(), client.Config{
		Endpoints: cluster.GetAddresses(), AccessKeyID: nativetest.Unrestricted.KeyID, SecretAccessKey: nativetest.Unrestricted.Secret,
	})
	check(t, err)
	return cache
}

func TestKnownIssueTaggedObjectReplacesEqualBytes(t *testing.T) {
	cache := dialWrappedService(t, func(worker native.Service) native.Service { return smallTaggedService{largeTaggedService{worker}} })
	defer cache.Close()
	_, err := cache.CopyIf(t.Context(), "test/copy", "test/source", client.CopyOptions{ReplacedETag: smallVersion.ETag})
	knownissue.Check(t, !errors.Is(err, object.ErrNotImplemented), "a move of a tagged object onto equal bytes succeeds")
}

// countingCopyService counts the copies of smallTaggedService.
type countingCopyService struct {
	smallTaggedService
	copyCount *atomic.Int32
}

func (s countingCopyService) Copy(context.Context, object.Path, object.CopySource, object.CopyOptions) (object.Fingerprint, error) {
	s.copyCount.Add(1)
	return smallVersion, nil
}

func TestTaggedObjectIsRefusedBeforeItReplacesEqualBytes(t *testing.T) {
	var copyCount atomic.Int32
	cache := dialWrappedService(t, func(worker native.Service) native.Service {
		return countingCopyService{smallTaggedService{largeTaggedService{worker}}, &copyCount}
	})
	defer cache.Close()
	_, err := cache.CopyIf(t.Context(), "test/copy", "test/source", client.CopyOptions{SourceETag: smallVersion.ETag, ReplacedETag: smallVersion.ETag})
	if !errors.Is(err, object.ErrNotImplemented) || copyCount.Load() != 0 {
		t.Errorf("CopyIf returned %v after %d copies, expected NotImplemented after none", err, copyCount.Load())
	}
}

func TestMultipartCopyRefusesTaggedSource(t *testing.T) {
	cache := dialWrappedService(t, func(worker native.Service) native.Service { return largeTaggedService{worker} })
	defer cache.Close()
	if _, err := cache.Copy(t.Context(), "test/copy", "test/source"); !errors.Is(err, object.ErrNotImplemented) {
		t.Errorf("Copy returned %v, expected NotImplemented", err)
	}
}
