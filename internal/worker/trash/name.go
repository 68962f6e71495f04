package trash

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// The stored format, version 1, which docs/development/trash-format.md specifies:
//
//	LOCATION/.ringcache-trash/1/SHARD/BUCKET/KEY/ID                a copy
//	LOCATION/.ringcache-trash/1/SHARD/_hashed/BUCKET/HASH/ID       a copy whose key cannot be part of a name
//	LOCATION/.ringcache-trash/1/SHARD/_hashed/BUCKET/HASH/ID.path  its record, which holds BUCKET/KEY
const (
	formatVersion = "1"
	// hashedDirectory is no valid bucket name.
	hashedDirectory = "_hashed/"
	recordSuffix    = ".path"
	// maxIDLength is the length of the longest match of idPattern.
	maxIDLength = 12 + 1 + 16 + 1 + 22 + 2
	// nonceTimeLength is the number of hexadecimal digits of the time in a nonce.
	nonceTimeLength = 14
)

var idPattern = regexp.MustCompile(`^([0-9]{1,12})-([a-z]{1,16})-([0-9a-f]{22})(-r)?$`)

// copyID is the last segment of a copy's name.
type copyID struct {
	// expiry is in Unix seconds of the store's clock.
	expiry int64
	reason string
	// nonce is a time in microseconds, and 32 random bits. See Trash.newOrderedNonceLocked.
	nonce string
	// isRedundant is the suffix -r, which has no effect. Only the copies of releases up to 0.2.0 have it.
	isRedundant bool
}

func newNonce() string { return formatNonce(time.Now()) }

func formatNonce(createdAt time.Time) string {
	var random [4]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return fmt.Sprintf("%014x%x", createdAt.UnixMicro(), random)
}

// newOrderedNonceLocked takes its second from storeTime, so that the clocks of workers do not decide the order of their copies.
func (t *Trash) newOrderedNonceLocked(storeTime time.Time) string {
	createdAt := storeTime
	if now := time.Now(); now.Unix() == storeTime.Unix() {
		createdAt = now
	}
	latest := &t.nonceTimes[uint64(storeTime.Unix())%uint64(len(t.nonceTimes))]
	if latest.Unix() == storeTime.Unix() && latest.UnixMicro() >= createdAt.UnixMicro() {
		createdAt = latest.Add(time.Microsecond)
	}
	*latest = createdAt
	return formatNonce(createdAt)
}

func (id copyID) String() string {
	text := fmt.Sprintf("%d-%s-%s", id.expiry, id.reason, id.nonce)
	if id.isRedundant {
		return text + "-r"
	}
	return text
}

func parseCopyID(text string) (id copyID, ok bool) {
	fields := idPattern.FindStringSubmatch(text)
	if fields == nil {
		return id, false
	}
	expiry, _ := strconv.ParseInt(fields[1], 10, 64) // 12 digits cannot overflow.
	return copyID{expiry, fields[2], fields[3], fields[4] != ""}, true
}

// shard is the prefix of one shard in one location, with its final slash.
type shard object.Path

func getShard(location object.Path, shardIndex int) shard {
	return shard(fmt.Sprintf("%s%s/%s/%x/", location, object.TrashDirectory, formatVersion, shardIndex))
}

// isUnsafeSegment reports whether a store on a file system could resolve segment, or confuse it with a copy.
func isUnsafeSegment(segment string) bool {
	return segment == "" || segment == "." || segment == ".." || idPattern.MatchString(segment)
}

// hasUnsafeDirectory checks each segment of path that ends with a slash.
func hasUnsafeDirectory(path object.Path) bool {
	segments := strings.Split(string(path), "/")
	return slices.ContainsFunc(segments[:len(segments)-1], isUnsafeSegment)
}

// canEmbed reports whether the names of copies can start with s and prefix.
func (s shard) canEmbed(prefix object.Path) bool {
	return len(object.Path(s).Key())+len(prefix)+maxIDLength <= object.MaxKeyLength && !hasUnsafeDirectory(prefix)
}

func (s shard) getHashedPrefix(bucket string) object.Path {
	return object.Path(string(s) + hashedDirectory + bucket + "/")
}

func (s shard) getHashedDirectory(path object.Path) object.Path {
	return s.getHashedPrefix(path.Bucket()) + object.Path(fmt.Sprintf("%x/", sha256.Sum256([]byte(path))))
}

// getDirectory returns the prefix that an ID completes to the name of a new copy of path. versitygw fails every listing that
// enters a directory whose name is not UTF-8.
func (s shard) getDirectory(path object.Path) (directory object.Path, isHashed bool) {
	if s.canEmbed(path+"/") && utf8.ValidString(string(path)) {
		return object.Path(s) + path + "/", false
	}
	return s.getHashedDirectory(path), true
}

// listDirectories returns the prefixes of all copies of path, the hashed one last. Releases up to 0.2.0 embedded a path that is not UTF-8.
func (s shard) listDirectories(path object.Path) []object.Path {
	directory, isHashed := s.getDirectory(path)
	if isHashed && s.canEmbed(path+"/") {
		return []object.Path{object.Path(s) + path + "/", directory}
	}
	return []object.Path{directory}
}

// storedObject is a copy or a record, as a listing of a shard has it.
type storedObject struct {
	copyID
	name, directory    object.Path
	isHashed, isRecord bool
	object.Fingerprint
}

// parseName returns false for an object under s that is not in the format.
func (s shard) parseName(name object.Path, version object.Fingerprint) (parsed storedObject, ok bool) {
	directory := name[:strings.LastIndexByte(string(name), '/')+1]
	parsed = storedObject{name: name, directory: directory, isHashed: name.HasPrefix(object.Path(s) + hashedDirectory), Fingerprint: version}
	idText := string(name[len(directory):])
	if parsed.isHashed {
		idText, parsed.isRecord = strings.CutSuffix(idText, recordSuffix)
	}
	parsed.copyID, ok = parseCopyID(idText)
	return parsed, ok && len(directory) > len(s)
}

// getEmbeddedPath returns the path in the name of a copy that is not hashed.
func (s shard) getEmbeddedPath(stored storedObject) object.Path {
	return stored.directory[len(s) : len(stored.directory)-1]
}

// toEntry takes the time from the ID, because the restore of a backup gives a copy a later Last-Modified. That is still an upper
// bound, for the IDs of releases up to 0.2.0, which have their worker's time.
func (o storedObject) toEntry(path object.Path) native.TrashEntry {
	microseconds, _ := strconv.ParseInt(o.nonce[:nonceTimeLength], 16, 64) // idPattern has checked it.
	retainedAt := min(time.UnixMicro(microseconds).Unix(), o.LastModified)
	return native.TrashEntry{
		Path: path, ID: o.String(), Size: o.Size, Reason: o.reason,
		RetainedAt: time.Unix(retainedAt, 0).UTC(), ExpiresAt: time.Unix(o.expiry, 0).UTC(),
	}
}
