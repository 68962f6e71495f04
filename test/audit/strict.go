package main

import (
	"flag"
	"net/http"
	"strings"
)

var hasStrictClients = flag.Bool("strict", false, "also use a strict native and a strict S3 client, whose reads shorten the staleness that others can see")

const (
	strictNativeName = "native strict"
	strictS3Name     = "s3 worker 0 strict"
)

func isStrictSource(source string) bool { return strings.Contains(source, " strict") }

// strictTransport makes every S3 read strict.
type strictTransport struct{ http.RoundTripper }

func (t strictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		request = request.Clone(request.Context())
		request.Header.Set("Cache-Control", "no-cache")
	}
	return t.RoundTripper.RoundTrip(request)
}

func (w *workload) addStrictEndpoints(c *cluster) (err error) {
	w.endpoints[strictNativeName] = nativeEndpoint{w.native.Strict()}
	w.endpoints[strictS3Name], err = newS3Endpoint(c.getList("RINGCACHE_S3_ENDPOINTS")[0],
		c.getVariable("AWS_ACCESS_KEY_ID"), c.getVariable("AWS_SECRET_ACCESS_KEY"), strictTransport{newTransport()})
	return err
}
