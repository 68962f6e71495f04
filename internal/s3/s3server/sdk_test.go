package s3server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// argumentBackend records the arguments of each call that a field of a request can change.
type argumentBackend struct{ *recordingBackend }

func (b argumentBackend) Put(_ context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	content, err := io.ReadAll(body)
	options.Confirmer = nil
	return testInfo.ETag, cmp.Or(err, b.recordCall("Put", path, content, body.ChecksumAlgorithm, options))
}

func (b argumentBackend) Copy(_ context.Context, path object.Path, source object.CopySource, options object.CopyOptions) (object.Fingerprint, error) {
	options.Confirmer = nil
	return testInfo.Fingerprint, b.recordCall("Copy", path, source, options)
}

func (b argumentBackend) CreateUpload(_ context.Context, path object.Path, options object.PutOptions) (string, error) {
	options.Confirmer = nil
	return "id", b.recordCall("CreateUpload", path, options)
}

func (b argumentBackend) UploadPart(ctx context.Context, upload object.Upload, _ int, body object.Body) (object.ETag, error) {
	return b.Put(ctx, upload.Path, body, object.PutOptions{})
}

func (b argumentBackend) UploadPartCopy(ctx context.Context, upload object.Upload, _ int, source object.CopySource) (object.Fingerprint, error) {
	return b.Copy(ctx, upload.Path, source, object.CopyOptions{})
}

func (b argumentBackend) CompleteUpload(_ context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions) (object.ETag, error) {
	return testInfo.ETag, b.recordCall("CompleteUpload", upload, parts, options.Conditions, options.Checksum)
}

func (b argumentBackend) AbortUpload(_ context.Context, upload object.Upload) error {
	return b.recordCall("AbortUpload", upload)
}

func (argumentBackend) ListParts(context.Context, object.Upload) ([]object.Part, error) {
	return []object.Part{{Number: 1}}, nil
}

func (b argumentBackend) CreateBucket(_ context.Context, bucket string) error {
	return b.recordCall("CreateBucket", bucket)
}

func (b argumentBackend) DeleteBucket(_ context.Context, bucket string) error {
	return b.recordCall("DeleteBucket", bucket)
}

// sdkCaller sends operations of the AWS SDK, which it finds by reflection, to a test server.
type sdkCaller struct {
	backend   *recordingBackend
	client    reflect.Value
	transport http.Transport
	response  string
}

func newSDKCaller(t *testing.T) *sdkCaller {
	archived := object.Entries(nil).AppendWithClass("key", testInfo.Fingerprint, object.StorageClassGlacier)
	c := &sdkCaller{backend: &recordingBackend{pages: map[string]object.ListPage{"": {Entries: archived, Count: 1}}}}
	address := startServer(t, Config{Backend: argumentBackend{c.backend}}).address
	c.transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) { // Some operations add to the host.
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	t.Cleanup(c.transport.CloseIdleConnections)
	c.client = reflect.ValueOf(s3.New(s3.Options{
		BaseEndpoint: new("http://" + address), Region: "us-east-1", UsePathStyle: true, HTTPClient: c, Retryer: aws.NopRetryer{},
		Credentials:                credentials.NewStaticCredentialsProvider(adminKey.ID, adminKey.Secret, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
	}))
	return c
}

var varyingText = regexp.MustCompile(`(?i)(date: |request-id: |<RequestId>)[^\n<]*`)

// Do implements s3.HTTPClient.
func (c *sdkCaller) Do(request *http.Request) (*http.Response, error) {
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, text := must.Get(io.ReadAll(response.Body)), bytes.NewBufferString(response.Status+"\n")
	must.Get(0, response.Header.Write(text))
	c.response, response.Body = varyingText.ReplaceAllString(text.String()+string(body), ""), io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// send sets the fields at paths, and those that the SDK then finds missing. It returns the response and the backend's calls.
func (c *sdkCaller) send(t *testing.T, operation string, paths ...string) (response, calls string) {
	method := c.client.MethodByName(operation)
	for range 10 {
		input := reflect.New(method.Type().In(1).Elem())
		for _, path := range paths {
			setField(input.Elem(), strings.Split(path, "."))
		}
		c.response = ""
		err, _ := method.Call([]reflect.Value{reflect.ValueOf(t.Context()), input})[1].Interface().(error)
		invalid, isInvalid := errors.AsType[smithy.InvalidParamsError](err)
		if !isInvalid {
			if c.response == "" {
				t.Errorf("%s with %q was not sent: %v", operation, paths, err)
			}
			break
		}
		for _, missing := range invalid.Errs() {
			parameter, _ := errors.AsType[smithy.InvalidParamError](missing)
			_, path, _ := strings.Cut(strings.ReplaceAll(parameter.Field(), "[0]", ""), ".")
			paths = append(slices.Clone(paths), path)
		}
	}
	return c.response, c.backend.takeCalls()
}

// sampleTexts are the values of the fields that would be void or malformed with an arbitrary one.
var sampleTexts = map[string]string{
	"Bucket": "bucket", "CopySource": "bucket/source", "Range": "bytes=1-2", "CopySourceRange": "bytes=1-2",
	"IfNoneMatch": "*", "ACL": object.ACLBucketOwner, "ChecksumAlgorithm": "SHA1", "ContinuationToken": "next",
	"MetadataDirective": "REPLACE", "TaggingDirective": "REPLACE", "OptionalObjectAttributes": "RestoreStatus", "EncodingType": "url",
	"ExpectedBucketOwner": "other", "ExpectedSourceBucketOwner": "other",
}

// setField gives the field at path a value other than its default. It creates the structures and lists on the way.
func setField(value reflect.Value, path []string) {
	name := path[0]
	for value = value.FieldByName(name); value.Kind() == reflect.Pointer || value.Kind() == reflect.Slice; {
		if value.Kind() == reflect.Slice {
			if value.IsNil() {
				value.Set(reflect.MakeSlice(value.Type(), 1, 1))
			}
			value = value.Index(0)
			continue
		}
		if value.IsNil() {
			value.Set(reflect.New(value.Type().Elem()))
		}
		value = value.Elem()
	}
	switch target := value.Addr().Interface().(type) {
	case *time.Time:
		*target = time.Unix(testInfo.LastModified, 0)
		if name == "IfUnmodifiedSince" {
			*target = target.Add(-time.Hour)
		}
	case *map[string]string:
		*target = map[string]string{"name": "value"}
	case *io.Reader:
		*target = strings.NewReader("b")
	case *types.ObjectEncryption:
		*target = &types.ObjectEncryptionMemberSSEKMS{Value: types.SSEKMSEncryption{KMSKeyArn: new("key")}}
	case *bool:
		*target = true
	default:
		switch {
		case len(path) > 1:
			setField(value, path[1:])
		case value.CanInt():
			value.SetInt(1)
		case value.Kind() == reflect.String:
			value.SetString(cmp.Or(sampleTexts[name], "sample"))
		}
	}
}

// listFields returns the path of every field of structure and of the structures in it.
func listFields(structure reflect.Type) (paths []string) {
	for field := range structure.Fields() {
		inner := field.Type
		for inner.Kind() == reflect.Pointer || inner.Kind() == reflect.Slice {
			inner = inner.Elem()
		}
		switch {
		case !field.IsExported():
		case inner.Kind() == reflect.Struct && inner != reflect.TypeFor[time.Time]():
			for _, path := range listFields(inner) {
				paths = append(paths, field.Name+"."+path)
			}
		default:
			paths = append(paths, field.Name)
		}
	}
	return paths
}

// baseFields are those that an operation needs beside the ones that the SDK requires.
var baseFields = map[string][]string{
	"PutObject": {"Body"}, "UploadPart": {"Body"}, "CopyObject": {"MetadataDirective"},
	"CompleteMultipartUpload": {"MultipartUpload.Parts.PartNumber", "MultipartUpload.Parts.ETag"},
}

// fieldsWithoutEffect maps a pattern of "Operation.Field" to the reason for which such a field can change no outcome here.
var fieldsWithoutEffect = map[string]string{
	`\.(Bucket|Key|CopySource|UploadId|PartNumber|Body|Parts\.ETag)$|CopyObject\.MetadataDirective|\.ObjectAttributes$`: "every request of the test has it",
	`\.ContentLength$`:                 "it is the size of the body",
	`Object\.ChecksumMode`:             "only a strict read returns a checksum",
	`\.BypassGovernanceRetention`:      "no version of a bucket with Object Lock is deleted",
	`DeleteObjects\.ChecksumAlgorithm`: "the SDK sends a correct checksum",
	`CreateBucket\.ACL`:                "S3 ignores bucket-owner-full-control for a bucket",
}

func TestNoInputOfTheSDKIsDropped(t *testing.T) {
	caller := newSDKCaller(t)
	for operation := HeadObject; operation < Sync; operation++ {
		name := operation.String()
		baseResponse, baseCalls := caller.send(t, name, baseFields[name]...)
		if !strings.HasPrefix(baseResponse, "20") {
			t.Errorf("%s got %s, expected a success", name, baseResponse)
		}
		for _, path := range listFields(caller.client.MethodByName(name).Type().In(1).Elem()) {
			response, calls := caller.send(t, name, append([]string{path}, baseFields[name]...)...)
			hasEffect, isExempt := response != baseResponse || calls != baseCalls, false
			for pattern := range fieldsWithoutEffect {
				isExempt = isExempt || regexp.MustCompile(pattern).MatchString(name+"."+path)
			}
			if !hasEffect && !isExempt {
				t.Errorf("%s.%s changes neither the response nor a call of the backend", name, path)
			}
			if strings.HasPrefix(response, "501") && calls != "" {
				t.Errorf("%s.%s is refused after the call %s", name, path, calls)
			}
		}
	}
}

func TestEveryOtherOperationOfTheSDKIsRefused(t *testing.T) {
	caller, operationCount := newSDKCaller(t), 0
	for method := range caller.client.Type().Methods() {
		isServed := slices.ContainsFunc(operations[:], func(served operationDefinition) bool { return served.name == method.Name })
		isOfOtherService := method.Name == "ListDirectoryBuckets" || method.Name == "WriteGetObjectResponse"
		if isServed || isOfOtherService || method.Name == "Options" {
			continue
		}
		operationCount++
		if response, calls := caller.send(t, method.Name); calls != "" || !regexp.MustCompile(`^(501|405)`).MatchString(response) {
			t.Errorf("%s made the calls %q and got %s, expected a refusal", method.Name, calls, response)
		}
	}
	if operationCount < 80 {
		t.Errorf("the SDK has %d other operations, expected over 80", operationCount)
	}
}

func TestMeaningThatWouldBeDroppedIsRefusedByName(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: argumentBackend{backend}})
	const nullVersion = "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key><VersionId>null</VersionId></Object></Delete>"
	for _, test := range []struct{ requestLine, header, body, name string }{
		{"PUT /bucket/key", "x-amz-request-payer: requester", "", "x-amz-request-payer"},
		{"GET /bucket/key?X-Amz-Future=a", "", "", "x-amz-future"},
		{"PUT /bucket/key", "if-unmodified-since: Tue, 01 Dec 2026 00:00:00 GMT", "", "if-unmodified-since"},
		{"PUT /bucket/key", "content-range: bytes 1-1/2", "a", "content-range"},
		{"POST /bucket/key?uploads", "if-none-match: *", "", "if-none-match"},
		{"POST /bucket?delete", "", "<Delete><Object><Key>a</Key><Future/></Object></Delete>", "Future"},
		{"POST /bucket/key?uploadId=a", "", "<C><Part><PartNumber>1</PartNumber><Future/></Part></C>", "Future"},
		{"PUT /bucket", "", "<C><LocationConstraint>eu-west-1</LocationConstraint></C>", "LocationConstraint"},
		{"DELETE /versioned/key?versionId=null", "", "", "versionId"},
		{"PUT /bucket/key", "x-amz-copy-source: versioned/key?versionId=null", "", "versionId"},
		{"PUT /bucket/key?uploadId=a&partNumber=1", "x-amz-copy-source: versioned/key?versionId=null", "", "versionId"},
		{"POST /versioned?delete", "", nullVersion, "versionId"},
		{"GET /versioned?versions", "", "", "ListObjectVersions"},
	} {
		description := fmt.Sprint(test)
		expectText(t, description, server.sendRequest(adminKey, test.requestLine, test.body, test.header), "status 501", test.name)
		if calls := backend.takeCalls(); calls != "" {
			t.Errorf("%s called %s", description, calls)
		}
	}
	expectText(t, "GetBucketVersioning", server.sendRequest(adminKey, "GET /versioned?versioning", ""), "<Status>Suspended</Status>")
	expectText(t, "an unversioned bucket", server.sendRequest(adminKey, "POST /bucket?delete", nullVersion), "status 200", "!<Error>")
	expectText(t, "the signature's region", server.sendRequest(adminKey, "PUT /bucket", "<C><LocationConstraint>us-east-1</LocationConstraint></C>"), "status 200")
	expectText(t, "a listing without archived objects",
		server.sendRequest(adminKey, "GET /bucket", "", optionalAttributesHeader+": RestoreStatus"), "status 200")
}
