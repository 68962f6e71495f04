package main

import (
	"bytes"
	"context"
	"crypto/md5"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/loxbridge/ringcache/client"
)

var pythonCommand = flag.String("python", "python3", "interpreter, 3.11 or later with fsspec, that runs the Python package")

const (
	pythonEndpointName = "python"
	// maxBufferedPythonRead is the size above which a batch can open a file and stream it.
	maxBufferedPythonRead = 8 << 20
)

//go:embed python_driver.py
var pythonDriver string

// pythonEndpoint makes calls in a Python process. Each recorded interval contains that of the call itself.
type pythonEndpoint struct {
	process    *exec.Cmd
	httpClient *http.Client
}

type pythonRequest struct {
	Paths          []client.Path
	Offset, Length int64
	Delimiter      string
	EntryID        string
	Data           []byte
	Attributes     map[string]string
}

type pythonResult struct {
	Path  client.Path
	ETag  string
	Size  int64
	Data  []byte
	Error pythonException
}

type pythonException struct{ Type, Message string }

func (e pythonException) toError() error {
	switch e.Type {
	case "":
		return nil
	case "FileNotFoundError":
		return client.ErrNotFound
	case "UnavailableError":
		return fmt.Errorf("%s: %w", e.Message, client.ErrUnavailable)
	}
	return fmt.Errorf("%s: %s", e.Type, e.Message)
}

// installPythonPackage copies the package's source into directory, and adds binary to it.
func installPythonPackage(ctx context.Context, directory, binary string) error {
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return fmt.Errorf("go list: %w", err)
	}
	binaryDirectory := filepath.Join(directory, "ringcache", "bin")
	return errors.Join(
		os.CopyFS(directory, os.DirFS(filepath.Join(strings.TrimSpace(string(root)), "python", "src"))),
		os.RemoveAll(binaryDirectory), os.Mkdir(binaryDirectory, 0o755),
		os.Link(binary, filepath.Join(binaryDirectory, "ringcache")),
	)
}

func startPython(ctx context.Context, c *cluster, endpointName string) (*pythonEndpoint, error) {
	directory := filepath.Join(c.directory, strings.ReplaceAll(endpointName, " ", "-"))
	if err := installPythonPackage(ctx, directory, c.binary); err != nil {
		return nil, err
	}
	address := &net.UnixAddr{Name: filepath.Join(directory, "socket")}
	listener, err := net.ListenUnix("unix", address)
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	defer listener.Close()
	listenerFile, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer listenerFile.Close()
	process := exec.Command(*pythonCommand, "-c", pythonDriver)
	process.Dir, process.Env, process.Stderr, process.ExtraFiles = directory, c.getClientEnvironment(endpointName), os.Stderr, []*os.File{listenerFile}
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", address.Name) }
	transport := &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 128}
	return &pythonEndpoint{process, &http.Client{Transport: transport}}, process.Start()
}

// stopProcess returns an error if the process had exited by itself.
func (e *pythonEndpoint) stopProcess() error {
	err := errors.Join(e.process.Process.Kill(), e.process.Wait())
	if e.process.ProcessState.Exited() {
		return fmt.Errorf("%s exited during the run: %w", *pythonCommand, err)
	}
	return nil
}

func (e *pythonEndpoint) call(ctx context.Context, operation string, request pythonRequest, names ...string) ([]pythonResult, error) {
	for _, name := range names {
		request.Paths = append(request.Paths, client.NewPath(bucket, name))
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://python/"+operation, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpResponse, err := e.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	var response struct {
		Results []pythonResult
		Error   pythonException
	}
	if err := json.NewDecoder(httpResponse.Body).Decode(&response); err != nil {
		return nil, err
	}
	return response.Results, response.Error.toError()
}

func (e *pythonEndpoint) readKey(ctx context.Context, name string, offset, length int64) (string, answer, error) {
	operation := "open"
	switch rand.N(3) {
	case 0:
		operation, offset, length = "stat", 0, 0
	case 1:
		offset, length = 0, wholeObject
	}
	results, err := e.call(ctx, operation, pythonRequest{Offset: offset, Length: length}, name)
	if err == nil && results[0].ETag == "" {
		err = results[0].Error.toError()
	}
	if errors.Is(err, client.ErrNotFound) {
		return operation, answer{}, nil
	} else if err != nil {
		return operation, answer{}, err
	}
	r := results[0]
	return operation, answer{
		etag: r.ETag, size: r.Size, data: r.Data, offset: offset, requestedLength: length, readError: r.Error.toError(),
	}, nil
}

// listPages reports the listing as one page, because the iterator hides its requests.
func (e *pythonEndpoint) listPages(ctx context.Context, prefix, delimiter string, _ int, visit func(*page)) error {
	p := &page{previousStart: getTime(), delimiter: delimiter, isLast: true}
	results, err := e.call(ctx, "list", pythonRequest{Delimiter: delimiter}, prefix)
	if err != nil {
		return err
	}
	for _, result := range results {
		p.names, p.answers = append(p.names, result.Path.Key()), append(p.answers, answer{etag: result.ETag, size: result.Size})
	}
	p.interval = interval{p.previousStart, getTime()}
	visit(p)
	return nil
}

func (e *pythonEndpoint) putObject(ctx context.Context, name string, data []byte, seed uint64) error {
	_, err := e.call(ctx, "put", pythonRequest{Data: data, Attributes: getPutOptions(seed).UserMetadata}, name)
	return err
}

func (e *pythonEndpoint) copyObject(ctx context.Context, name, sourceName string) error {
	_, err := e.call(ctx, "copy", pythonRequest{}, sourceName, name)
	return err
}

func (e *pythonEndpoint) deleteObject(ctx context.Context, name string) error {
	_, err := e.call(ctx, "delete", pythonRequest{}, name)
	if hasMessage(err, "VersionChangedError: ") {
		return fmt.Errorf("%w: %w", errPythonDeleteRefused, err)
	}
	return err
}

// readPythonBatch reads whole files as a dataset does.
func (w *workload) readPythonBatch(ctx context.Context, g *group) {
	batchSize := min(max((2<<20)/g.maxSize, 2), 32)
	source, keys, names := "python read batch", make([]*key, batchSize), make([]string, batchSize)
	for index := range keys {
		keys[index] = g.chooseReadKey()
		names[index] = keys[index].name
	}
	start := getTime()
	results, err := w.python.call(ctx, "read", pythonRequest{}, names...)
	o := observation{interval: interval{start, getTime()}, isPythonRead: true, source: &source}
	if mayHideVersion(err) {
		recordLostPythonRead(start, keys...)
	}
	for index, result := range results {
		k, fileError := keys[index], result.Error.toError()
		switch {
		case fileError == nil:
			a := newContentAnswer(result.Data)
			w.recordAnswer(k, o, &a)
		case errors.Is(fileError, client.ErrNotFound):
			w.recordAnswer(k, o, &answer{})
		default:
			if err = fileError; g.maxSize > maxBufferedPythonRead { // The open can have succeeded.
				recordLostPythonRead(start, k)
			}
		}
	}
	w.countRequest(source, err)
	w.recordLatency(g, "python read", start, err)
}

// computeETag returns the ETag of data as a multipart upload if k has such a write, and otherwise that of a PUT.
func (k *key) computeETag(data []byte) string {
	for _, computeCandidate := range []func([]byte) string{computeStreamedETag, computeMultipartETag} {
		etag := computeCandidate(data)
		k.mutex.Lock()
		_, isKnown := k.indexByETag[etag]
		k.mutex.Unlock()
		if isKnown {
			return etag
		}
	}
	return fmt.Sprintf("%x", md5.Sum(data))
}
