package emulator

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"math"
	"net"
	"net/http"

	"github.com/fxamacker/cbor/v2"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

// shardServer serves the calls of frontends, and the control endpoints, in place of S3.
type shardServer struct{ *http.Server }

func (e *Emulator) newShardServer() shardServer {
	mux := e.newControlHandler()
	mux.Handle("POST "+callPath, e.requireUnrestrictedKey(http.HandlerFunc(e.serveCall)))
	server := &http.Server{
		Handler: mux, MaxHeaderBytes: maxCallSize, Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: math.MaxInt32},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return shardServer{server}
}

func (s shardServer) Serve(listener net.Listener) error {
	if err := s.Server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// forwardedOperationKey is the context key of a shardCall's Operation.
type forwardedOperationKey struct{}

func (e *Emulator) serveCall(response http.ResponseWriter, request *http.Request) {
	var reply shardReply
	var download io.ReadCloser
	call, err := e.admitCall(request)
	if err == nil {
		ctx := context.WithValue(request.Context(), forwardedOperationKey{}, call.Operation)
		download, err = backend{e}.applyCall(ctx, &call, object.Body{Reader: request.Body, Size: call.BodySize}, &reply)
	}
	reply.setError(err)
	// Each of these fails only if the frontend has disconnected, or after a body fault, which it sees as a short body.
	_, _ = io.Copy(io.Discard, request.Body) // An unread upload would reset the connection before the reply arrives.
	response.Header()["Date"], response.Header()["Content-Type"] = nil, nil
	_ = cbor.NewEncoder(response).Encode(&reply)
	if download != nil {
		defer download.Close()
		_, _ = io.Copy(response, download)
	}
}

func (e *Emulator) admitCall(request *http.Request) (call shardCall, err error) {
	encoded, err := base64.StdEncoding.DecodeString(request.Header.Get(callHeader))
	if err == nil {
		err = callDecoder.Unmarshal(encoded, &call)
	}
	switch shard := e.config.Storage.Shard; {
	case err != nil:
		return call, object.ErrInvalidArgument.Withf("header %s is malformed: %v", callHeader, err)
	case call.Shard != shard:
		return call, object.ErrInvalidArgument.Withf("%s is shard %s, but its position in --shards is %s",
			request.Host, shard, call.Shard)
	case call.isCounted():
		return call, e.admitRequest(request.Context(), call.Operation, call.Path)
	}
	for operation, count := range call.RefusedCounts {
		e.requestCounts[operation].Add(count)
		e.throttledCount.Add(count)
	}
	return call, nil
}

func (b backend) applyCall(
	ctx context.Context, call *shardCall, body object.Body, reply *shardReply,
) (download io.ReadCloser, err error) {
	if call.SourceInfo.Exists() {
		ctx = storage.WithCopySource(ctx, object.GetResult{Info: call.SourceInfo, Length: body.Size, Body: io.NopCloser(body)})
	}
	switch path, upload := call.Path, (object.Upload{Path: call.Path, ID: call.UploadID}); call.Method {
	case methodNone:
	case methodHead:
		reply.Info, err = b.Head(ctx, path)
	case methodGet:
		return b.applyGet(ctx, call, reply)
	case methodList:
		reply.Page, err = b.listCompact(ctx, call.List)
	case methodPut:
		reply.Info.ETag, err = b.Put(ctx, path, body, call.Write.PutOptions)
	case methodCopy:
		reply.Info.Fingerprint, err = b.Copy(ctx, path, call.Source, call.Write)
	case methodDelete:
		err = b.Delete(ctx, path, object.MutationOptions{Conditions: call.Write.Conditions})
	case methodCreateUpload:
		reply.UploadID, err = b.CreateUpload(ctx, path, call.Write.PutOptions)
	case methodUploadPart:
		reply.Info.ETag, err = b.UploadPart(ctx, upload, call.PartNumber, body)
	case methodUploadPartCopy:
		reply.Info.Fingerprint, err = b.UploadPartCopy(ctx, upload, call.PartNumber, call.Source)
	case methodCompleteUpload:
		reply.Info.ETag, err = b.CompleteUpload(ctx, upload, call.Parts, object.MutationOptions{Conditions: call.Write.Conditions})
	case methodAbortUpload:
		err = b.AbortUpload(ctx, upload)
	case methodListBuckets:
		reply.Buckets, err = b.ListBuckets(ctx)
	case methodHeadBucket:
		err = b.HeadBucket(ctx, path.Bucket())
	case methodCreateBucket:
		err = b.CreateBucket(ctx, path.Bucket())
	case methodDeleteBucket:
		err = b.DeleteBucket(ctx, path.Bucket())
	case methodListUploads:
		reply.Uploads, err = b.ListUploads(ctx, path)
	case methodListParts:
		reply.Parts, err = b.ListParts(ctx, upload)
	case methodGetVersioning:
		reply.Versioning, err = b.GetVersioning(ctx, path.Bucket())
	case methodListTags:
		reply.Tags, err = b.ListTags(ctx, path)
	default:
		err = object.ErrNotImplemented.Withf("method %d is unknown", call.Method)
	}
	return nil, err
}

// applyGet leaves the bytes of a procedural object to the frontend, unless a fault applies to the request.
func (b backend) applyGet(ctx context.Context, call *shardCall, reply *shardReply) (io.ReadCloser, error) {
	result, err := b.Get(ctx, call.Path, call.Get)
	reply.Info, reply.Offset, reply.Length = result.Info, result.Offset, result.Length
	if err != nil {
		return nil, err
	}
	body := result.Body.(*responseBody)
	if _, proceduralSize := dataset.SeedFromETag(result.ETag); proceduralSize != result.Size || len(body.request.faults) > 0 {
		return body, nil
	}
	reply.IsProcedural, reply.Bandwidth = true, b.limits.Load().Bandwidth
	body.request.countServedBytes(result.Length)
	return nil, body.Close()
}
