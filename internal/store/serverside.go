package store

import (
	"cmp"
	"context"
	"errors"
	"net/http/httptrace"
	"strings"
	"time"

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
// and other stores send nothing until they have finished. So once the store has been silent for mutationTimeout, the
// result of getSize decides how much longer it may be.
func (c *Client) sendServerSide(
	ctx context.Context, op operation, path object.Path, getSize func(context.Context) (int64, error), send func(*attempt) error,
) error {
	return c.sendMutation(ctx, op, path, maxServerSideDuration, func(current *attempt) error {
		// The lookup must not share the scheduler's ticket in ctx.
		silence, endSilence := context.WithCancel(context.Background())
		defer endSilence()
		current.ctx = httptrace.WithClientTrace(current.ctx, &httptrace.ClientTrace{GotFirstResponseByte: endSilence})
		timer := time.AfterFunc(cmp.Or(c.config.silenceTimeout, mutationTimeout), func() {
			if silence.Err() == nil && clock.Sleep(silence, getExtraSilence(silence, getSize)) == nil && silence.Err() == nil {
				current.cancel(errTimeout)
			}
		})
		defer timer.Stop()
		err := send(current)
		current.timeout = clock.Now().Sub(current.startedAt).Round(time.Second) // for the error's message
		return err
	})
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
