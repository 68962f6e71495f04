package store

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// connectToSkewedMock returns a client of a store whose clock is skew ahead, and which checks signing times as S3 does.
func connectToSkewedMock(t *testing.T, skew *atomic.Int64, handler http.HandlerFunc) *Client {
	isolateConfiguration(t)
	return connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		now := time.Now().Add(time.Duration(skew.Load()))
		response.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		if signingTime, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); now.Sub(signingTime).Abs() > 15*time.Minute {
			sendError(response, http.StatusForbidden, "RequestTimeTooSkewed")
		} else {
			handler(response, request)
		}
	})
}

func TestRequestsFollowTheClockOfTheStore(t *testing.T) {
	var skew atomic.Int64
	client := connectToSkewedMock(t, &skew, func(response http.ResponseWriter, _ *http.Request) { sendObjectHeaders(response) })
	for name, send := range map[string]func() error{
		"HEAD": func() error { _, err := client.Head(t.Context(), amazonPath); return err },
		"GET":  func() error { _, err := client.Get(t.Context(), amazonPath, object.GetOptions{}); return err },
		"PUT": func() error {
			if err := putText(t.Context(), client, amazonPath, "text"); !errors.Is(err, object.ErrThrottled) || !strings.Contains(err.Error(), "clock") {
				t.Errorf("the first PUT returned %v, expected a retryable error that names the clock", err)
			}
			return putText(t.Context(), client, amazonPath, "text")
		},
	} {
		for _, offset := range []time.Duration{20 * time.Minute, -20 * time.Minute, 48 * time.Hour, 0} {
			skew.Store(int64(offset))
			if err := send(); err != nil {
				t.Errorf("%s with the store %v ahead returned %v, expected success", name, offset, err)
			}
		}
	}
}

// The SDK can learn the offset too, from the response to any call that it sends.
func TestClockOffsetIsAddedOnce(t *testing.T) {
	var skew atomic.Int64
	client := connectToSkewedMock(t, &skew, func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(response, "<ListMultipartUploadsResult></ListMultipartUploadsResult>")
	})
	for _, offset := range []time.Duration{20 * time.Minute, -20 * time.Minute, 0} {
		skew.Store(int64(offset))
		for index := range 3 {
			if _, err := client.ListUploads(t.Context(), amazonPath); err != nil {
				t.Fatalf("call %d of ListUploads with the store %v ahead returned %v, expected success", index, offset, err)
			}
		}
	}
}

func TestDenialByAStoreWithAnotherClockIsFinal(t *testing.T) {
	var skew, requestCount atomic.Int64
	skew.Store(int64(10 * time.Minute))
	client := connectToSkewedMock(t, &skew, func(response http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		sendError(response, http.StatusForbidden, "AccessDenied")
	})
	if _, err := client.Head(t.Context(), amazonPath); !errors.Is(err, object.ErrAccessDenied) || requestCount.Load() != 2 {
		t.Errorf("HEAD returned %v after %d requests, expected AccessDenied after 2", err, requestCount.Load())
	}
}

// A client of the cache would take RequestTimeTooSkewed for an error of its own clock.
func TestUncorrectableSkewIsAnErrorOfTheStore(t *testing.T) {
	client := connectToSkewedMock(t, new(atomic.Int64), func(response http.ResponseWriter, _ *http.Request) {
		response.Header()["Date"] = nil
		sendError(response, http.StatusForbidden, "RequestTimeTooSkewed")
	})
	_, err := client.Get(t.Context(), amazonPath, object.GetOptions{})
	if expected := "ServiceUnavailable: store answered 403 RequestTimeTooSkewed: text"; fmt.Sprint(err) != expected {
		t.Errorf("GET returned %v, expected %s", err, expected)
	}
}
