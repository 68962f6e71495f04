package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/loxbridge/ringcache/internal/object"
)

// connectWithNumberedTokens returns a client with denial checks, whose session token is the count of its retrievals. The
// store answers status 400 without an error code if isBadRequest returns true.
func connectWithNumberedTokens(t *testing.T, isBadRequest func(*http.Request) bool) (_ *Client, retrievalCount *atomic.Int32) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		if isBadRequest(request) {
			response.WriteHeader(http.StatusBadRequest)
		} else {
			sendObjectHeaders(response)
		}
	})
	retrievalCount = new(atomic.Int32)
	client.credentials.source = aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: "test", SecretAccessKey: "test", SessionToken: fmt.Sprint(retrievalCount.Add(1))}, nil
	}))
	client.enableDenialChecks("control/probe/credentials")
	return client, retrievalCount
}

// S3 answers 400 to a HEAD of an object with a customer's encryption key.
func TestBadRequestForOneObjectKeepsTheCredentials(t *testing.T) {
	client, retrievalCount := connectWithNumberedTokens(t, func(request *http.Request) bool {
		return strings.HasSuffix(request.URL.Path, "/encrypted")
	})
	if _, err := client.Head(t.Context(), "bucket/encrypted"); err == nil || errors.Is(err, object.ErrUnavailable) {
		t.Errorf("the HEAD returned %v, expected the store's error", err)
	}
	if _, err := client.Head(t.Context(), amazonPath); err != nil || retrievalCount.Load() != 1 {
		t.Errorf("the next HEAD returned %v after %d retrievals of credentials, expected no error and 1", err, retrievalCount.Load())
	}
}

func TestBadRequestForTheDenialCheckRenewsTheCredentials(t *testing.T) {
	client, _ := connectWithNumberedTokens(t, func(request *http.Request) bool { return request.Header.Get("X-Amz-Security-Token") == "1" })
	if _, err := client.Head(t.Context(), amazonPath); err != nil {
		t.Errorf("a HEAD with an expired token returned %v, expected its retry to succeed", err)
	}
}
