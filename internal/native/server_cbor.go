package native

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	maxPartNumber = 10000
	// maxBodySize is S3's limit on one PUT or part.
	maxBodySize = 5 << 30
	// maxAttributesSize leaves room for S3's 2 KiB of user metadata and for the standard headers.
	maxAttributesSize = 16 << 10
)

func (h *handler) serveCBOR(ctx context.Context, request *rpc.Request, reply *rpc.Reply) error {
	var in arguments
	if err := decodeCBORRequest(request.Payload, &in); err != nil {
		return err
	}
	request.SetForwardedKeyID(in.KeyID)
	request.Path, request.BodySize = in.Path, in.Size
	if err := cmp.Or(authorizeCall(request, &in), validateArguments(request.Method, &in)); err != nil {
		return err
	}
	serve := h.serveQuery
	if request.Body != nil {
		if err := (*Server)(h).admitMutation(request); err != nil {
			return err
		}
		serve = h.serveMutation
	}
	out, err := serve(ctx, request, &in)
	if err == nil {
		reply.Data, err = cborEncoder.Marshal(&out)
	}
	return err
}

func authorizeCall(request *rpc.Request, in *arguments) error {
	caller := request.Caller
	if inheritance := in.Options.Inheritance; inheritance != (object.Inheritance{}) {
		if err := AuthorizeObject(caller, auth.Read, inheritance.Path); err != nil {
			return err
		}
	}
	switch request.Method {
	case methodGetRing, methodListBuckets:
		return nil
	case methodPeek:
		return cmp.Or(in.Path.Validate(), checkAccess(request.IsFromPeer(), caller, in.Path))
	case methodHeadBucket, methodGetVersioning:
		return cmp.Or(in.Path.ValidatePrefix(), checkAccess(caller.AllowsBucket(in.Path.Bucket()), caller, in.Path))
	case methodCreateBucket, methodDeleteBucket:
		return AuthorizePrefix(caller, auth.Write, object.NewPath(in.Path.Bucket(), ""))
	case methodSync, methodListParts, methodListTags, methodReadChecksum, methodCheckChangeInPlace:
		return AuthorizeObject(caller, auth.Read, in.Path)
	case methodSyncPrefix, methodListUploads:
		return AuthorizePrefix(caller, auth.Read, in.Path)
	case methodCopy, methodUploadPartCopy:
		return cmp.Or(AuthorizeObject(caller, auth.Write, in.Path), AuthorizeObject(caller, auth.Read, in.Source.Path))
	}
	return AuthorizeObject(caller, auth.Write, in.Path)
}

func validateArguments(method uint8, in *arguments) error {
	attributes := in.Options.Attributes
	switch {
	case !in.Options.Retention.IsValid():
		return object.ErrInvalidArgument.Withf("retention %d is unknown", in.Options.Retention)
	case in.Options.KeepsMetadata && in.Options.Conditions.IfMatch == "":
		return object.ErrInvalidArgument.Withf("KeepsMetadata needs IfMatch")
	case len(attributes) > maxAttributesSize:
		return object.ErrInvalidArgument.Withf("attributes have %d bytes, the limit is %d", len(attributes), maxAttributesSize)
	case in.Size < 0 || in.Size > maxBodySize:
		return object.ErrInvalidArgument.Withf("body has %d bytes, expected 0 to %d", in.Size, int64(maxBodySize))
	case len(in.Parts) > maxPartNumber:
		return object.ErrInvalidArgument.Withf("upload has %d parts, the limit is %d", len(in.Parts), maxPartNumber)
	case (method == methodUploadPart || method == methodUploadPartCopy) && (in.PartNumber < 1 || in.PartNumber > maxPartNumber):
		return object.ErrInvalidArgument.Withf("part number is %d, expected 1 to %d", in.PartNumber, maxPartNumber)
	}
	if err := object.ValidateETagLists(in.Options.Conditions.IfMatch, in.Options.Conditions.IfNoneMatch,
		in.Source.Conditions.IfMatch, in.Source.Conditions.IfNoneMatch); err != nil {
		return err
	}
	// Attributes are copied into HTTP messages as they are, so only the canonical encoding may pass.
	canonical, err := object.NewAttributes(maps.Collect(attributes.All()))
	if err == nil && canonical != attributes {
		return object.ErrInvalidArgument.Withf("attributes %q are not in canonical form", attributes)
	}
	return err
}

func (h *handler) serveQuery(ctx context.Context, request *rpc.Request, in *arguments) (out results, err error) {
	service := h.getService(ctx, request.Caller.GetCaller())
	switch request.Method {
	case methodGetRing:
		out.Ring, err = h.getRing(ctx, request, in)
		out.IsStrictKey = request.Caller.GetCurrent().IsStrict
		if err == nil {
			out.Ring.Members, out.RingDelta = h.rings.encodeMembers(&out.Ring, ringVersion{in.ClusterID, in.Epoch, in.MemberDigest})
		}
		out.Cluster = h.config.Cluster
	case methodSync:
		err = service.Sync(ctx, in.Path, in.IsRemoval || !request.IsFromPeer())
	case methodSyncPrefix:
		err = service.SyncPrefix(ctx, in.Path)
	case methodPeek:
		out.Version, out.IsKnown, err = service.Peek(ctx, in.Path)
	case methodListBuckets:
		out.Buckets, err = service.ListBuckets(ctx)
		out.Buckets = slices.DeleteFunc(out.Buckets, func(bucket object.Bucket) bool {
			return !request.Caller.AllowsBucket(bucket.Name)
		})
	case methodHeadBucket:
		err = service.HeadBucket(ctx, in.Path.Bucket())
	case methodGetVersioning:
		out.Versioning, err = service.GetVersioning(ctx, in.Path.Bucket())
	case methodListUploads:
		out.Uploads, err = service.ListUploads(ctx, in.Path)
	case methodListParts:
		out.Parts, err = service.ListParts(ctx, in.getUpload())
	case methodListTags:
		out.Tags, err = service.ListTags(ctx, in.Path)
	case methodCheckChangeInPlace:
		err = service.CheckChangeInPlace(ctx, in.Path)
	case methodReadChecksum:
		var stored object.VersionChecksum
		stored, err = service.ReadChecksum(ctx, in.Path)
		out.Version, out.Checksum = stored.Version, stored.Checksum
	}
	return out, err
}

func (h *handler) serveMutation(ctx context.Context, request *rpc.Request, in *arguments) (out results, err error) {
	service := BindService(h.config.Service, request.Caller.GetCaller())
	body := object.Body{Reader: &sizedReader{source: request.Body, size: in.Size}, Size: in.Size, ChecksumAlgorithm: in.Checksum.Algorithm}
	if request.Method != methodPut && request.Method != methodUploadPart {
		// The end of the empty body is the client's confirmation: until it is sent, the client may go to another worker.
		if _, err := io.Copy(io.Discard, body.Reader); err != nil {
			return out, err
		}
	}
	in.Options.Confirmer = request.Body
	ctx, report := object.WithWriteReport(ctx)
	switch request.Method {
	case methodPut:
		out.Version.ETag, err = service.Put(ctx, in.Path, body, in.Options.PutOptions)
	case methodCopy:
		out.Version, err = service.Copy(ctx, in.Path, in.Source, in.Options)
	case methodDelete:
		options := in.Options.GetMutationOptions()
		options.WriteHash = in.WriteHash
		err = service.Delete(ctx, in.Path, options)
	case methodCreateUpload:
		out.UploadID, err = service.CreateUpload(ctx, in.Path, in.Options.PutOptions)
	case methodUploadPart:
		out.Version.ETag, err = service.UploadPart(ctx, in.getUpload(), in.PartNumber, body)
	case methodUploadPartCopy:
		out.Version, err = service.UploadPartCopy(ctx, in.getUpload(), in.PartNumber, in.Source)
	case methodCompleteUpload:
		options := in.Options.GetMutationOptions()
		options.Checksum = in.Checksum
		out.Version.ETag, err = service.CompleteUpload(ctx, in.getUpload(), in.Parts, options)
	case methodAbortUpload:
		err = service.AbortUpload(ctx, in.getUpload())
	case methodCreateBucket:
		err = service.CreateBucket(ctx, in.Path.Bucket())
	case methodDeleteBucket:
		err = service.DeleteBucket(ctx, in.Path.Bucket())
	}
	out.VersionID = report.GetVersionID(in.Path)
	out.Encryption, out.Checksum = report.GetEncryption(), report.GetChecksum(out.Version.ETag)
	return out, err
}

// sizedReader fails if source does not have exactly size bytes.
type sizedReader struct {
	source          io.Reader
	size, readCount int64
}

func (r *sizedReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	r.readCount += int64(count)
	if r.readCount > r.size || (err == io.EOF && r.readCount < r.size) {
		return 0, object.ErrInvalidArgument.Withf("read %d bytes of a body whose declared size is %d", r.readCount, r.size)
	}
	return count, err
}
