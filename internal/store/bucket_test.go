package store

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestRegionIsFoundWithoutItsHeader(t *testing.T) {
	isolateConfiguration(t)
	const region = "eu-west-1"
	for _, source := range []string{"HeadBucket", "error document"} {
		for operation, send := range map[string]func(*Client) error{
			"HEAD": func(client *Client) error { _, err := client.Head(t.Context(), amazonPath); return err },
			"PUT": func(client *Client) error {
				if err := putText(t.Context(), client, amazonPath, ""); !errors.Is(err, object.ErrThrottled) {
					return fmt.Errorf("%w, expected an error on which a write is sent again", err)
				}
				return putText(t.Context(), client, amazonPath, "")
			},
		} {
			client := connectToMock(t, Config{Endpoint: "https://example.com"}, func(response http.ResponseWriter, request *http.Request) {
				switch {
				case getSigningRegion(request) == region:
					sendObjectHeaders(response)
				case source == "error document":
					response.WriteHeader(http.StatusBadRequest)
					fmt.Fprintf(response, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>%s</Region></Error>", region)
				default:
					if request.Method == http.MethodHead && request.URL.Path == "/bucket" {
						response.Header().Set(bucketRegionHeader, region)
					}
					sendError(response, http.StatusBadRequest, "IllegalLocationConstraintException")
				}
			})
			if err := send(client); err != nil || client.GetBucketRegion("bucket") != region {
				t.Errorf("region in the %s: %s returned %v in %s, expected success in %s", source, operation, err, client.GetBucketRegion("bucket"), region)
			}
		}
	}
}

func TestBucketWithUnorderedListingsIsRefusedAndLogged(t *testing.T) {
	isolateConfiguration(t)
	defer slog.SetDefault(slog.Default())
	client := connectToMock(t, Config{IsSingleAttempt: true}, func(response http.ResponseWriter, _ *http.Request) {
		const entry = "<Contents><Key>%s</Key><LastModified>2026-12-01T00:00:00.000Z</LastModified><ETag>a</ETag><Size>1</Size></Contents>"
		fmt.Fprintf(response, "<ListBucketResult><IsTruncated>false</IsTruncated>"+entry+entry+"</ListBucketResult>", "b", "a")
	})
	for bucket, expected := range map[string]string{"data--use1-az4--x-s3": "directory bucket", "data": "unordered"} {
		var log strings.Builder
		slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
		unsupportedBucketLog = rate.Sometimes{}
		_, err := client.List(t.Context(), object.ListRequest{Prefix: object.NewPath(bucket, ""), MaxKeys: 2})
		if !errors.Is(err, object.ErrNotImplemented) || !strings.Contains(object.ToError(err).Message, expected) {
			t.Errorf("LIST of %s returned %v, expected NotImplemented with %q", bucket, err, expected)
		}
		if !strings.Contains(log.String(), expected) {
			t.Errorf("LIST of %s logged %q, expected %q", bucket, log.String(), expected)
		}
	}
}

func TestListBucketsAsksForPages(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		const page = "<ListAllMyBucketsResult><Buckets><Bucket><Name>%s</Name></Bucket></Buckets>%s</ListAllMyBucketsResult>"
		switch query := request.URL.Query(); {
		case !query.Has("max-buckets"):
			sendError(response, http.StatusBadRequest, "InvalidRequest")
		case query.Get("continuation-token") == "next":
			fmt.Fprintf(response, page, "second", "")
		default:
			fmt.Fprintf(response, page, "first", "<ContinuationToken>next</ContinuationToken>")
		}
	})
	if buckets, err := client.ListBuckets(t.Context()); err != nil || len(buckets) != 2 {
		t.Errorf("ListBuckets returned %v, %v, expected two buckets", buckets, err)
	}
}
