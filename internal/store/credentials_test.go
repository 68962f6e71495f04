package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/loxbridge/ringcache/internal/object"
)

// credentialsSources configure the SDK to get its credentials from url, and give that endpoint's successful response.
var credentialsSources = map[string]struct {
	configure func(t *testing.T, url string)
	document  string
}{
	"web identity": {
		func(t *testing.T, url string) {
			tokenFile := filepath.Join(t.TempDir(), "token")
			if err := os.WriteFile(tokenFile, []byte("test"), 0o600); err != nil {
				t.Fatal(err)
			}
			t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", tokenFile)
			t.Setenv("AWS_ROLE_ARN", "arn:aws:iam::000000000000:role/test")
			t.Setenv("AWS_ENDPOINT_URL_STS", url)
		},
		`<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>test</AccessKeyId>
<SecretAccessKey>test</SecretAccessKey><SessionToken>test</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration>
</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`,
	},
	"container": {
		func(t *testing.T, url string) { t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", url) },
		`{"AccessKeyId":"test","SecretAccessKey":"test","Token":"test","Expiration":"2100-01-01T00:00:00Z"}`,
	},
}

// connectWithCredentialsMock returns a client without a configured region, whose credentials come from handler.
func connectWithCredentialsMock(
	t *testing.T, settings Config, configure func(*testing.T, string), handler http.HandlerFunc,
) *Client {
	isolateConfiguration(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	configure(t, server.URL)
	settings.ReadTimeout = time.Minute
	return connectToMock(t, settings, func(response http.ResponseWriter, _ *http.Request) { sendObjectHeaders(response) })
}

func TestRejectedCredentialsRequestIsNotTheStoresAnswer(t *testing.T) {
	for status, code := range map[int]string{http.StatusForbidden: "AccessDenied", http.StatusBadRequest: "Throttling", http.StatusInternalServerError: "InternalFailure"} {
		client := connectWithCredentialsMock(t, Config{}, credentialsSources["web identity"].configure, func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(status)
			fmt.Fprintf(response, "<ErrorResponse><Error><Code>%s</Code><Message>text</Message></Error></ErrorResponse>", code)
		})
		_, headErr := client.Head(t.Context(), amazonPath)
		_, getErr := client.Get(t.Context(), amazonPath, object.GetOptions{})
		_, copyErr := client.Copy(t.Context(), amazonPath, object.CopySource{Path: "bucket/source"}, object.CopyOptions{})
		for _, err := range []error{headErr, getErr, copyErr, client.Delete(t.Context(), amazonPath, object.MutationOptions{})} {
			if !errors.Is(err, object.ErrUnavailable) {
				t.Errorf("response %d %s of STS returned %v, expected %s", status, code, err, object.ErrUnavailable.Code)
			}
		}
		if count := client.counters.throttled.Load(); count != 0 {
			t.Errorf("response %d %s of STS counts as %d throttled store requests, expected 0", status, code, count)
		}
	}
}

func TestUnansweredCredentialsRequestIsReplaced(t *testing.T) {
	for name, source := range credentialsSources {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			client := connectWithCredentialsMock(t, Config{credentialsTimeout: 100 * time.Millisecond}, source.configure, func(response http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				if requestCount.Add(1) == 1 {
					<-request.Context().Done()
					return
				}
				_, _ = io.WriteString(response, source.document)
			})
			var err error = object.ErrUnavailable
			for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); {
				_, err = client.Head(t.Context(), amazonPath)
			}
			if err != nil {
				t.Errorf("HEAD returned %v after %d requests for credentials", err, requestCount.Load())
			}
		})
	}
}

// STS resolves no endpoint without a region.
func TestCredentialsSourcesGetTheDefaultRegion(t *testing.T) {
	isolateConfiguration(t)
	for configured, expected := range map[string]string{"": defaultRegion, "eu-west-1": "eu-west-1"} {
		t.Setenv("AWS_REGION", configured)
		if awsConfig, err := loadAWSConfig(t.Context(), Config{}); err != nil || awsConfig.Region != expected {
			t.Errorf("AWS_REGION=%s gives the region %q and %v, expected %q", configured, awsConfig.Region, err, expected)
		}
	}
}

func TestExpiredTokenIsRenewedByHeadRequestsAlone(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") == "1" {
			response.WriteHeader(http.StatusBadRequest)
		} else {
			sendObjectHeaders(response)
		}
	})
	var retrievalCount atomic.Int32
	client.credentials.source = aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: "test", SecretAccessKey: "test", SessionToken: fmt.Sprint(retrievalCount.Add(1))}, nil
	}))
	_, firstErr := client.Head(t.Context(), amazonPath)
	if _, err := client.Head(t.Context(), amazonPath); firstErr == nil || err != nil {
		t.Errorf("the requests returned %v and %v, expected only the first to fail", firstErr, err)
	}
}
