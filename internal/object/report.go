package object

import (
	"context"
	"strings"
	"sync/atomic"
)

// WriteReport receives what the store's response to a mutation has beside its result. It travels in the context, as an
// httptrace.ClientTrace does, because only the two ends of a mutation's path use it.
type WriteReport struct{ encryption, checksum, version atomic.Value }

type reportedVersion struct {
	path Path
	id   string
}

type writeReportKey struct{}

// WithWriteReport returns the context for one mutation, and its report.
func WithWriteReport(ctx context.Context) (context.Context, *WriteReport) {
	report := new(WriteReport)
	return context.WithValue(ctx, writeReportKey{}, report), report
}

// ReportEncryption sets the x-amz-server-side-encryption headers of ctx's report, if it has one. S3 clients need them to tell
// whether the ETag is an MD5.
func ReportEncryption(ctx context.Context, headers Attributes) {
	if report, ok := ctx.Value(writeReportKey{}).(*WriteReport); ok {
		report.encryption.Store(headers)
	}
}

// ReportChecksum sets the checksum of ctx's report, if it has one. etag is that of the response, or zero if it has none.
func ReportChecksum(ctx context.Context, etag ETag, checksum Checksum) {
	if report, ok := ctx.Value(writeReportKey{}).(*WriteReport); ok {
		report.checksum.Store(VersionChecksum{Fingerprint{ETag: etag}, checksum})
	}
}

// ReportVersionID sets the ID that the store has given to a write of path, if ctx has a report.
func ReportVersionID(ctx context.Context, path Path, id string) {
	if report, ok := ctx.Value(writeReportKey{}).(*WriteReport); ok && !strings.ContainsFunc(id, isInvalidInValue) {
		report.version.Store(reportedVersion{path.Clone(), id})
	}
}

// GetVersionID returns the last reported ID if it is one of path, and not that of a copy in the trash. r may be nil.
func (r *WriteReport) GetVersionID(path Path) string {
	if r != nil {
		if reported, _ := r.version.Load().(reportedVersion); reported.path == path {
			return reported.id
		}
	}
	return ""
}

// GetEncryption returns the last reported headers. r may be nil.
func (r *WriteReport) GetEncryption() (headers Attributes) {
	if r != nil {
		headers, _ = r.encryption.Load().(Attributes)
	}
	return headers
}

// GetChecksum returns the last reported checksum if it came with etag, the result of the mutation. If the mutation's response
// was lost, the last one can be that of another write, such as a copy to the trash.
func (r *WriteReport) GetChecksum(etag ETag) Checksum {
	if reported, _ := r.checksum.Load().(VersionChecksum); reported.Version.ETag == etag {
		return reported.Checksum
	}
	return Checksum{}
}
