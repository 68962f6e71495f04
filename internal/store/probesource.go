package store

import "github.com/loxbridge/ringcache/internal/object"

// checkCopySource copies an object, whole and as a part, under a condition on the source that does not hold.
func (p *prober) checkCopySource(isIgnored *bool) (err error) {
	source := object.CopySource{Conditions: object.ReadConditions{IfMatch: mismatchedETag}}
	if source.Path, _, err = p.put("source", object.WriteConditions{}); err != nil {
		return err
	}
	upload := object.Upload{Path: p.addPath("object")}
	_, err = p.backend.Copy(p.ctx, upload.Path, source, object.CopyOptions{})
	if *isIgnored, err = isConditionIgnored(err); *isIgnored || err != nil {
		return err
	}
	if upload.ID, err = p.backend.CreateUpload(p.ctx, upload.Path, object.PutOptions{}); err != nil {
		return err
	}
	defer func() { _ = p.backend.AbortUpload(p.ctx, upload) }() // a leftover upload has one small part at most
	_, err = repeatThrottled(p.ctx, p.backend, func() (object.Fingerprint, error) { return p.backend.UploadPartCopy(p.ctx, upload, 1, source) })
	if *isIgnored, err = isConditionIgnored(err); err != nil && !isTransient(err) {
		*isIgnored, err = true, nil // A store can refuse to copy so small a part, which proves nothing.
	}
	return err
}
