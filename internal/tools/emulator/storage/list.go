package storage

import (
	"cmp"
	"context"
	"encoding/base64"
	"strings"

	bolt "go.etcd.io/bbolt"

	"github.com/loxbridge/ringcache/internal/object"
)

// List implements object.Reader. Each page is read from the current state.
func (s *Storage) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	page, err := s.ListCompact(ctx, request)
	if err != nil {
		return object.ListPage{}, err
	}
	return page.Expand()
}

// ListCompact is List without the expansion of procedural objects.
func (s *Storage) ListCompact(_ context.Context, request object.ListRequest) (page CompactPage, err error) {
	err = s.database.View(func(tx *bolt.Tx) error {
		page, err = s.listPage(tx, request)
		return err
	})
	return page, err
}

func (s *Storage) listPage(tx *bolt.Tx, request object.ListRequest) (CompactPage, error) {
	after, err := GetStartKey(request)
	if err := cmp.Or(checkBucket(tx, request.Prefix.Bucket()), err); err != nil {
		return CompactPage{}, err
	}
	prefix, delimiter, maxKeys := request.Prefix, request.Delimiter, min(request.MaxKeys, object.StorePageSize)
	cursor := objectCursor{allDatasets: *s.datasets.Load(), shard: s.shard, stored: tx.Bucket(objectTable).Cursor()}
	cursor.seek(max(prefix, object.NewPath(prefix.Bucket(), after+"\x00")))
	page := pageBuilder{CompactPage: CompactPage{Segments: make([]Segment, 1, 2)}, lastName: after}
	for path, version := cursor.getCurrent(); path.HasPrefix(prefix); path, version = cursor.getCurrent() {
		var commonPrefix object.Path
		if position := strings.Index(string(path[len(prefix):]), delimiter); delimiter != "" && position >= 0 {
			commonPrefix = path[:len(prefix)+position+len(delimiter)]
		}
		switch {
		case commonPrefix != "" && commonPrefix.Key() <= after:
			cursor.seek(computePrefixEnd(commonPrefix))
		case !version.Exists():
			cursor.advance()
		case page.Count >= maxKeys:
			page.NextToken = EncodeToken(page.lastName)
			return page.CompactPage, nil
		case commonPrefix != "":
			page.addEntry(commonPrefix.Key(), object.Fingerprint{}, object.StorageClassStandard)
			cursor.seek(computePrefixEnd(commonPrefix))
		case cursor.isProcedural() && (delimiter == "" || delimiter == "/"):
			// The keys of a dataset have their slashes at equal positions, so none in the range has a common prefix.
			count := cursor.countRange(prefix, maxKeys-page.Count)
			page.addRange(cursor.datasets[0].Dataset, cursor.index, count)
			cursor.skipProcedural(count)
		default:
			page.addEntry(path.Key(), version, cursor.getStorageClass())
			cursor.advance()
		}
	}
	return page.CompactPage, nil
}

const tokenVersion = "t1-"

// EncodeToken returns the continuation token of a listing that resumes after the key or common prefix lastName.
func EncodeToken(lastName string) string {
	return tokenVersion + base64.RawURLEncoding.EncodeToString([]byte(lastName))
}

// GetStartKey returns the name after which request's page starts.
func GetStartKey(request object.ListRequest) (string, error) {
	if request.Token == "" {
		return request.StartAfter, nil
	}
	encoded, hasVersion := strings.CutPrefix(request.Token, tokenVersion)
	lastName, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasVersion || err != nil {
		return "", object.ErrInvalidArgument.Withf("the continuation token is not valid")
	}
	return string(lastName), nil
}
