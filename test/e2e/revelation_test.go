package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// unchangedKey exists in every case of a revelation.
const unchangedKey = "d/9"

// revealer sends one revelation for key. etag and versionID are those in the store, or of no version if key is absent.
type revealer struct {
	*fixture
	strict               *router.Router
	key, etag, versionID string
	path                 object.Path
}

func (f *fixture) newRevealer(key string) (_ *revealer, stored object.ETag) {
	r := &revealer{f, f.router.ForCaller(object.Caller{IsStrict: true}), key, otherETag, "other", f.store.Path(key)}
	info, err := f.store.Backend.(object.StoreQuerier).QueryStore(f.ctx, object.StoreQuery{Kind: object.QueryHead, Path: r.path})
	if !errors.Is(err, object.ErrNotFound) {
		f.check(err)
		r.etag, r.versionID = info.Info.ETag.Quoted(), info.VersionID
	}
	return r, info.Info.ETag
}

// send sends an S3 request for a target in the bucket. Each header is "Name: value".
func (r *revealer) send(method, target, body string, headers ...string) error {
	const payloadHash = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequestWithContext(r.ctx, method, r.cluster.Workers[0].S3Endpoint+"/"+string(r.store.Path(target)), strings.NewReader(body))
	r.check(err)
	for _, header := range append(headers, "X-Amz-Content-Sha256: "+payloadHash) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	credentials := aws.Credentials{AccessKeyID: r.cluster.AccessKeyID, SecretAccessKey: r.cluster.Secret}
	r.check(v4.NewSigner().SignHTTP(r.ctx, credentials, request, payloadHash, "s3", localcluster.Region, time.Now()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		return &object.Error{Code: response.Status, Status: response.StatusCode, Message: string(content)}
	}
	return err
}

// expectRejection returns nil for a failed condition, and an error for a success.
func expectRejection(err error) error {
	if err != nil && object.ToError(err).Status == http.StatusPreconditionFailed {
		return nil
	}
	return cmp.Or(err, errors.New("the request has succeeded, expected status 412"))
}

// reveal sends row for key, and returns the store's ETag.
func (f *fixture) reveal(row revelation, key string) object.ETag {
	f.T.Helper()
	r, stored := f.newRevealer(key)
	if err := row.send(r); err != nil && (stored != absent || object.ToError(err).Status != http.StatusNotFound) {
		f.T.Fatalf("the request for %q, whose ETag is %q, has failed: %v", key, stored, err)
	}
	return stored
}

// checkRevealedChanges follows each direct change of a cached path with row, and then reads the path.
func checkRevealedChanges(f *fixture, row revelation) {
	f.native.List(f.native.NewListRequest("d/", ""))
	for _, c := range changes[:3] {
		f.stat(c.key)
		c.apply(f.store, c.key)
		f.expectVersion(c.key, f.reveal(row, c.key))
	}
}

// checkRevealedDeletions sends row for files that were created and deleted while a LIST, which has read them, is in flight. The
// cache has a replica without them, and the absence of one.
func checkRevealedDeletions(f *fixture, row revelation) {
	keys, listing := []string{"held/polled", "held/unpolled"}, f.native.NewListRequest("held/", "")
	f.store.Put("held/other", "content")
	f.native.List(listing)
	f.stat(keys[0])
	for _, key := range keys {
		f.store.Put(key, "transient")
	}
	held := f.Inject(emulator.Fault{Kind: emulator.FaultHoldResponse, Count: 1, Prefix: listing.Prefix, Operations: []string{"ListObjectsV2"}})
	listing.Caller.IsStrict = true
	waitForListing := storetest.Start(func() (object.ListPage, error) { return f.router.List(f.ctx, listing) })
	held.Wait(1)
	for _, key := range keys {
		f.store.Delete(key)
		f.reveal(row, key)
	}
	held.Remove()
	f.check(ignoreResult(waitForListing()))
	for _, key := range keys {
		f.expectReadVersion(key, absent)
		f.expectVersion(key, absent)
	}
}

// checkVersionReadRecordsNoAbsence deletes a file during a read of its version, which never reports the path absent.
func checkVersionReadRecordsNoAbsence(f *fixture) {
	f.store.Put("file", "first")
	r, _ := f.newRevealer("file")
	held := f.holdResponse("HeadObject")
	waitForRead := storetest.Start(func() (any, error) { return nil, r.send("GET", "file?versionId="+r.versionID, "") })
	held.Wait(1)
	f.store.Delete("file")
	held.Remove()
	_, _ = waitForRead() // The emulator keeps no earlier version.
	f.expectReadVersion("file", f.store.Put("file", "second"))
}

func checkVersionReadIsCached(f *fixture) {
	f.store.Put("file", "content")
	r, _ := f.newRevealer("file")
	f.check(r.send("GET", "file?versionId="+r.versionID, ""))
	f.inject(emulator.Fault{Kind: emulator.FaultError, Status: http.StatusForbidden}, "GetObject")
	f.check(r.send("GET", "file?versionId="+r.versionID, ""))
}

// TestNoPathGoesBackAfterARevelation checks P2 for each row of revelation_table_test.go.
func TestNoPathGoesBackAfterARevelation(t *testing.T) {
	cluster := startCluster(t, 3, "--staleness-bound", "5m")
	var cases []testCase
	versionedCases := []testCase{{"VersionReadRecordsNoAbsence", checkVersionReadRecordsNoAbsence}, {"VersionReadIsCached", checkVersionReadIsCached}}
	for _, row := range slices.Concat(s3Revelations, routerRevelations) {
		for name, check := range map[string]func(*fixture, revelation){"DirectChange": checkRevealedChanges, "HeldList": checkRevealedDeletions} {
			c := testCase{fmt.Sprintf("%s(%s)/%s", row.operation, row.variant, name), func(f *fixture) {
				f.addDataset("prefix=d/,count=10,size=100")
				check(f, row)
			}}
			if row.variant == versionIDRead {
				versionedCases = append(versionedCases, c)
			} else {
				cases = append(cases, c)
			}
		}
	}
	runConcurrently(t, cluster, cases...)
	for _, c := range versionedCases {
		runInOrder(t, cluster, testCase{c.name, func(f *fixture) {
			f.SetSettings(emulator.Settings{VersionedPrefixes: emulator.PrefixList(f.store.Path(""))})
			c.run(f)
		}})
	}
}
