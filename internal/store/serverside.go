package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

const (
	// serverSideBytesPerSecond is the slowest store that is waited for. It copies 5 GiB in maxServerSideDuration.
	serverSideBytesPerSecond = 6 << 20
	// sizeLookupTimeout bounds the request that finds the size of an unanswered operation.
	sizeLookupTimeout = 10 * time.Second
)

// sendServerSide sends a copy or the completion of an upload. Amazon S3 answers a slow one at once and sends whitespace,
// and other stores send nothing until they have finished. So once the store has been silent for mutationTimeout, before
// or within its response, the result of getSize decides how much longer it may be. send must pass its option to the SDK.
func (c *Client) sendServerSide(
	ctx context.Context, op operation, path object.Path, getSize func(context.Context) (int64, error),
	send func(*attempt, func(*s3.Options)) error,
) error {
	return c.sendMutation(ctx, op, path, maxServerSideDuration, func(current *attempt) error {
		watch := &silenceWatch{timeout: cmp.Or(c.config.silenceTimeout, mutationTimeout), getSize: getSize, current: current}
		watch.restart()
		defer func() { watch.stop() }()
		err := send(current, watch.observeResponse)
		current.timeout = clock.Now().Sub(watch.startedAt).Round(time.Second) // for the error's message
		return err
	})
}

// silenceWatch cancels an attempt that has received no byte for too long. Only the sending goroutine calls its methods.
type silenceWatch struct {
	timeout   time.Duration
	getSize   func(context.Context) (int64, error)
	current   *attempt
	startedAt clock.Time
	stop      func()
}

func (w *silenceWatch) restart() {
	if w.stop != nil {
		w.stop()
	}
	// The lookup must not share the scheduler's handle in the attempt's context.
	silence, endSilence := context.WithCancel(context.Background())
	timer := time.AfterFunc(w.timeout, func() {
		if clock.Sleep(silence, getExtraSilence(silence, w.getSize)) == nil && silence.Err() == nil {
			w.current.cancel(errTimeout)
		}
	})
	w.startedAt, w.stop = clock.Now(), func() { timer.Stop(); endSilence() }
}

func (w *silenceWatch) observeResponse(options *s3.Options) {
	next := options.HTTPClient
	options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
		response, err := next.Do(request)
		if err == nil {
			w.restart()
			response.Body = watchedBody{response.Body, w}
		}
		return response, err
	})
}

type watchedBody struct {
	io.ReadCloser
	watch *silenceWatch
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.watch.restart()
	}
	return count, err
}

func getExtraSilence(ctx context.Context, getSize func(context.Context) (int64, error)) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, sizeLookupTimeout)
	defer cancel()
	size, err := getSize(ctx)
	switch {
	case err == nil:
		return time.Duration(size/serverSideBytesPerSecond) * time.Second
	case !scheduler.IsShed(err) && (errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrInternal)):
		return 0 // The store fails other requests too.
	}
	return maxServerSideDuration // For example, an upload is no longer listed while the store completes it.
}

func (c *Client) newSourceSizeLookup(source object.CopySource) func(context.Context) (int64, error) {
	source.Path = source.Path.Clone() // The lookup can outlive the caller's request buffer.
	return func(ctx context.Context) (int64, error) {
		info, err := c.Head(ctx, source.Path)
		_, length, _ := source.Range.Resolve(info.Size)
		return length, err
	}
}

func (c *Client) newUploadSizeLookup(upload object.Upload) func(context.Context) (int64, error) {
	upload = object.Upload{Path: upload.Path.Clone(), ID: strings.Clone(upload.ID)}
	return func(ctx context.Context) (size int64, err error) {
		parts, err := c.ListParts(ctx, upload)
		for _, part := range parts {
			size += part.Size
		}
		return size, err
	}
}
