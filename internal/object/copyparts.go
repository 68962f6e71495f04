package object

const (
	// MinCopyPartSize is the smallest part size of a multipart copy.
	MinCopyPartSize  = 256 << 20
	maxCopyPartCount = 10000
)

// ComputeCopyPartSize returns the part size, at least minPartSize, that fits size bytes in S3's limit on the part count.
func ComputeCopyPartSize(size, minPartSize int64) int64 {
	return max(minPartSize, (size+maxCopyPartCount-1)/maxCopyPartCount)
}

// SplitCopySource returns the sources of the parts of a multipart copy of version. An empty version has none.
func SplitCopySource(path Path, version Fingerprint, partSize int64) (sources []CopySource) {
	for offset := int64(0); offset < version.Size; offset += partSize {
		sources = append(sources, CopySource{
			Path: path, Conditions: ReadConditions{IfMatch: version.ETag.Quoted()},
			// S3 refuses a range of a source of at most 5 MB.
			Range: Range{IsSet: version.Size > partSize, Offset: offset, Length: min(partSize, version.Size-offset)},
		})
	}
	return sources
}
