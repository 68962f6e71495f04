package worker

import (
	"context"
	"net/http"
	slashpath "path"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/nodehost"
)

// hiddenStore is the store without the control prefix. Every client request reaches the store through it, so no key,
// whatever its grants, can read the peer secret or change the ring document.
type hiddenStore struct {
	*store.Client
	control object.Path
}

// resolvePath removes empty, "." and ".." segments, as a store on a file system or behind a proxy can.
func resolvePath(path object.Path) object.Path {
	resolved := slashpath.Clean(string(path))
	if strings.HasSuffix(string(path), "/") {
		resolved += "/"
	}
	return object.Path(resolved)
}

// checkOutside denies the paths under control, and those that a store could resolve to one.
func checkOutside(control object.Path, paths ...object.Path) error {
	for _, path := range paths {
		if path.HasPrefix(control) || resolvePath(path).HasPrefix(resolvePath(control)) {
			return object.ErrAccessDenied.Withf("s3://%s is the cluster's control location", control)
		}
	}
	return nil
}

// checkObjects is checkOutside, and also denies the control objects of other clusters, which the workers' credentials can
// reach too. Those are a ring document beside a peer secret, and every peer secret: the first worker creates that alone.
func (s hiddenStore) checkObjects(ctx context.Context, paths ...object.Path) error {
	if err := checkOutside(s.control, paths...); err != nil {
		return err
	}
	for _, path := range paths {
		directory, name := slashpath.Split(slashpath.Clean(string(path)))
		if directory != "" && name == nodehost.PeerSecretName {
			return object.ErrAccessDenied.Withf("s3://%s has the name of a cluster's peer secret, which is reserved", path)
		}
		if directory == "" || name != nodehost.DocumentName {
			continue
		}
		// A store that resolves no path has the peer secret under the directory as it is written.
		if written, ok := strings.CutSuffix(string(path), name); ok {
			directory = written
		}
		_, err := s.Client.Head(ctx, object.Path(directory+nodehost.PeerSecretName))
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
	return s.Client.Head(ctx, path)
}

func (s hiddenStore) ObserveHead(ctx context.Context, path object.Path) (object.Info, store.Timing, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return object.Info{}, store.Timing{}, err
	}
	return s.Client.ObserveHead(ctx, path)
}

func (s hiddenStore) ObserveGet(
	ctx context.Context, path object.Path, options object.GetOptions,
) (object.GetResult, store.Timing, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return object.GetResult{}, store.Timing{}, err
	}
	return s.Client.ObserveGet(ctx, path, options)
}

func (s hiddenStore) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	page, _, err := s.ObserveList(ctx, request)
	return page, err
}

func (s hiddenStore) ObserveList(ctx context.Context, request object.ListRequest) (object.ListPage, store.Timing, error) {
	if err := checkOutside(s.control, request.Prefix); err != nil {
		return object.ListPage{}, store.Timing{}, err
	}
	var timing store.Timing
	page, err := store.ListCurrent(ctx, request, func(ctx context.Context, request object.ListRequest) (page object.ListPage, err error) {
		page, timing, err = s.Client.ObserveList(ctx, request)
		return page, err
	})
	if err != nil || !s.control.HasPrefix(request.Prefix) {
		return page, timing, err
	}
	visible := object.ListPage{NextToken: page.NextToken, Date: page.Date}
	for entry := range page.Entries.All() {
		if !object.NewPath(s.control.Bucket(), entry.Key).HasPrefix(s.control) {
			visible.Entries = visible.Entries.AppendWithClass(entry.Key, entry.Fingerprint, entry.StorageClass)
			visible.Count++
		}
	}
	return visible, timing, nil
}

func (s hiddenStore) Put(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions,
) (object.ETag, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return object.ETag{}, err
	}
	return s.Client.Put(ctx, path, body, options)
}

func (s hiddenStore) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (object.Fingerprint, error) {
	if err := s.checkObjects(ctx, path, source.Path); err != nil {
		return object.Fingerprint{}, err
	}
	return s.Client.Copy(ctx, path, source, options)
}

func (s hiddenStore) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	if err := s.checkObjects(ctx, path); err != nil {
		return err
	}
	return s.Client.Delete(ctx, path, options)
}

// CreateUpload guards the other multipart calls too, which need an upload of the same path.
func (s hiddenStore) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return "", err
	}
	return s.Client.CreateUpload(ctx, path, options)
}

func (s hiddenStore) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	if err := s.checkObjects(ctx, source.Path); err != nil {
		return object.Fingerprint{}, err
	}
	return s.Client.UploadPartCopy(ctx, upload, partNumber, source)
}

func (s hiddenStore) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	if err := s.checkObjects(ctx, upload.Path); err != nil {
		return object.ETag{}, err
	}
	return s.Client.CompleteUpload(ctx, upload, parts, options)
}

func (s hiddenStore) ListUploads(ctx context.Context, prefix object.Path) ([]object.PendingUpload, error) {
	uploads, err := s.Client.ListUploads(ctx, prefix)
	return slices.DeleteFunc(uploads, func(upload object.PendingUpload) bool { return upload.Path.HasPrefix(s.control) }), err
}

func (s hiddenStore) ListTags(ctx context.Context, path object.Path) ([]object.Tag, error) {
	if err := s.checkObjects(ctx, path); err != nil {
		return nil, err
	}
	return s.Client.ListTags(ctx, path)
}

func (s hiddenStore) ListBuckets(ctx context.Context) ([]object.Bucket, error) {
	buckets, err := s.Client.ListBuckets(ctx)
	return slices.DeleteFunc(buckets,
		func(bucket object.Bucket) bool { return object.NewPath(bucket.Name, "") == s.control }), err
}

func (s hiddenStore) DeleteBucket(ctx context.Context, bucket string) error {
	if bucket == s.control.Bucket() {
		return checkOutside(s.control, s.control)
	}
	return s.Client.DeleteBucket(ctx, bucket)
}
