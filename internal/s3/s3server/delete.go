package s3server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

const deleteConcurrency = 32

func (c *call) deleteObject(path object.Path) error {
	runDelete, err := c.admitDelete(path, c.request.ParseWriteConditions())
	if err != nil {
		return err
	}
	return c.sendOutcome(http.StatusNoContent, runDelete(c.ctx))
}

func (c *call) deleteObjects(bucketRoot object.Path) error {
	return c.withDocument(func(body *s3api.Body) error {
		request, err := s3api.ParseDeleteRequest(body)
		if err == nil {
			err = c.checkDeletedVersions(&request)
		}
		if err != nil {
			return err
		}
		deletes, results := make([]func(context.Context) error, len(request.Objects)), make([]error, len(request.Objects))
		if err := runForEachKey(results, func(i int) (err error) {
			deletes[i], err = c.admitTarget(bucketRoot+object.Path(request.Objects[i].Key), request.Objects[i])
			return err
		}); err != nil {
			return err
		}
		if err := c.findRequestError(&request, results, "no key was deleted"); err != nil {
			return err
		}
		if err := runForEachKey(results, func(i int) error {
			if err := c.ctx.Err(); err != nil {
				return err
			}
			return deletes[i](c.ctx)
		}); err != nil {
			return err
		}
		if err := c.findRequestError(&request, results, "not every key was deleted"); err != nil {
			return err
		}
		c.sendDeleteResult(&request, results)
		return nil
	})
}

// findFailedKey returns the index of a result that fails the whole request, or -1. s3fs and s3cmd ignore the errors of single
// keys, so they would miss a failure that the store itself does not have. It prefers an error that SDKs do not retry.
func findFailedKey(results []error) int {
	if index := slices.IndexFunc(results, func(err error) bool {
		return errors.Is(err, readguard.ErrObjectChanged) || errors.Is(err, object.ErrTrashCopyFailed)
	}); index >= 0 {
		return index
	}
	return slices.IndexFunc(results, func(err error) bool {
		return err != nil && object.ToError(err).Status >= http.StatusInternalServerError
	})
}

// findRequestError returns an error for the whole request, unless status 200 is out: s5cmd would take an error document
// for a result without errors.
func (c *call) findRequestError(request *s3api.DeleteRequest, results []error, outcome string) error {
	index := findFailedKey(results)
	if index < 0 || c.hasSentWhitespace {
		return nil
	}
	failure := object.ToError(results[index])
	return failure.Withf("%s, because of %q: %s", outcome, request.Objects[index].Key, failure.Message)
}

var errKeyNotAttempted = object.ErrUnavailable.Withf("the key was not attempted, because the store or a worker was unavailable for %d others", deleteConcurrency)

// runForEachKey replaces each nil in results with the result of step. It returns an error that fails the whole request.
// object.ErrUnavailable can follow a timeout, so it ends its goroutine, and the request waits for only one such timeout.
func runForEachKey(results []error, step func(index int) error) error {
	indexes := make(chan int, len(results))
	for index, result := range results {
		if result == nil {
			results[index] = errKeyNotAttempted
			indexes <- index
		}
	}
	close(indexes)
	var group errgroup.Group
	for range min(deleteConcurrency, len(indexes)) {
		group.Go(func() error {
			for index := range indexes {
				results[index] = step(index)
				switch err := results[index]; {
				case errors.Is(err, object.ErrNoSuchBucket), errors.Is(err, ErrDropConnection):
					return err
				case errors.Is(err, object.ErrUnavailable):
					return nil
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *call) admitTarget(path object.Path, target s3api.DeleteTarget) (func(context.Context) error, error) {
	conditions := object.WriteConditions{IfMatch: strings.TrimSpace(target.ETag)}
	err := cmp.Or(path.Validate(), c.checkAccess(auth.Write, path),
		s3api.CheckVersionID(cmp.Or(target.VersionID, "null")), object.ValidateETagLists(conditions.IfMatch))
	if err != nil {
		return nil, err
	}
	if target.LastModifiedTime != "" || target.Size != "" {
		return nil, object.ErrNotImplemented.Withf("the conditions LastModifiedTime and Size are not implemented")
	}
	return c.admitDelete(path, conditions)
}

func (c *call) sendDeleteResult(request *s3api.DeleteRequest, results []error) {
	document := c.startDocument(http.StatusOK, "DeleteResult")
	for i, target := range request.Objects {
		failure, element := object.ToError(results[i]), "Deleted"
		if failure != nil {
			element = "Error"
		} else if request.Quiet {
			continue
		}
		document.Open(element)
		document.AddText("Key", target.Key)
		if target.VersionID != "" {
			document.AddText("VersionId", target.VersionID)
		}
		if failure != nil {
			addErrorFields(document, failure)
		}
		document.Close(element)
		if !c.flushDocument() {
			return
		}
	}
	if findFailedKey(results) < 0 {
		c.endDocument("DeleteResult")
		return
	}
	// Without its last chunk the response fails for every client, and one that stops at the document's end sees the key.
	document.Close("DeleteResult")
	_ = c.exchange.SendPart(document.Bytes) // The connection ends either way.
	c.exchange.Abort()
}
