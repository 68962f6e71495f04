package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// largeObjectService has only objects that are too large for one copy request. It records the uploads that are created.
type largeObjectService struct {
	native.Service
	uploads chan object.PutOptions
}

var largeETag = object.ParseETag("large")

func (largeObjectService) Stat(context.Context, native.StatRequest) (object.Info, error) {
	return object.Info{Fingerprint: object.Fingerprint{ETag: largeETag, Size: 6 << 30}}, nil
}

func (largeObjectService) Copy(context.Context, object.Path, object.CopySource, object.CopyOptions) (object.Fingerprint, error) {
	return object.Fingerprint{}, object.ErrInvalidArgument
}

func (s largeObjectService) CreateUpload(_ context.Context, _ object.Path, options object.PutOptions) (string, error) {
	s.uploads <- options
	return "", object.ErrSourceChanged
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

func TestMultipartCopyInheritsFromItsSource(t *testing.T) {
	uploads := make(chan object.PutOptions, 1)
	cache := dialWrappedService(t, func(worker native.Service) native.Service { return largeObjectService{worker, uploads} })
	defer cache.Close()
	for kept, expected := range map[client.PropertySet]object.PropertySet{0: object.PropertyTags, client.AllProperties: object.AllProperties} {
		_, err := cache.CopyIf(t.Context(), "test/copy", "test/source", client.CopyOptions{SourceETag: largeETag, KeptProperties: kept})
		if !errors.Is(err, client.ErrPreconditionFailed) {
			t.Fatalf("CopyIf of a source that has changed returned %v, expected PreconditionFailed", err)
		}
		if actual := (<-uploads).Inheritance; actual != (object.Inheritance{Path: "test/source", IfMatch: largeETag.Quoted(), Properties: expected}) {
			t.Errorf("the upload inherits %+v, expected the properties %b of the source's version", actual, expected)
		}
	}
}

// failingUploadService applies a whole copy, which keeps the ETag, and fails each multipart upload with uploadErr.
type failingUploadService struct {
	largeObjectService
	uploadErr error
}

func (failingUploadService) Copy(context.Context, object.Path, object.CopySource, object.CopyOptions) (object.Fingerprint, error) {
	return object.Fingerprint{ETag: largeETag}, nil
}

func (s failingUploadService) CreateUpload(context.Context, object.Path, object.PutOptions) (string, error) {
	return "", s.uploadErr
}

func TestFailureAfterAnAppliedCopyHasAnUnknownOutcome(t *testing.T) {
	for _, uploadErr := range []error{object.ErrAccessDenied, object.ErrSourceChanged, object.ErrNotFound} {
		cache := dialWrappedService(t, func(worker native.Service) native.Service {
			return failingUploadService{largeObjectService{Service: worker}, uploadErr}
		})
		_, err := cache.CopyIf(t.Context(), "test/copy", "test/source", client.CopyOptions{ReplacedETag: largeETag})
		cache.Close()
		if !errors.Is(err, client.ErrInternal) || errors.Is(err, uploadErr) {
			t.Errorf("after %v, CopyIf returned %v, expected only ErrInternal", uploadErr, err)
		}
	}
}
