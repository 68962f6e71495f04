package nodehost

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

// The objects under the control prefix.
const (
	DocumentName   = "ring.json"
	PeerSecretName = "peer-secret"
)

// IsControlObjectName reports whether workers keep an object of that name under the control prefix. Other clusters deny it to their clients.
func IsControlObjectName(name string) bool {
	return slices.Contains([]string{DocumentName, PeerSecretName, OutageLeaseName, prefixpolicy.ObjectName, object.ErasureLogName}, name) ||
		strings.HasPrefix(name, joinTokenPrefix) || strings.HasPrefix(name, object.CopyRecordPrefix) || strings.HasPrefix(name, object.ClaimPrefix)
}

// maxThrottledRetries take under 400 ms. The control prefix can share its request limit with the data, and a worker
// whose polls alone fail for a second leaves the ring.
const maxThrottledRetries = 4

// DocumentStore reads and writes the objects under the control prefix. Only a throttled poll is sent again.
type DocumentStore struct {
	// Dial reaches the members of a ring of an earlier format.
	Dial rpc.DialConfig

	backend    object.Backend
	control    object.Path
	logger     *slog.Logger
	logLimit   rate.Sometimes
	peerSecret string
	// secretChecks holds a pending request for WatchSecret. checkedState is that of the document which made the latest one.
	secretChecks chan struct{}
	checkedState atomic.Value
}

// OpenDocumentStore reads the cluster's peer secret, which the first worker creates. Whoever can read the control
// prefix can join the cluster, and nobody else.
func OpenDocumentStore(
	ctx context.Context, backend object.Backend, control object.Path, logger *slog.Logger,
) (*DocumentStore, error) {
	d := &DocumentStore{
		backend: backend, control: control, logger: logger, logLimit: rate.Sometimes{Interval: 10 * time.Second},
		secretChecks: make(chan struct{}, 1),
	}
	secret, _, err := d.ReadObject(ctx, PeerSecretName, object.ETag{})
	if errors.Is(err, object.ErrNotFound) {
		secret = []byte(rand.Text())
		if _, err = d.WriteObject(ctx, PeerSecretName, secret, object.ETag{}); errors.Is(err, object.ErrPreconditionFailed) {
			secret, _, err = d.ReadObject(ctx, PeerSecretName, object.ETag{})
		}
	}
	if err == nil && len(secret) == 0 {
		err = object.ErrInvalidArgument.Withf("the object is empty")
	}
	if err != nil {
		return nil, fmt.Errorf("read s3://%s%s: %w", control, PeerSecretName, err)
	}
	d.peerSecret = string(secret)
	return d, nil
}

// PeerSecret returns the secret of the peer protocol.
func (d *DocumentStore) PeerSecret() string { return d.peerSecret }

// ReadClusterID returns that of the ring document, or "" if that cannot be read.
func (d *DocumentStore) ReadClusterID(ctx context.Context) string {
	document, _, _ := d.get(ctx, object.ETag{})
	return document.ClusterID
}

// ReadObject reads an object under the control prefix. With a nonzero knownETag, it can return object.ErrNotModified.
func (d *DocumentStore) ReadObject(ctx context.Context, name object.Path, knownETag object.ETag) ([]byte, object.ETag, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.ControlRequest)
	defer cancel()
	var options object.GetOptions
	if !knownETag.IsZero() {
		options.Conditions.IfNoneMatch = knownETag.Quoted()
	}
	result, err := d.backend.Get(ctx, d.control+name, options)
	if err != nil {
		return nil, object.ETag{}, err
	}
	defer result.Body.Close()
	data, err := io.ReadAll(result.Body)
	return data, result.ETag, err
}

// WriteObject writes an object under the control prefix, with If-Match, or with If-None-Match: * if expectedETag is zero.
func (d *DocumentStore) WriteObject(
	ctx context.Context, name object.Path, data []byte, expectedETag object.ETag,
) (object.ETag, error) {
	if !IsControlObjectName(string(name)) {
		return object.ETag{}, fmt.Errorf("name %q is unknown to IsControlObjectName, so other clusters would not protect it", name)
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.ControlRequest)
	defer cancel()
	conditions := object.WriteConditions{IfNoneMatch: "*"}
	if !expectedETag.IsZero() {
		conditions = object.WriteConditions{IfMatch: expectedETag.Quoted()}
	}
	digest := md5.Sum(data)
	return d.backend.Put(ctx, d.control+name, object.Body{Reader: bytes.NewReader(data), Size: int64(len(data)), MD5: digest[:]},
		object.PutOptions{Conditions: conditions})
}

func (d *DocumentStore) get(ctx context.Context, knownETag object.ETag) (document ring.Document, etag object.ETag, err error) {
	data, etag, err := d.ReadObject(ctx, DocumentName, knownETag)
	for retry := 0; retry < maxThrottledRetries && errors.Is(err, object.ErrThrottled) &&
		store.WaitBeforeRetry(ctx, retry) == nil; retry++ {
		data, etag, err = d.ReadObject(ctx, DocumentName, knownETag)
	}
	if err == nil {
		err = json.Unmarshal(data, &document)
	}
	if err == nil {
		d.checkSecretIfDue(&document)
		err = d.checkFormat(ctx, document)
	}
	d.logFailure("cannot read the ring document", err, object.ErrNotModified, object.ErrNotFound)
	return document, etag, err
}

func (d *DocumentStore) put(ctx context.Context, document ring.Document, expectedETag object.ETag) (etag object.ETag, err error) {
	if expectedETag.IsZero() {
		// If the whole control prefix was deleted, a worker that starts later must still find the secret in use.
		_, err = d.WriteObject(ctx, PeerSecretName, []byte(d.peerSecret), object.ETag{})
		d.logFailure("cannot restore the peer secret", err, object.ErrPreconditionFailed, object.ErrConflict)
		if err != nil {
			d.requestSecretCheck()
		}
	}
	data, err := json.Marshal(document)
	if err == nil {
		etag, err = d.WriteObject(ctx, DocumentName, data, expectedETag)
	}
	d.logFailure("cannot write the ring document", err, object.ErrPreconditionFailed, object.ErrConflict)
	return etag, err
}

func (d *DocumentStore) logFailure(message string, err error, expected ...error) {
	for _, candidate := range append(expected, nil, context.Canceled) {
		if errors.Is(err, candidate) {
			return
		}
	}
	d.logLimit.Do(func() { d.logger.Warn(message, "control", d.control, "error", err) })
}
