package store

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// checkIntervalPerMember limits a whole ring to 500 checks a second. They share a request limit with the ring's polls.
	checkIntervalPerMember = 2 * time.Millisecond
	checkTimeout           = 5 * time.Second
)

// credentialsErrorCodes need no check.
var credentialsErrorCodes = []string{"InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken", "InvalidTokenId"}

// denialChecker tells the denial of one request from a rejection of the credentials. The response cannot: that to a HEAD
// has no error code, and a revoked session gets the same AccessDenied as an absent key without s3:ListBucket.
type denialChecker struct {
	control     *Client
	path        object.Path
	memberCount atomic.Int64

	mutex sync.Mutex
	// next is the check that has not been sent yet, or nil. previous is the latest that was created.
	next, previous *credentialsCheck
}

// credentialsCheck is one HEAD of denialChecker.path. Its other fields are set when done is closed.
type credentialsCheck struct {
	done   chan struct{}
	sentAt clock.Time
	err    error
}

// enableDenialChecks makes c report a denial as object.ErrUnavailable unless a HEAD of allowedPath, which may be absent,
// is answered afterwards. A client of the cache would take a rejection of c's credentials for one of its own.
// It must be called while c has no request in progress.
func (c *Client) enableDenialChecks(allowedPath object.Path) {
	if c.denials == nil {
		c.denials = &denialChecker{control: newClient(c.getControlConfig(), c.sdk.Options(), c.transport, c.transport), path: allowedPath}
	}
}

// checkDenial returns the error to report for the attempt that has failed with failure.
func (c *Client) checkDenial(ctx context.Context, failed *attempt, failure *object.Error) *object.Error {
	response := getResponse(failed.err)
	apiError, ok := errors.AsType[smithy.APIError](failed.err)
	if c.denials == nil || response == nil || !ok || failure.Status >= http.StatusInternalServerError {
		return failure
	}
	cause := describeResponse(response, apiError)
	switch status := failure.Status; {
	case slices.Contains(credentialsErrorCodes, apiError.ErrorCode()):
		return object.ErrUnavailable.Withf("the store rejects the worker's credentials: %s", cause)
	case status == http.StatusUnauthorized, status == http.StatusForbidden && failure.Code != "InvalidObjectState":
	case response.StatusCode == http.StatusBadRequest && response.Request.Method == http.MethodHead:
	default:
		return failure
	}
	if err := c.denials.waitForCheck(ctx); err != nil {
		return object.ErrUnavailable.Withf("%s, and the worker's credentials cannot read the control prefix either: %v", cause, err)
	}
	if c.credentials.hasChangedSince(failed.startedAt) {
		return object.ErrUnavailable.Withf("%s, to credentials that the worker has replaced since", cause)
	}
	return failure
}

// waitForCheck returns the result of a check that is sent after the call. Concurrent calls share it.
func (d *denialChecker) waitForCheck(ctx context.Context) error {
	d.mutex.Lock()
	if d.next == nil {
		d.next = &credentialsCheck{done: make(chan struct{})}
		go d.runCheck(d.next, d.previous)
		d.previous = d.next
	}
	check := d.next
	d.mutex.Unlock()
	select {
	case <-check.done:
		return check.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *denialChecker) runCheck(check, previous *credentialsCheck) {
	defer close(check.done)
	if previous != nil {
		<-previous.done
		time.Sleep(previous.sentAt.Add(time.Duration(d.memberCount.Load()) * checkIntervalPerMember).Sub(clock.Now()))
	}
	d.mutex.Lock()
	d.next, check.sentAt = nil, clock.Now()
	d.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	if _, err := d.control.Head(ctx, d.path); !errors.Is(err, object.ErrNotFound) {
		check.err = err
	}
}
