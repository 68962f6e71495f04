package worker

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	slashpath "path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/nodehost"
)

// hiddenStore is the store without the control prefix and the trash of any cluster. Every client request reaches the store
// through it, so no key, whatever its grants, can read the peer secret or deleted data, or change the ring document.
// It must not embed the client: a new method of that would skip the checks.
type hiddenStore struct {
	client  *store.Client
	control object.Path
}

func (s hiddenStore) forCaller(caller object.Caller) hiddenStore {
	s.client = s.client.ForCaller(caller)
	return s
}

// readPathStore is the store of the read path. That shows no upload to a client, and another bucket's only delays final attributes.
type readPathStore struct{ hiddenStore }

func (s readPathStore) ListUploads(ctx context.Context, prefix object.Path) ([]object.PendingUpload, error) {
	return s.client.ListUploads(ctx, prefix)
}

// resolvePath removes empty, "." and ".." segments, as a store on a file system or behind a proxy can.
func resolvePath(path object.Path) object.Path {
	resolved := slashpath.Clean(string(path))
	if strings.HasSuffix(string(path), "/") {
		resolved += "/"
	}
	return object.Path(resolved)
}

const trashSegment = "/" + object.TrashDirectory + "/"

// isInTrash reports whether a directory in prefix has the reserved name of the trash.
func isInTrash(prefix object.Path) bool {
	return strings.Contains(string(prefix), trashSegment)
}

// isUnlisted reports whether listings omit the key or common prefix path.
func (s hiddenStore) isUnlisted(path object.Path) bool {
	return path.HasPrefix(s.control) || isInTrash(path+"/")
}

// findSkipPosition returns a start-after that passes the rest of the hidden directory that contains path. A trash can hold
// millions of copies, and a listing that read them all would time out.
func (s hiddenStore) findSkipPosition(path object.Path) (startAfter string, ok bool) {
	directory := s.control
	if parent, _, found := strings.Cut(string(path), trashSegment); found && !path.HasPrefix(directory) {
		directory = object.Path(parent + trashSegment)
	}
	startAfter = directory.Key() + string(utf8.MaxRune)
	isInside := path.HasPrefix(directory) && path != directory
	return startAfter, isInside && startAfter > path.Key() && len(startAfter) <= object.MaxKeyLength
}

// checkOutside denies the paths under control or in a trash, and those that a store could resolve to one.
func checkOutside(control object.Path, paths ...object.Path) error {
	for _, path := range paths {
		if isInTrash(path) {
			return object.ErrAccessDenied.Withf("the name %s is reserved for the trash; use the command ringcache trash", object.TrashDirectory)
		}
		if path.HasPrefix(control) || resolvePath(path).HasPrefix(resolvePath(control)) {
			return object.ErrAccessDenied.Withf("s3://%s is the cluster's control location", control)
		}
	}
	return nil
}

// checkObjects is checkOutside, and also denies the control objects of other clusters, which the workers' credentials can
// reach too. Those are the control objects beside a peer secret, and every peer secret: the first worker creates that alone.
func (s hiddenStore) checkObjects(ctx context.Context, paths ...object.Path) error {
	if err := checkOutside(s.control, paths...); err != nil {
		return err
	}
	for _, path := range paths {
		directory, name := slashpath.Split(slashpath.Clean(string(path)))
		if directory != "" && name == object.TrashDirectory { // On some stores, such an object would block the keys under its name.
			return checkOutside(s.control, object.Path(directory+name+"/"))
		}
		if directory != "" && name == nodehost.PeerSecretName {
			return object.ErrAccessDenied.Withf("s3://%s has the name of a cluster's peer secret, which is reserved", path)
		}
		if directory == "" || !nodehost.IsControlObjectName(name) {
			continue
		}
		// A store that resolves no path has the peer secret under the directory as it is written.
		if written, ok := strings.CutSuffix(string(path), name); ok {
			directory = written
		}
		_, err := s.client.Head(ctx, object.Path(directory+nodehost.PeerSecretName))
		if err == nil {
			return object.ErrAccessDenied.Withf("s3://%s belongs to the control location of a cluster", path)
		}
		if status := object.ToError(err).Status; status != http.StatusNotFound && status != http.StatusForbidden {
			return object.ErrUnavailable.Withf("check whether s3://%s is a control object: %v", path, err)
		}
	}
	return nil
}

func (s hiddenStore) Head(ctx context.Context, path object.Path) (object.Info, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return object.Info{}, err
	}
	return s.client.Head(ctx, path)
}

func (s hiddenStore) Inspect(ctx context.Context, path object.Path) (object.Details, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return object.Details{}, err
	}
	return s.client.Inspect(ctx, path)
}

func (s hiddenStore) Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error) {
	result, _, err := s.ObserveGet(ctx, nil, path, options)
	return result, err
}

func (s hiddenStore) ObserveHead(ctx context.Context, handle *store.RequestHandle, path object.Path) (object.Info, store.Timing, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return object.Info{}, store.Timing{}, err
	}
	return s.client.WithRequestHandle(handle).ObserveHead(ctx, path)
}

func (s hiddenStore) ObserveGet(
	ctx context.Context, handle *store.RequestHandle, path object.Path, options object.GetOptions,
) (object.GetResult, store.Timing, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return object.GetResult{}, store.Timing{}, err
	}
	return s.client.WithRequestHandle(handle).ObserveGet(ctx, path, options)
}

func (s hiddenStore) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	page, _, err := s.ObserveList(ctx, nil, request)
	return page, err
}

func (s hiddenStore) ObserveList(
	ctx context.Context, handle *store.RequestHandle, request object.ListRequest,
) (object.ListPage, store.Timing, error) {
	if err := checkOutside(s.control, request.Prefix); err != nil {
		return object.ListPage{}, store.Timing{}, err
	}
	var timing store.Timing
	page, err := store.ListCurrent(ctx, request, func(ctx context.Context, request object.ListRequest) (page object.ListPage, err error) {
		page, timing, err = s.client.WithRequestHandle(handle).ObserveList(ctx, request)
		return page, err
	})
	if err != nil || (!s.control.HasPrefix(request.Prefix) && !bytes.Contains(page.Entries, []byte(object.TrashDirectory))) {
		return page, timing, err
	}
	visible := object.ListPage{NextToken: page.NextToken, Date: page.Date}
	var path object.Path
	for entry := range page.Entries.All() {
		if path = object.NewPath(request.Prefix.Bucket(), entry.Key); !s.isUnlisted(path) {
			visible.Entries = visible.Entries.AppendWithClass(entry.Key, entry.Fingerprint, entry.StorageClass)
			visible.Count++
		}
	}
	if startAfter, ok := s.findSkipPosition(path); ok && page.NextToken != "" {
		visible.NextToken = store.FormatTokenAfter(startAfter)
	}
	return visible, timing, nil
}

func (s hiddenStore) Put(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions,
) (object.ETag, error) {
	if err := s.checkObjects(ctx, path, options.Inheritance.Path); err != nil {
		return object.ETag{}, err
	}
	return s.client.Put(ctx, path, body, options)
}

func (s hiddenStore) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (object.Fingerprint, error) {
	if err := s.checkObjects(ctx, path, source.Path, options.Inheritance.Path); err != nil {
		return object.Fingerprint{}, err
	}
	return s.client.Copy(ctx, path, source, options)
}

func (s hiddenStore) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	if err := s.checkObjects(ctx, path); err != nil {
		return err
	}
	return s.client.Delete(ctx, path, options)
}

func (s hiddenStore) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	if err := s.checkObjects(ctx, path, options.Inheritance.Path); err != nil {
		return "", err
	}
	return s.client.CreateUpload(ctx, path, options)
}

func (s hiddenStore) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	if err := checkOutside(s.control, upload.Path); err != nil {
		return object.ETag{}, err
	}
	return s.client.UploadPart(ctx, upload, partNumber, body)
}

func (s hiddenStore) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	if err := cmp.Or(checkOutside(s.control, upload.Path), s.checkObjects(ctx, source.Path)); err != nil {
		return object.Fingerprint{}, err
	}
	return s.client.UploadPartCopy(ctx, upload, partNumber, source)
}

func (s hiddenStore) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	if err := s.checkObjects(ctx, upload.Path); err != nil {
		return object.ETag{}, err
	}
	return s.client.CompleteUpload(ctx, upload, parts, options)
}

func (s hiddenStore) AbortUpload(ctx context.Context, upload object.Upload) error {
	if err := checkOutside(s.control, upload.Path); err != nil {
		return err
	}
	return s.client.AbortUpload(ctx, upload)
}

func (s hiddenStore) ListParts(ctx context.Context, upload object.Upload) ([]object.Part, error) {
	if err := checkOutside(s.control, upload.Path); err != nil {
		return nil, err
	}
	return s.client.ListParts(ctx, upload)
}

func (s hiddenStore) ListUploads(ctx context.Context, prefix object.Path) ([]object.PendingUpload, error) {
	uploads, err := s.client.ListConfirmedUploads(ctx, prefix)
	return slices.DeleteFunc(uploads, func(upload object.PendingUpload) bool { return s.isUnlisted(upload.Path) }), err
}

func (s hiddenStore) ListTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return nil, err
	}
	return s.client.ListTags(ctx, path)
}

func (s hiddenStore) CheckChangeInPlace(ctx context.Context, path object.Path) error {
	if err := s.checkObjects(ctx, path); err != nil {
		return err
	}
	return s.client.CheckChangeInPlace(ctx, path)
}

func (s hiddenStore) ReadChecksum(ctx context.Context, path object.Path) (object.VersionChecksum, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return object.VersionChecksum{}, err
	}
	return s.client.ReadChecksum(ctx, path)
}

func (s hiddenStore) QueryStore(ctx context.Context, query object.StoreQuery) (object.StoreAnswer, error) {
	if query.Kind != object.QueryOwner {
		if err := s.checkObjects(ctx, query.Path); err != nil {
			return object.StoreAnswer{}, err
		}
	}
	return s.client.QueryStore(ctx, query)
}

func (s hiddenStore) ListBuckets(ctx context.Context) ([]object.Bucket, error) {
	buckets, err := s.client.ListBuckets(ctx)
	return slices.DeleteFunc(buckets,
		func(bucket object.Bucket) bool { return object.NewPath(bucket.Name, "") == s.control }), err
}

func (s hiddenStore) DeleteBucket(ctx context.Context, bucket string) error {
	if bucket == s.control.Bucket() {
		return checkOutside(s.control, s.control)
	}
	return s.client.DeleteBucket(ctx, bucket)
}

// The other calls name no object.

func (s hiddenStore) HeadBucket(ctx context.Context, bucket string) error {
	return s.client.HeadBucket(ctx, bucket)
}

func (s hiddenStore) GetVersioning(ctx context.Context, bucket string) (object.Versioning, error) {
	return s.client.GetVersioning(ctx, bucket)
}

func (s hiddenStore) CreateBucket(ctx context.Context, bucket string) error {
	return s.client.CreateBucket(ctx, bucket)
}

func (s hiddenStore) GetMaxStreamCount() int { return s.client.GetMaxStreamCount() }

func (s hiddenStore) CheckConnectionShortage(bucket string) bool {
	return s.client.CheckConnectionShortage(bucket)
}
