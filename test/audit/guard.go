package main

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// This file checks refused deletes against "Reads of an outdated version" in docs/clients/s3.md. The audit's requests to all
// S3 endpoints are those of one client.

// guardMargin is how long before a direct write a response can still count as outdated: the documented 2 s, and the
// rounding of Last-Modified.
const guardMargin = 3 * time.Second

// refusedDelete is a delete through endpointName that got ObjectChanged or errPythonDeleteRefused.
type refusedDelete struct {
	interval
	endpointName string
	// version is the index of the direct write that it kept.
	version int
}

func isS3Source(source string) bool {
	return strings.HasPrefix(source, "s3 ") || strings.HasPrefix(source, "gateway")
}

// findKeptVersion returns the index of the direct write that a refused delete has kept, or -1 if err is no such refusal.
// earlier has the key's previous writes.
func findKeptVersion(operation string, err error, earlier []write) int {
	if operation != "delete" || (minio.ToErrorResponse(err).Code != "ObjectChanged" && !errors.Is(err, errPythonDeleteRefused)) {
		return -1
	}
	for index, w := range slices.Backward(earlier) {
		if w.outcome != rejected && w.isDirect && w.etag != "" {
			return index
		} else if w.outcome == applied {
			break
		}
	}
	return -1
}

// recordLostResponse records a request that has just ended with err. Its endpoint can have served any version of keys, even
// after the client's timeout. A 503 is a complete response that returns none.
func recordLostResponse(source string, start time.Duration, err error, keys ...*key) {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	isRefused := (isNetworkError && failure.Op == "dial") || minio.ToErrorResponse(err).StatusCode == http.StatusServiceUnavailable
	if err == nil || !isS3Source(source) || isRefused {
		return
	}
	for _, k := range keys {
		k.mutex.Lock()
		k.lostResponses = append(k.lostResponses, interval{start, getTime() + requestTimeout})
		k.mutex.Unlock()
	}
}

// findNeedlessRefusals returns the refused deletes whose client was not served an outdated version, or has since ended the
// refusal in a documented way.
func (h *history) findNeedlessRefusals() (violations []violation) {
	for _, refused := range h.refusedDeletes {
		findTimes, margin := h.findS3GuardTimes, guardMargin
		if refused.endpointName == pythonEndpointName {
			findTimes, margin = h.findPythonGuardTimes, pythonGuardMargin
		}
		outdatedUntil, rereadAt := findTimes(refused)
		description := fmt.Sprintf("%s refused the delete of version %d from %v to %v", refused.endpointName, refused.version, refused.start, refused.end)
		if outdatedUntil < h.writes[refused.version].start-margin {
			violations = append(violations, violation{"read guard", description + ", but the client was served no outdated version"})
		} else if rereadAt > outdatedUntil {
			violations = append(violations, violation{"read guard", fmt.Sprintf("%s, but the client had read or written the key at %v", description, rereadAt)})
		}
	}
	return violations
}

// findS3GuardTimes returns the end of the last response that can have been outdated, and the start of the last read of
// the kept version at the endpoint that refused.
func (h *history) findS3GuardTimes(refused refusedDelete) (outdatedUntil, rereadAt time.Duration) {
	outdatedUntil, rereadAt = -never, -never
	recordOutdated := func(response interval) {
		if response.start < refused.end {
			outdatedUntil = max(outdatedUntil, response.end)
		}
	}
	for _, response := range h.lostResponses {
		recordOutdated(response)
	}
	for _, earlier := range h.refusedDeletes {
		if isS3Source(earlier.endpointName) && earlier.version < refused.version { // A refusal counts as a response that returns the version which it kept.
			recordOutdated(earlier.interval)
		}
	}
	for _, o := range h.observations {
		switch isCurrent := int(o.version) == refused.version; {
		case !isS3Source(*o.source):
		case int(o.version) < refused.version && (o.version >= 0 || strings.HasSuffix(*o.source, " list")):
			recordOutdated(o.interval)
		case isCurrent && o.hasContent && *o.source == refused.endpointName && o.end < refused.start:
			rereadAt = max(rereadAt, o.start)
		}
	}
	return outdatedUntil, rereadAt
}
