package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A store that is silent about a small object is given up. With a large one, it is waited for.
func TestSilentServerSideOperationTimesOutBySize(t *testing.T) {
	isolateConfiguration(t)
	const silenceTimeout = 500 * time.Millisecond
	settings := Config{AccessKeyID: "id", SecretAccessKey: "secret", Region: "us-east-1", silenceTimeout: silenceTimeout}
	upload, source := object.Upload{Path: "bucket/destination", ID: "id"}, object.CopySource{Path: "bucket/source"}
	for result, send := range map[string]func(context.Context, *Client) error{
		"CopyObjectResult": func(ctx context.Context, c *Client) error {
			_, err := c.Copy(ctx, upload.Path, source, object.CopyOptions{})
			return err
		},
		"CopyPartResult": func(ctx context.Context, c *Client) error {
			_, err := c.UploadPartCopy(ctx, upload, 1, source)
			return err
		},
		"CompleteMultipartUploadResult": func(ctx context.Context, c *Client) error {
			_, err := c.CompleteUpload(ctx, upload, []object.Part{{Number: 1}}, object.MutationOptions{})
			return err
		},
	} {
		for _, test := range []struct {
			size     int
			expected error
		}{{4, object.ErrInternal}, {5 << 30, nil}} {
			t.Run(fmt.Sprint(result, "/", test.size), func(t *testing.T) {
				lookups := make(chan struct{}, 16)
				client := connectToMock(t, settings, func(response http.ResponseWriter, request *http.Request) {
					switch request.Method {
					case http.MethodHead:
						sendObjectHeaders(response)
						response.Header().Set("Content-Length", strconv.Itoa(test.size))
						lookups <- struct{}{}
					case http.MethodGet:
						fmt.Fprintf(response, "<ListPartsResult><Part><PartNumber>1</PartNumber><Size>%d</Size></Part></ListPartsResult>", test.size)
						lookups <- struct{}{}
					default:
						_, _ = io.Copy(io.Discard, request.Body)
						if test.expected != nil {
							<-request.Context().Done()
							return
						}
						<-lookups
						time.Sleep(silenceTimeout / 2)
						fmt.Fprintf(response, `<%s><ETag>"etag"</ETag></%[1]s>`, result)
					}
				})
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				if err := send(ctx, client); !errors.Is(err, test.expected) || ctx.Err() != nil {
					t.Errorf("the call returned %v and its context has the error %v, expected %v and none", err, ctx.Err(), test.expected)
				}
			})
		}
	}
}

func TestCopyThatStallsAfterItsHeadersTimesOut(t *testing.T) {
	isolateConfiguration(t)
	settings := Config{AccessKeyID: "id", SecretAccessKey: "secret", Region: "us-east-1", silenceTimeout: 100 * time.Millisecond}
	client := connectToMock(t, settings, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			sendObjectHeaders(response)
			response.Header().Set("Content-Length", "4")
			return
		}
		_ = http.NewResponseController(response).Flush()
		select {
		case <-request.Context().Done():
		case <-time.After(3 * time.Second):
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := client.Copy(ctx, "bucket/destination", object.CopySource{Path: "bucket/source"}, object.CopyOptions{})
	if !errors.Is(err, object.ErrInternal) || ctx.Err() != nil {
		t.Errorf("the copy returned %v and its context has the error %v, expected an unknown outcome and none", err, ctx.Err())
	}
}

func TestCopyThatSendsWhitespaceIsWaitedFor(t *testing.T) {
	isolateConfiguration(t)
	const silenceTimeout = time.Second
	client := connectToMock(t, Config{silenceTimeout: silenceTimeout}, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead {
			sendObjectHeaders(response)
			return
		}
		for range 30 {
			fmt.Fprint(response, " ")
			_ = http.NewResponseController(response).Flush()
			time.Sleep(silenceTimeout / 20)
		}
		fmt.Fprint(response, `<CopyObjectResult><ETag>"etag"</ETag></CopyObjectResult>`)
	})
	if _, err := client.Copy(t.Context(), "bucket/destination", object.CopySource{Path: "bucket/source"}, object.CopyOptions{}); err != nil {
		t.Error(err)
	}
}
