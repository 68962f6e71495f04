package writethrough

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

const (
	guardedPath      object.Path = nativetest.Bucket + "/key"
	guardMemoryLimit             = 1 << 20
)

func (*fixture) IsOwner(object.Path) bool { return true }

func (*fixture) CallOwner(_ context.Context, _ object.Path, call func(*native.Remote) error) error {
	return call(nil)
}

type routerMetadata struct{ *router.Router }

func (m routerMetadata) Sync(ctx context.Context, path object.Path, isRemoval bool) error {
	return m.SyncPath(ctx, path, isRemoval)
}

func (routerMetadata) GuessVersion(context.Context, object.Path) (object.Fingerprint, error) {
	return object.Fingerprint{}, object.ErrNotOwner
}

// guardedService is a worker whose stats pass its read guard, and whose PUTs pass its Writer.
type guardedService struct {
	native.Service
	cluster Cluster
	owner   *readguard.Owner
}

func (s *guardedService) Stat(ctx context.Context, request native.StatRequest) (object.Info, error) {
	return s.owner.Stat(ctx, request)
}

func (s *guardedService) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	return s.cluster.Local.Put(ctx, path, body, options)
}

// brokenLinkCluster has three workers that reach each other. No client reaches the owner of guardedPath.
type brokenLinkCluster struct {
	*nativetest.Cluster
	// ranked has the owner of guardedPath first, and the relay second.
	ranked []*nativetest.Worker
	// healthy is the Cluster of the last worker in ranked.
	healthy Cluster
}

func startBrokenLinkCluster(t *testing.T) *brokenLinkCluster {
	var services []*guardedService
	c := &brokenLinkCluster{Cluster: nativetest.Start(t, 3, func(worker *nativetest.Worker, config *native.ServerConfig) {
		routes := router.NewLocal(router.Config{Dial: nativetest.Peer}, router.Local{Address: worker.Proxy.Upstream, Service: worker, Cached: worker})
		t.Cleanup(routes.Close)
		writer, err := New(Config{
			Store: localStore{worker.Storage}, Metadata: routerMetadata{routes}, SpoolDirectory: t.TempDir(), SpoolMemoryLimit: 1 << 20,
			Admit: new(fixture).admit,
		})
		nativetest.Check(t, err)
		service := &guardedService{Service: worker, cluster: Cluster{Router: routes, Local: writer}}
		service.owner = readguard.NewOwner(service.cluster, worker, guardMemoryLimit)
		services, config.Service, config.Cached, config.Relay = append(services, service), service, service.owner, routes
	})}
	document := c.Ring().Document
	document.Members = slices.Clone(document.Members)
	for index, worker := range c.Workers {
		document.Members[index].Address = worker.Proxy.Upstream
		services[index].owner.Register(worker.Server)
		services[index].cluster.Local.Register(worker.Server)
	}
	for _, index := range c.Ring().RankMembers(guardedPath.Hash()) {
		c.ranked, c.healthy = append(c.ranked, c.Workers[index]), services[index].cluster
		c.healthy.SetRing(ring.New(document))
	}
	c.ranked[0].Proxy.Redirect("127.0.0.1:0")
	c.putDirectly(t, "old")
	nativetest.Check(t, c.CachePath(t.Context(), guardedPath))
	return c
}

func (c *brokenLinkCluster) putDirectly(t *testing.T, text string) {
	_, err := c.Store.Put(t.Context(), guardedPath, newBody([]byte(text)), object.PutOptions{})
	nativetest.Check(t, err)
}

func (c *brokenLinkCluster) dialGateway(t *testing.T, key rpc.DialConfig) Cluster {
	routes, err := router.Dial(t.Context(), []string{c.ranked[2].Member.Address}, router.Config{Dial: key})
	nativetest.Check(t, err)
	t.Cleanup(routes.Close)
	return Cluster{Router: routes}
}

// sendHead makes the lookup of an S3 client's HEAD, at an endpoint that keeps no record of it.
func sendHead(t *testing.T, endpoint Cluster) {
	reader := readguard.New(endpoint, nil, guardMemoryLimit).NewReader(&readguard.Request{Path: guardedPath}, readguard.Head, object.Range{})
	_, err := endpoint.BindCaller(object.Caller{}, nil, &reader).Head(t.Context(), guardedPath)
	nativetest.Check(t, err)
}

func admitDelete(t *testing.T, endpoint readguard.Cluster) error {
	_, err := readguard.New(endpoint, nil, guardMemoryLimit).AdmitDelete(t.Context(), &readguard.Request{Path: guardedPath})
	return err
}

// misroutedCluster takes remote for every owner, as a client with an outdated ring does.
type misroutedCluster struct {
	Cluster
	remote *native.Remote
}

func (c misroutedCluster) CallOwner(_ context.Context, _ object.Path, call func(*native.Remote) error) error {
	return call(c.remote)
}

func TestOnlyTheOwnerAdmitsADelete(t *testing.T) {
	for _, test := range []struct{ reader, deleter string }{{"healthy", "relayed"}, {"relayed", "healthy"}, {"healthy", "misrouted"}} {
		t.Run(fmt.Sprintf("%s read and %s delete", test.reader, test.deleter), func(t *testing.T) {
			c := startBrokenLinkCluster(t)
			gateway := c.dialGateway(t, nativetest.Unrestricted)
			deleter := map[string]readguard.Cluster{
				"healthy": c.healthy, "relayed": gateway, "misrouted": misroutedCluster{gateway, gateway.GetRemote(c.ranked[1].Member.Address)},
			}[test.deleter]
			c.putDirectly(t, "unread")
			if err := admitDelete(t, deleter); err != nil {
				t.Fatalf("AdmitDelete without a read returned %v, expected success", err)
			}
			sendHead(t, map[string]Cluster{"healthy": c.healthy, "relayed": gateway}[test.reader])
			if err := admitDelete(t, deleter); !errors.Is(err, readguard.ErrObjectChanged) {
				t.Errorf("AdmitDelete after an outdated read returned %v, expected ErrObjectChanged", err)
			}
		})
	}
}

func TestWriteThroughCacheIsKnownAcrossBrokenLink(t *testing.T) {
	for _, writerName := range []string{"relay", "owner"} {
		t.Run("write at "+writerName, func(t *testing.T) {
			c := startBrokenLinkCluster(t)
			gateway := c.dialGateway(t, nativetest.Unrestricted)
			sendHead(t, c.healthy)
			replaced, headErr := c.Store.Head(t.Context(), guardedPath)
			writer := map[string]Cluster{"relay": gateway, "owner": c.healthy}[writerName]
			_, putErr := writer.Put(t.Context(), guardedPath, newBody([]byte("written")), object.PutOptions{Confirmer: object.LocalCaller})
			created, err := c.Store.Head(t.Context(), guardedPath)
			nativetest.Check(t, errors.Join(headErr, putErr, err))
			for name, endpoint := range map[string]Cluster{"healthy": c.healthy, "relayed": gateway} {
				wasReplaced := endpoint.WasReplaced(t.Context(), guardedPath, native.ReadTimeout, object.HashVersion(guardedPath, replaced.ETag))
				wasWritten := endpoint.WasWrittenSince(t.Context(), guardedPath, created.Fingerprint, time.Time{})
				if err := admitDelete(t, endpoint); err != nil || !wasReplaced || !wasWritten {
					t.Errorf("at the %s endpoint, AdmitDelete returned %v, WasReplaced %t and WasWritten %t, expected nil, true and true",
						name, err, wasReplaced, wasWritten)
				}
				if endpoint.WasWrittenSince(t.Context(), guardedPath, replaced.Fingerprint, time.Time{}) {
					t.Errorf("at the %s endpoint, WasWritten returned true for a direct write", name)
				}
			}
		})
	}
}

func TestRelayAuthorizesBeforeItCallsTheOwner(t *testing.T) {
	c := startBrokenLinkCluster(t)
	if err := admitDelete(t, c.dialGateway(t, nativetest.Restricted)); !errors.Is(err, object.ErrAccessDenied) {
		t.Errorf("AdmitDelete with a key that has no grant for %s returned %v, expected ErrAccessDenied", guardedPath, err)
	}
}

func TestWorkersWithDifferentRingsDoNotLoop(t *testing.T) {
	c := startBrokenLinkCluster(t)
	peer := misroutedCluster{c.healthy, c.healthy.GetRemote(c.ranked[1].Proxy.Upstream)}
	if err := admitDelete(t, peer); !errors.Is(err, object.ErrNotOwner) {
		t.Errorf("a peer's call to a worker that is not the owner returned %v, expected ErrNotOwner", err)
	}
}

func TestKnownIssueUnreportedWriteCountsAsDirect(t *testing.T) {
	c := startBrokenLinkCluster(t)
	native.RegisterMethod(c.ranked[0].Server, logWriteCall, native.PeerOnly, func(context.Context, *auth.Key, writeReport) (struct{}, error) {
		return struct{}{}, object.ErrUnavailable
	})
	sendHead(t, c.healthy)
	_, err := c.dialGateway(t, nativetest.Unrestricted).Put(t.Context(), guardedPath, newBody([]byte("written")), object.PutOptions{Confirmer: object.LocalCaller})
	nativetest.Check(t, err)
	knownissue.Check(t, admitDelete(t, c.healthy) == nil, "a write through the cache causes no refusal, even if its report to the owner fails")
}

func TestKnownIssueWriteBeforeARingChangeCountsAsDirect(t *testing.T) {
	c := startBrokenLinkCluster(t)
	guard, now := readguard.New(c.healthy, readguard.NewOwner(c.healthy, c.ranked[2], guardMemoryLimit), guardMemoryLimit), time.Now()
	request := readguard.Request{Path: guardedPath, ConnectedAt: now, ReceivedAt: now, Now: now}
	replaced, err := c.Store.Head(t.Context(), guardedPath)
	nativetest.Check(t, err)
	nativetest.Check(t, guard.Admit(t.Context(), &request, &readguard.Response{Kind: readguard.Head, Version: replaced.Fingerprint, Attributes: replaced.Attributes}))
	_, err = c.healthy.Put(t.Context(), guardedPath, newBody([]byte("written")), object.PutOptions{Confirmer: object.LocalCaller})
	nativetest.Check(t, err)
	if _, err := guard.AdmitDelete(t.Context(), &request); err != nil {
		t.Fatalf("AdmitDelete before the ring change returned %v, expected success", err)
	}

	document, newOwner := c.Ring().Document, c.ranked[2].Member
	newOwner.Address = c.ranked[2].Proxy.Upstream
	document.Epoch, document.Members = document.Epoch+1, []ring.Member{newOwner}
	c.SetRing(document)
	c.healthy.SetRing(ring.New(document))
	if _, err = guard.AdmitDelete(t.Context(), &request); !errors.Is(err, readguard.ErrObjectChanged) {
		nativetest.Check(t, err)
	}
	knownissue.Check(t, err == nil, "a write through the cache causes no refusal after its path's owner has changed")
}
