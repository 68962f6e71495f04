package main

import (
	"context"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
)

var hasStrictClients = flag.Bool("strict", false, "also use a strict native and a strict S3 client, and with -all-interfaces one of each program, whose reads shorten the staleness that others can see")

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

// addStrictReaders adds a strict client of each program. They do not write, so they share no record of reads with a writer.
func (w *workload) addStrictReaders(ctx context.Context, c *cluster) error {
	root := filepath.Join(c.directory, "strict-mount")
	gateway, err := newS3Endpoint(w.endpoints["gateway"].(s3Endpoint).EndpointURL().Host,
		c.getVariable("AWS_ACCESS_KEY_ID"), c.getVariable("AWS_SECRET_ACCESS_KEY"), strictTransport{newTransport()})
	if err = errors.Join(err, c.startMount(ctx, root, "mount strict")); err != nil {
		return err
	}
	w.strictPython, err = startPython(ctx, c, "python strict")
	w.strictReaders = map[string]endpoint{
		"gateway strict": gateway, "python strict": w.strictPython, "mount strict": &mountEndpoint{readRoot: root, writeRoot: root},
		"cli strict": &cliEndpoint{c.binary, c.getClientEnvironment("cli strict")},
	}
	return err
}

// getReaders returns the endpoints and the strict readers, by name.
func (w *workload) getReaders() map[string]endpoint {
	readers := maps.Clone(w.endpoints)
	maps.Copy(readers, w.strictReaders)
	return readers
}

func (w *workload) chooseReader() (string, endpoint) {
	readers := w.getReaders()
	name := slices.Collect(maps.Keys(readers))[rand.N(len(readers))]
	return name, readers[name]
}

func (w *workload) addStrictEndpoints(c *cluster) (err error) {
	w.endpoints[strictNativeName] = nativeEndpoint{w.native.Strict()}
	w.endpoints[strictS3Name], err = newS3Endpoint(c.getList("RINGCACHE_S3_ENDPOINTS")[0],
		c.getVariable("AWS_ACCESS_KEY_ID"), c.getVariable("AWS_SECRET_ACCESS_KEY"), strictTransport{newTransport()})
	return err
}
