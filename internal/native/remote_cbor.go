package native

import (
	"context"
	"io"
	"strings"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// exchangeCBOR appends request to call, runs send, decodes the data into response and releases call.
func exchangeCBOR(call *rpc.Call, request, response any, send func() error) error {
	defer call.Release()
	payload, err := cborEncoder.Marshal(request)
	if err != nil {
		return err
	}
	call.Request = append(call.Request, payload...)
	if err := send(); err != nil {
		return err
	}
	return cborResponseDecoder.Unmarshal(call.Data, response)
}

func (r *Remote) sendQuery(ctx context.Context, method uint8, in arguments) (out results, err error) {
	call := rpc.NewCall(method | r.methodBits)
	call.KeyID = r.keyID
	class := selectClass(method == methodListUploads || method == methodListParts)
	send := r.client.Call
	if method == methodGetRing { // it also probes a worker, and would time out behind the calls that a fault has delayed
		send = r.client.CallAhead
	}
	err = exchangeCBOR(call, &in, &out, func() error { return send(ctx, class, call) })
	return out, err
}

func (r *Remote) sendMutation(ctx context.Context, method uint8, in arguments, body io.Reader) (out results, err error) {
	if needsConfirmation(method) && in.Options.Confirmer == nil {
		return out, object.ErrNoConfirmer
	}
	call := rpc.NewCall(method)
	in.KeyID = r.keyID
	err = exchangeCBOR(call, &in, &out, func() error { return r.client.Stream(ctx, call, body, in.Options.Confirmer) })
	object.ReportEncryption(ctx, out.Encryption)
	object.ReportVersionID(ctx, in.Path, out.VersionID)
	object.ReportChecksum(ctx, out.Version.ETag, out.Checksum)
	return out, err
}

// needsConfirmation reports whether method changes what a path holds.
func needsConfirmation(method uint8) bool {
	return method == methodPut || method == methodCopy || method == methodDelete || method == methodCompleteUpload
}

// GetRing implements MetadataService.
func (r *Remote) GetRing(ctx context.Context) (ring.Document, error) {
	out, err := r.sendQuery(ctx, methodGetRing, arguments{})
	return out.Ring, err
}

// RingUpdate is a worker's ring and the identity of its cluster.
type RingUpdate struct {
	ring.Document
	Cluster rpc.ClusterIdentity
	// IsStrictKey means that the worker makes every lookup and listing of the access key strict.
	IsStrictKey bool
}

// GetRingUpdate is GetRing, but omits the members if they are those of known, and the epoch is not later.
func (r *Remote) GetRingUpdate(ctx context.Context, known *ring.Document) (RingUpdate, error) {
	out, err := r.sendQuery(ctx, methodGetRing,
		arguments{ClusterID: known.ClusterID, Epoch: known.Epoch, MemberDigest: hashMembers(known.Members)})
	if err == nil && out.RingDelta != nil {
		out.Ring.Members, err = out.RingDelta.decodeMembers(known.Members, out.Ring.Members)
	}
	return RingUpdate{out.Ring, out.Cluster, out.IsStrictKey}, err
}

// hashMembers tells apart two rings that have one epoch, as they can after a restore. Incarnations are random.
func hashMembers(members []ring.Member) (digest uint64) {
	for _, member := range members {
		digest += uint64(member.Incarnation)
	}
	return digest
}

// Sync implements MetadataService.
func (r *Remote) Sync(ctx context.Context, path object.Path, isRemoval bool) error {
	_, err := r.sendQuery(ctx, methodSync, arguments{Path: path, IsRemoval: isRemoval})
	return err
}

// SyncPrefix implements MetadataService.
func (r *Remote) SyncPrefix(ctx context.Context, prefix object.Path) error {
	_, err := r.sendQuery(ctx, methodSyncPrefix, arguments{Path: prefix})
	return err
}

// Peek implements MetadataService. Only a peer may call it.
func (r *Remote) Peek(ctx context.Context, path object.Path) (object.Fingerprint, bool, error) {
	out, err := r.sendQuery(ctx, methodPeek, arguments{Path: path})
	return out.Version, out.IsKnown, err
}

// Put implements object.Writer.
func (r *Remote) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	out, err := r.sendMutation(ctx, methodPut, arguments{
		Path: path, Size: body.Size, Checksum: object.Checksum{Algorithm: body.ChecksumAlgorithm}, Options: object.CopyOptions{PutOptions: options},
	}, body.Reader)
	return out.Version.ETag, err
}

// Copy implements object.Writer.
func (r *Remote) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (object.Fingerprint, error) {
	out, err := r.sendMutation(ctx, methodCopy, arguments{Path: path, Source: source, Options: options}, nil)
	return out.Version, err
}

// Delete implements object.Writer.
func (r *Remote) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	_, err := r.sendMutation(ctx, methodDelete, newMutationArguments(path, options), nil)
	return err
}

// CreateUpload implements object.Writer.
func (r *Remote) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	out, err := r.sendMutation(ctx, methodCreateUpload, arguments{Path: path, Options: object.CopyOptions{PutOptions: options}}, nil)
	return out.UploadID, err
}

// UploadPart implements object.Writer.
func (r *Remote) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	out, err := r.sendMutation(ctx, methodUploadPart, arguments{
		Path: upload.Path, UploadID: upload.ID, PartNumber: partNumber, Size: body.Size, Checksum: object.Checksum{Algorithm: body.ChecksumAlgorithm},
	}, body.Reader)
	return out.Version.ETag, err
}

// UploadPartCopy implements object.Writer.
func (r *Remote) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	out, err := r.sendMutation(ctx, methodUploadPartCopy, arguments{
		Path: upload.Path, UploadID: upload.ID, PartNumber: partNumber, Source: source,
	}, nil)
	return out.Version, err
}

// CompleteUpload implements object.Writer.
func (r *Remote) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	in := newMutationArguments(upload.Path, options)
	in.UploadID, in.Parts, in.Checksum = upload.ID, parts, options.Checksum
	out, err := r.sendMutation(ctx, methodCompleteUpload, in, nil)
	return out.Version.ETag, err
}

// AbortUpload implements object.Writer.
func (r *Remote) AbortUpload(ctx context.Context, upload object.Upload) error {
	_, err := r.sendMutation(ctx, methodAbortUpload, arguments{Path: upload.Path, UploadID: upload.ID}, nil)
	return err
}

// ListBuckets implements object.Catalog. It returns the buckets in which the caller has a grant.
func (r *Remote) ListBuckets(ctx context.Context) ([]object.Bucket, error) {
	out, err := r.sendQuery(ctx, methodListBuckets, arguments{})
	return out.Buckets, err
}

// HeadBucket implements object.Catalog.
func (r *Remote) HeadBucket(ctx context.Context, bucket string) error {
	return r.callOnBucket(ctx, methodHeadBucket, bucket)
}

// GetVersioning implements object.Catalog.
func (r *Remote) GetVersioning(ctx context.Context, bucket string) (object.Versioning, error) {
	out, err := r.sendQuery(ctx, methodGetVersioning, arguments{Path: object.NewPath(bucket, "")})
	return out.Versioning, err
}

// CreateBucket implements object.Catalog.
func (r *Remote) CreateBucket(ctx context.Context, bucket string) error {
	return r.callOnBucket(ctx, methodCreateBucket, bucket)
}

// DeleteBucket implements object.Catalog.
func (r *Remote) DeleteBucket(ctx context.Context, bucket string) error {
	return r.callOnBucket(ctx, methodDeleteBucket, bucket)
}

func (r *Remote) callOnBucket(ctx context.Context, method uint8, bucket string) (err error) {
	in := arguments{Path: object.NewPath(bucket, "")}
	switch {
	case strings.Contains(bucket, "/"):
		err = object.ErrInvalidBucketName.Withf("bucket name %q contains a slash", bucket)
	case isMutation(method):
		_, err = r.sendMutation(ctx, method, in, nil)
	default:
		_, err = r.sendQuery(ctx, method, in)
	}
	return err
}

// ListUploads implements object.Catalog.
func (r *Remote) ListUploads(ctx context.Context, prefix object.Path) ([]object.PendingUpload, error) {
	out, err := r.sendQuery(ctx, methodListUploads, arguments{Path: prefix})
	return out.Uploads, err
}

// ListParts implements object.Catalog.
func (r *Remote) ListParts(ctx context.Context, upload object.Upload) ([]object.Part, error) {
	out, err := r.sendQuery(ctx, methodListParts, arguments{Path: upload.Path, UploadID: upload.ID})
	return out.Parts, err
}

// ReadChecksum implements object.ChecksumReader.
func (r *Remote) ReadChecksum(ctx context.Context, path object.Path) (object.VersionChecksum, error) {
	out, err := r.sendQuery(ctx, methodReadChecksum, arguments{Path: path})
	return object.VersionChecksum{Version: out.Version, Checksum: out.Checksum}, err
}

// ListTags implements object.Catalog.
func (r *Remote) ListTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	out, err := r.sendQuery(ctx, methodListTags, arguments{Path: path})
	return out.Tags, err
}

// CheckChangeInPlace implements Service.
func (r *Remote) CheckChangeInPlace(ctx context.Context, path object.Path) error {
	_, err := r.sendQuery(ctx, methodCheckChangeInPlace, arguments{Path: path})
	return err
}
