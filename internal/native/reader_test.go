package native_test

import (
	"context"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// readerReportingService reports each Reader that it receives.
type readerReportingService struct {
	native.Service
	readers chan native.Reader
}

func (s readerReportingService) Stat(_ context.Context, request native.StatRequest) (object.Info, error) {
	s.readers <- request.Reader
	return object.Info{Fingerprint: object.Fingerprint{ETag: object.ParseETag("version")}}, nil
}

func TestLookupCarriesItsReader(t *testing.T) {
	readers := make(chan native.Reader, 2)
	cluster := nativetest.Start(t, 1, func(worker *nativetest.Worker, config *native.ServerConfig) {
		config.Service = readerReportingService{worker, readers}
	})
	remote := native.NewRemote(cluster.GetAddresses()[0], nativetest.Unrestricted)
	defer remote.Close()
	sent := native.Reader{ClientHash: 1 << 63, EndpointID: 3, Kind: 2, IsNew: true, Range: object.Range{IsSet: true, IsSuffix: true, Length: 8}}
	sent.ListedHash, sent.ListedAge = 1<<63+1, 5
	_, err := remote.Stat(t.Context(), native.StatRequest{Path: "test/key", Reader: sent})
	nativetest.Check(t, err)
	if received := <-readers; received != sent {
		t.Errorf("the worker received %+v, expected %+v", received, sent)
	}
}
