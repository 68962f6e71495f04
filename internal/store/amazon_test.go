package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/loxbridge/ringcache/internal/object"
)

// The tests in this file cover behaviors of Amazon S3 that the emulator does not have.

const (
	amazonPath = object.Path("bucket/key")
	amazonETag = `"0123456789abcdef0123456789abcdef"`
)

// isolateConfiguration keeps the SDK from using the configuration of the machine that runs the test.
func isolateConfiguration(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || strings.HasSuffix(strings.ToUpper(name), "_PROXY") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
}

// connectToMock returns a client whose every connection, whatever its host name, goes to a local server with handler.
func connectToMock(t *testing.T, settings Config, handler http.HandlerFunc) *Client {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	settings.TLS = &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"}
	client, err := New(t.Context(), settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	client.transport.Proxy = nil
	client.transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
	return client
}

func sendObjectHeaders(response http.ResponseWriter) {
	response.Header().Set("ETag", amazonETag)
	response.Header().Set("Last-Modified", "Tue, 01 Dec 2026 00:00:00 GMT")
	response.Header().Set("Content-Length", "0")
}

func sendError(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	fmt.Fprintf(response, "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n  \n<Error><Code>%s</Code><Message>text</Message></Error>", code)
}

func putText(ctx context.Context, client *Client, path object.Path, text string) error {
	_, err := client.Put(ctx, path, object.Body{Reader: strings.NewReader(text), Size: int64(len(text))}, object.PutOptions{})
	return err
}

func TestRequestsFollowTheRegionOfTheirBucket(t *testing.T) {
	isolateConfiguration(t)
	var mutex sync.Mutex
	var requests []string
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, request.Method+" "+request.Host+" "+getSigningRegion(request))
		region, _, _ := strings.Cut(request.Host, ".") // each bucket has the name of its region
		response.Header().Set(bucketRegionHeader, region)
		if request.Host != region+".s3."+region+".amazonaws.com" {
			sendError(response, http.StatusMovedPermanently, "PermanentRedirect")
			return
		}
		sendObjectHeaders(response)
	})
	for _, path := range []object.Path{"eu-west-1/a", "eu-west-1/b", "us-east-1/a"} {
		if _, err := client.Head(t.Context(), path); err != nil {
			t.Errorf("HEAD of %s returned %v", path, err)
		}
	}
	if err := putText(t.Context(), client, "us-west-2/a", "x"); !errors.Is(err, object.ErrThrottled) {
		t.Errorf("first PUT returned %v, expected an error on which a write is sent again", err)
	}
	if err := putText(t.Context(), client, "us-west-2/a", "x"); err != nil {
		t.Errorf("second PUT returned %v", err)
	}
	expected := []string{
		"HEAD eu-west-1.s3.us-east-1.amazonaws.com us-east-1",
		"HEAD eu-west-1.s3.eu-west-1.amazonaws.com eu-west-1",
		"HEAD eu-west-1.s3.eu-west-1.amazonaws.com eu-west-1",
		"HEAD us-east-1.s3.us-east-1.amazonaws.com us-east-1",
		"PUT us-west-2.s3.us-east-1.amazonaws.com us-east-1",
		"PUT us-west-2.s3.us-west-2.amazonaws.com us-west-2",
	}
	if !slices.Equal(requests, expected) {
		t.Errorf("requests are %q, expected %q", requests, expected)
	}
	if count := client.counters.throttled.Load(); count != 0 {
		t.Errorf("%d requests count as throttled, expected 0", count)
	}
}

func TestFixedEndpointIsSignedForTheRegionThatItNames(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{Endpoint: "https://example.com"}, func(response http.ResponseWriter, request *http.Request) {
		switch region := strings.Split(request.URL.Path, "/")[1]; {
		case region != "eu-west-1":
			response.Header().Set(bucketRegionHeader, region)
			sendError(response, http.StatusMovedPermanently, "PermanentRedirect")
		case getSigningRegion(request) != region:
			response.Header().Set(bucketRegionHeader, region)
			sendError(response, http.StatusBadRequest, "AuthorizationHeaderMalformed")
		default:
			sendObjectHeaders(response)
		}
	})
	if _, err := client.Head(t.Context(), "eu-west-1/key"); err != nil {
		t.Errorf("HEAD in the endpoint's region returned %v", err)
	}
	// A redirect that reached a client of the cache would make it change its own region.
	if _, err := client.Head(t.Context(), "us-west-2/key"); !errors.Is(err, object.ErrInvalidArgument) || !strings.Contains(err.Error(), "us-west-2") {
		t.Errorf("HEAD in another region returned %v, expected InvalidArgument with the region", err)
	}
}

func TestErrorsOfAmazonS3(t *testing.T) {
	isolateConfiguration(t)
	for _, test := range []struct {
		status   int
		code     string
		expected *object.Error
	}{
		{http.StatusOK, "PreconditionFailed", object.ErrPreconditionFailed},
		{http.StatusOK, "ConditionalRequestConflict", object.ErrConflict},
		{http.StatusOK, "NoSuchKey", object.ErrNotFound},
		{http.StatusOK, "InvalidPart", &object.Error{Code: "InvalidPart", Status: http.StatusBadRequest}},
		{http.StatusOK, "InternalError", object.ErrInternal},
		{http.StatusOK, "SlowDown", object.ErrThrottled},
		{http.StatusTemporaryRedirect, "TemporaryRedirect", object.ErrUnavailable},
		{http.StatusBadRequest, "ExpiredToken", object.ErrUnavailable},
		{http.StatusBadRequest, "RequestTimeout", object.ErrUnavailable},
		{http.StatusBadRequest, "BadDigest", object.ErrUnavailable},
		{http.StatusBadRequest, "ThrottlingException", object.ErrThrottled},
		{http.StatusForbidden, "AccessDenied", object.ErrAccessDenied},
	} {
		client := connectToMock(t, Config{IsUnlimited: true}, func(response http.ResponseWriter, _ *http.Request) { sendError(response, test.status, test.code) })
		_, completeErr := client.CompleteUpload(t.Context(), object.Upload{Path: amazonPath, ID: "id"}, []object.Part{{Number: 1}}, object.MutationOptions{Conditions: object.WriteConditions{IfNoneMatch: "*"}})
		_, copyErr := client.Copy(t.Context(), amazonPath, object.CopySource{Path: "bucket/source"}, object.CopyOptions{})
		errs := []error{completeErr, copyErr}
		if test.status != http.StatusOK {
			errs = append(errs, putText(t.Context(), client, amazonPath, ""), client.Delete(t.Context(), amazonPath, object.MutationOptions{}))
		}
		for _, err := range errs {
			if !errors.Is(err, test.expected) || object.ToError(err).Status != test.expected.Status {
				t.Errorf("response %d %s returned %#v, expected %d %s", test.status, test.code, err, test.expected.Status, test.expected.Code)
			}
		}
	}
}

// A conflict on the completion of an upload would tell the client to start a new one.
func TestAbortedOperationIsAConflictOnlyForAnObject(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, _ *http.Request) {
		sendError(response, http.StatusConflict, "OperationAborted")
	})
	_, copyErr := client.Copy(t.Context(), amazonPath, object.CopySource{Path: "bucket/source"}, object.CopyOptions{})
	for _, err := range []error{copyErr, putText(t.Context(), client, amazonPath, ""), client.Delete(t.Context(), amazonPath, object.MutationOptions{})} {
		if !errors.Is(err, object.ErrConflict) {
			t.Errorf("a write returned %v, expected %s", err, object.ErrConflict.Code)
		}
	}
	_, completeErr := client.CompleteUpload(t.Context(), object.Upload{Path: amazonPath, ID: "id"}, []object.Part{{Number: 1}}, object.MutationOptions{})
	for _, err := range []error{completeErr, client.CreateBucket(t.Context(), "bucket")} {
		if !errors.Is(err, &object.Error{Code: "OperationAborted"}) {
			t.Errorf("a completion or CreateBucket returned %v, expected OperationAborted", err)
		}
	}
}

func TestDirectRequestsUseTheEndpointOfTheSDK(t *testing.T) {
	for _, test := range []struct{ variable, value string }{
		{"AWS_REGION", "cn-north-1"}, {"AWS_USE_FIPS_ENDPOINT", "true"}, {"AWS_USE_DUALSTACK_ENDPOINT", "true"}, {"AWS_ENDPOINT_URL_S3", "https://example.com/base/"},
	} {
		t.Run(test.variable, func(t *testing.T) {
			isolateConfiguration(t)
			t.Setenv(test.variable, test.value)
			received := make(chan string, 2)
			client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
				received <- request.Host + request.URL.EscapedPath() + " " + getSigningRegion(request)
				sendError(response, http.StatusNotFound, "NoSuchKey")
			})
			const path = "bucket/a//é +%?#&~"
			_, headErr := client.Head(t.Context(), path)
			_, getErr := client.Get(t.Context(), path, object.GetOptions{})
			if !errors.Is(headErr, object.ErrNotFound) || !errors.Is(getErr, object.ErrNotFound) {
				t.Fatalf("HEAD returned %v and GET %v, expected NoSuchKey", headErr, getErr)
			}
			if head, get := <-received, <-received; head != get {
				t.Errorf("HEAD arrived as %q, expected %q as the SDK's GET", head, get)
			}
		})
	}
}

func TestSmallUploadsCarryTheirDigest(t *testing.T) {
	isolateConfiguration(t)
	received := make(chan string, 1)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		received <- request.Header.Get("Content-Md5")
		_, _ = io.Copy(io.Discard, request.Body)
		sendObjectHeaders(response)
	})
	for text, expected := range map[string]string{"": "1B2M2Y8AsgTpgAmY7PhCfg==", "abc": "kAFQmDzST7DWlj99KOF/cg=="} {
		_, err := client.Put(t.Context(), amazonPath, object.Body{Reader: bytes.NewReader([]byte(text)), Size: int64(len(text))}, object.PutOptions{})
		if actual := <-received; err != nil || actual != expected {
			t.Errorf("PUT of %q returned %v with Content-MD5 %q, expected %q", text, err, actual, expected)
		}
	}
}

// Without s3:ListBucket, S3 answers 403 for an absent key. That must not be cached as an absence.
func TestDeniedReadIsNotAnAbsence(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, _ *http.Request) {
		sendError(response, http.StatusForbidden, "AccessDenied")
	})
	_, headErr := client.Head(t.Context(), amazonPath)
	_, getErr := client.Get(t.Context(), amazonPath, object.GetOptions{})
	if !errors.Is(headErr, object.ErrAccessDenied) || !errors.Is(getErr, object.ErrAccessDenied) {
		t.Errorf("HEAD returned %v and GET %v, expected AccessDenied", headErr, getErr)
	}
}

func TestFailedHeadNamesItsCause(t *testing.T) {
	isolateConfiguration(t)
	for _, names := range [][2]string{{"X-Amz-Error-Code", "X-Amz-Error-Message"}, {"X-Minio-Error-Code", "X-Minio-Error-Desc"}} {
		for status, expected := range map[int]string{400: "BadRequest", 403: "AccessDenied", 500: "ServiceUnavailable", 503: "SlowDown"} {
			client := connectToMock(t, Config{IsSingleAttempt: true}, func(response http.ResponseWriter, _ *http.Request) {
				response.Header().Set(names[0], "Code")
				response.Header().Set(names[1], "the cause")
				response.WriteHeader(status)
			})
			_, err := client.Head(t.Context(), amazonPath)
			expected += fmt.Sprintf(": store answered %d Code: the cause", status)
			if fmt.Sprint(err) != expected {
				t.Errorf("HEAD with %s returned %v, expected %s", names, err, expected)
			}
		}
	}
}

func TestReadIsRetriedWhileConnectionsAreRefused(t *testing.T) {
	isolateConfiguration(t)
	for _, test := range []struct {
		operation string
		period    time.Duration
		expected  error
	}{{"dial", time.Hour, nil}, {"proxyconnect", time.Hour, nil}, {"dial", time.Nanosecond, object.ErrUnavailable}} {
		operation, period, expected := test.operation, test.period, test.expected
		client := connectToMock(t, Config{ReconnectPeriod: period}, func(response http.ResponseWriter, _ *http.Request) { sendObjectHeaders(response) })
		var dialCount atomic.Int32
		dial := client.transport.DialContext
		client.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if dialCount.Add(1) <= maxFailedAttempts {
				return nil, &net.OpError{Op: operation, Net: network, Err: syscall.ECONNREFUSED}
			}
			return dial(ctx, network, address)
		}
		if _, err := client.Get(t.Context(), amazonPath, object.GetOptions{}); !errors.Is(err, expected) {
			t.Errorf("GET with a ReconnectPeriod of %v returned %v, expected %v", period, err, expected)
		}
	}
}

// S3 answers 501 to a chunked transfer encoding, and takes a path as it is.
func TestUploadsHaveALengthAndTheirExactPath(t *testing.T) {
	isolateConfiguration(t)
	t.Setenv("AWS_SESSION_TOKEN", "token")
	received := make(chan string, 1)
	client := connectToMock(t, Config{Region: "eu-west-1"}, func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		received <- fmt.Sprint(request.Host, request.URL.EscapedPath(), " ", request.Header["Content-Length"], request.TransferEncoding,
			request.Header["Content-Encoding"], request.Header["X-Amz-Security-Token"], " ", string(body))
		sendObjectHeaders(response)
	})
	for _, test := range []struct{ path, body, expected string }{
		{"bucket/a//../b c+", "", "bucket.s3.eu-west-1.amazonaws.com/a//../b%20c%2B [0] [] [] [token] "},
		{"bucket//a", "text", "bucket.s3.eu-west-1.amazonaws.com//a [4] [] [] [token] text"},
		{"with.dot/./a", "text", "s3.eu-west-1.amazonaws.com/with.dot/./a [4] [] [] [token] text"},
	} {
		if err := putText(t.Context(), client, object.Path(test.path), test.body); err != nil {
			t.Fatal(err)
		}
		if request := <-received; request != test.expected {
			t.Errorf("PUT of %q arrived as %q, expected %q", test.path, request, test.expected)
		}
	}
}

func TestTemporaryCredentialsAreRenewedBeforeTheyExpire(t *testing.T) {
	isolateConfiguration(t)
	directory := t.TempDir()
	configFile, credentialsFile := filepath.Join(directory, "config"), filepath.Join(directory, "credentials.json")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_CONFIG_FILE", configFile)
	if err := os.WriteFile(configFile, fmt.Appendf(nil, "[default]\ncredential_process = cat %q\n", credentialsFile), 0o600); err != nil {
		t.Fatal(err)
	}
	tokens := make(chan string, 1)
	client := connectToMock(t, Config{ReadTimeout: time.Minute}, func(response http.ResponseWriter, request *http.Request) {
		tokens <- request.Header.Get("X-Amz-Security-Token")
		sendObjectHeaders(response)
	})
	expiration := time.Now().Add(credentialsExpiryWindow / 2).Format(time.RFC3339)
	for _, expected := range []string{"first", "second"} {
		document := fmt.Appendf(nil, `{"Version":1,"AccessKeyId":"test","SecretAccessKey":"test","SessionToken":%q,"Expiration":%q}`, expected, expiration)
		writeErr := os.WriteFile(credentialsFile, document, 0o600)
		if _, err := client.Head(t.Context(), amazonPath); cmp.Or(writeErr, err) != nil {
			t.Fatal(writeErr, err)
		}
		if token := <-tokens; token != expected {
			t.Errorf("session token is %q, expected %q", token, expected)
		}
	}
}

// A local clock that is behind takes expired credentials for valid.
func TestCredentialsThatTheStoreFindsExpiredAreRenewed(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") == "1" {
			sendError(response, http.StatusBadRequest, "ExpiredToken")
		} else {
			sendObjectHeaders(response)
		}
	})
	var retrievalCount atomic.Int32
	client.credentials.source = aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		token := fmt.Sprint(retrievalCount.Add(1))
		return aws.Credentials{AccessKeyID: "test", SecretAccessKey: "test", SessionToken: token, CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
	}))
	result, err := client.Get(t.Context(), amazonPath, object.GetOptions{})
	if err != nil || retrievalCount.Load() != 2 {
		t.Fatalf("the read returned %v after %d retrievals of credentials, expected nil after 2", err, retrievalCount.Load())
	}
	_ = result.Body.Close()
}

func TestIncompleteSuccessBodyHasUnknownOutcome(t *testing.T) {
	isolateConfiguration(t)
	for _, body := range []string{"<Err", strings.Repeat(" ", maxErrorBodySize) + "<Error><Code>InternalError</Code></Error>"} {
		client := connectToMock(t, Config{}, func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, body) })
		if err := client.Delete(t.Context(), amazonPath, object.MutationOptions{}); !errors.Is(err, object.ErrInternal) {
			t.Errorf("status 200 with %d bytes of an error document returned %v, expected %v", len(body), err, object.ErrInternal)
		}
	}
}

// Without the header a store may compress, and then describes other bytes to a HEAD than it sends to a GET.
func TestHeadAcceptsOnlyIdentityEncoding(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
		if encoding := request.Header.Get("Accept-Encoding"); encoding != "identity" {
			t.Errorf("%s has Accept-Encoding %q, expected identity", request.Method, encoding)
		}
		sendObjectHeaders(response)
	})
	if _, err := client.Head(t.Context(), amazonPath); err != nil {
		t.Fatal(err)
	}
}

// MinIO closes the connection after such a response without a Connection header.
func TestConnectionOfARejectedUploadIsNotReused(t *testing.T) {
	isolateConfiguration(t)
	for _, isChunked := range []bool{false, true} {
		addresses := make(chan string, 3)
		client := connectToMock(t, Config{}, func(response http.ResponseWriter, request *http.Request) {
			addresses <- request.RemoteAddr
			if request.URL.Path == "/accepted" {
				sendObjectHeaders(response)
			} else if sendError(response, http.StatusNotFound, "NoSuchBucket"); isChunked {
				response.(http.Flusher).Flush()
			}
		})
		if err := putText(t.Context(), client, "bucket/rejected", "text"); !errors.Is(err, object.ErrNoSuchBucket) {
			t.Fatalf("the first PUT returned %v, expected NoSuchBucket", err)
		}
		if err := putText(t.Context(), client, "bucket/accepted", "text"); err != nil {
			t.Fatal(err)
		}
		if rejected, accepted := <-addresses, <-addresses; rejected == accepted {
			t.Errorf("isChunked=%t: both PUTs came from %s, expected a new connection", isChunked, rejected)
		}
	}
}
