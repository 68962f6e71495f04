package store

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestListHasTheURLOfTheSDK(t *testing.T) {
	const name = "a//é +%?#&~=*"
	for _, endpoint := range []string{"", "https://example.com", "https://example.com/base/"} {
		isolateConfiguration(t)
		t.Setenv("AWS_ENDPOINT_URL_S3", endpoint)
		received := make(chan string, 2)
		client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
			received <- request.Host + request.RequestURI
			sendError(response, http.StatusNotFound, "NoSuchBucket")
		})
		for request, input := range map[object.ListRequest]s3.ListObjectsV2Input{
			{Prefix: "bucket/"}: {},
			{Prefix: "bucket/" + name, Delimiter: "/", StartAfter: name}: {Prefix: new(name), Delimiter: new("/"), StartAfter: new(name)},
			{Prefix: "bucket/", StartAfter: name, Token: "a+/="}:         {ContinuationToken: new("a+/=")},
		} {
			request.MaxKeys, input.MaxKeys = 2*object.StorePageSize, new(int32(object.StorePageSize))
			input.Bucket, input.EncodingType = new("bucket"), types.EncodingTypeUrl
			_, err := client.List(t.Context(), request)
			if _, sdkErr := client.sdk.ListObjectsV2(t.Context(), &input); err == nil || sdkErr == nil || object.ToError(err).Code != "NoSuchBucket" {
				t.Fatalf("LIST returned %v and the SDK's %v, expected NoSuchBucket", err, sdkErr)
			}
			if actual, expected := <-received, <-received; actual != expected {
				t.Errorf("LIST arrived as %q, expected %q as the SDK's", actual, expected)
			}
		}
	}
}
