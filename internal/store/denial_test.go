package store

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

const allowedPath object.Path = "control/allowed"

func isCheck(request *http.Request) bool {
	return strings.HasSuffix(request.URL.Path, allowedPath.Key())
}

func connectWithDenialChecks(t *testing.T, handler http.HandlerFunc) *Client {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, handler)
	client.enableDenialChecks(allowedPath)
	return client
}

func sendEachKindOfRequest(ctx context.Context, client *Client) map[string]error {
	errs := map[string]error{"PUT": putText(ctx, client, amazonPath, "text"), "HeadBucket": client.HeadBucket(ctx, "bucket")}
	_, errs["HEAD"] = client.Head(ctx, amazonPath)
	_, errs["GET"] = client.Get(ctx, amazonPath, object.GetOptions{})
	_, errs["LIST"] = client.List(ctx, object.ListRequest{Prefix: "bucket/", MaxKeys: 1})
	_, errs["copy"] = client.Copy(ctx, amazonPath, object.CopySource{Path: "bucket/source"}, object.CopyOptions{})
	_, errs["ListTags"] = client.ListTags(ctx, amazonPath)
	return errs
}

func TestRejectedCredentialsAreNotTheCallersFault(t *testing.T) {
	longtest.Require(t)
	for code, status := range map[string]int{
		"InvalidAccessKeyId": 403, "SignatureDoesNotMatch": 403, "AccessDenied": 403, "UserSuspended": 403, "InvalidToken": 400, "ExpiredToken": 400,
	} {
		client := connectWithDenialChecks(t, func(response http.ResponseWriter, _ *http.Request) { sendError(response, status, code) })
		for name, err := range sendEachKindOfRequest(t.Context(), client) {
			if !errors.Is(err, object.ErrUnavailable) {
				t.Errorf("%s returned %v after %d %s, expected ServiceUnavailable", name, err, status, code)
			}
		}
	}
}

func TestDenialWithValidCredentialsIsPassedOn(t *testing.T) {
	client := connectWithDenialChecks(t, func(response http.ResponseWriter, request *http.Request) {
		if isCheck(request) {
			sendObjectHeaders(response)
		} else {
			sendError(response, http.StatusForbidden, "AccessDenied")
		}
	})
	var group errgroup.Group
	for range 8 {
		group.Go(func() error {
			for name, err := range sendEachKindOfRequest(t.Context(), client) {
				if !errors.Is(err, object.ErrAccessDenied) {
					t.Errorf("%s returned %v, expected AccessDenied", name, err)
				}
			}
			return nil
		})
	}
	_ = group.Wait()
}

func TestDenialOfReplacedCredentialsIsNotPassedOn(t *testing.T) {
	var isReplaced atomic.Bool
	client := connectWithDenialChecks(t, func(response http.ResponseWriter, request *http.Request) {
		if isReplaced.Swap(true) {
			sendObjectHeaders(response)
		} else {
			response.WriteHeader(http.StatusForbidden)
		}
	})
	client.credentials.source = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: "test", SecretAccessKey: map[bool]string{false: "old", true: "new"}[isReplaced.Load()]}, nil
	})
	if _, err := client.Head(t.Context(), amazonPath); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("HEAD returned %v, expected ServiceUnavailable", err)
	}
}
