package emulator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// BucketOwner is the account that owns every bucket.
const BucketOwner = "000000000000"

// QueryStore implements object.StoreQuerier. Only the current version of a key exists.
func (b backend) QueryStore(ctx context.Context, query object.StoreQuery) (answer object.StoreAnswer, err error) {
	if query.Kind == object.QueryOwner {
		if err = b.storage.HeadBucket(ctx, query.Path.Bucket()); err == nil && query.Owner != BucketOwner {
			err = object.ErrAccessDenied.Withf("the owner of the bucket is %s, not %q", BucketOwner, query.Owner)
		}
		return answer, err
	}
	r := b.newRequest(ctx, query.Path)
	return runRequest(r, func() (object.StoreAnswer, error) { return r.answerQuery(&query) })
}

func (r request) answerQuery(query *object.StoreQuery) (answer object.StoreAnswer, err error) {
	info, parts, err := r.storage.ListObjectParts(query.Path)
	answer.Info = r.addResponseHeaders(info)
	answer.VersionID = answer.Info.Attributes.Get(object.HeaderVersionID)
	switch {
	case query.VersionID != "" && query.VersionID != answer.VersionID && (err == nil || errors.Is(err, object.ErrNotFound)):
		return answer, object.ErrNoSuchVersion
	case err != nil:
	case query.Kind == object.QueryBytes:
		answer.Data, err = r.readBytes(query)
	case query.Kind == object.QueryAttributes:
		answer.Elements, err = describeAttributes(query, &answer.Info, len(parts))
	case query.PartNumber > max(len(parts), 1):
		err = object.ErrInvalidPartNumber
	case query.PartNumber > 0 && len(parts) > 0:
		answer.Part = parts[query.PartNumber-1]
	case query.PartNumber > 0:
		answer.Part.Length = info.Size
	}
	return answer, err
}

func (r request) readBytes(query *object.StoreQuery) ([]byte, error) {
	result, err := r.storage.Get(r.ctx, query.Path, object.GetOptions{
		Range: object.Range{IsSet: true, Offset: query.Offset, Length: query.Length}, Conditions: object.ReadConditions{IfMatch: query.ETag.Quoted()},
	})
	if err != nil {
		return nil, err
	}
	defer result.Body.Close()
	if r.isUnreadable(query.Path, result.Info) {
		return nil, errArchived
	}
	r.countServedBytes(result.Length)
	return io.ReadAll(result.Body)
}

// describeAttributes gives only the number of parts, as S3 does for an object without checksums.
func describeAttributes(query *object.StoreQuery, info *object.Info, partCount int) (elements []object.XMLElement, _ error) {
	contents := map[string]string{
		"ETag": info.ETag.String(), "ObjectSize": strconv.FormatInt(info.Size, 10), "StorageClass": info.Attributes.GetStorageClass().String(),
		"Checksum": "", "ObjectParts": "",
	}
	if partCount > 0 {
		contents["ObjectParts"] = fmt.Sprintf("<PartsCount>%d</PartsCount>", partCount)
	}
	for name := range strings.SplitSeq(query.Names, ",") {
		content, isKnown := contents[name]
		if !isKnown {
			return nil, object.ErrInvalidArgument.Withf("attribute name %q is not one that S3 defines", name)
		}
		if content != "" {
			elements = append(elements, object.XMLElement{Name: name, Content: content})
		}
	}
	return elements, nil
}
