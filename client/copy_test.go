package client_test

import (
	"context"
	"errors"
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

var smallVersion = object.Fingerprint{ETag: object.ParseETag("small"), Size: 1}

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

func TestMultipartCopyRefusesTaggedSource(t *testing.T) {
	cache := dialWrappedService(t, func(worker native.Service) native.Service { return largeTaggedService{worker} })
	defer cache.Close()
	if _, err := cache.Copy(t.Context(), "test/copy", "test/source"); !errors.Is(err, object.ErrNotImplemented) {
		t.Errorf("Copy returned %v, expected NotImplemented", err)
	}
}
