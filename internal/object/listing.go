package object

import (
	"encoding/binary"
	"iter"
	"unsafe"
)

// StorePageSize is the most entries that the store returns for one LIST.
const StorePageSize = 1000

// ListRequest asks for one page of a listing.
type ListRequest struct {
	Prefix     Path
	Delimiter  string
	StartAfter string // a key; exclusive
	Token      string // NextToken of the previous page; overrides StartAfter
	MaxKeys    int    // at least 1
	// NeedsStorageClasses is false for a caller to which a worker reports every object as STANDARD.
	NeedsStorageClasses bool
	// IsInternal marks a listing that no user has asked for, after which a client's listing is still the first.
	IsInternal bool
	Routing    ListRouting `cbor:"-"`
	// AcceptsRelay lets a worker withhold a large page of a hot listing, which the caller then gets from a relay. Only a router sets it.
	AcceptsRelay bool `cbor:"-"`
	// Caller is ignored by a store.
	Caller Caller `cbor:"-"`
	// Known, if it is not nil, asks the store client for ListPage.Runs. It has the Entries and some Runs of an earlier listing
	// with the same Prefix and Delimiter, or none. It makes the response cheaper to parse, and never changes its entries.
	Known *ListPage `cbor:"-"`
}

// HashListing returns a hash that all pages of a listing share. Load is tracked by it, because clients that read one
// page together go on to the next together.
func (r *ListRequest) HashListing() uint64 { return r.GetQuery().HashSection("") }

// ListPage is one page of a listing. Only an empty NextToken ends the listing: a page from a store can be short or empty.
type ListPage struct {
	Entries   Entries
	Count     int
	NextToken string
	// Date is the Date header of a store's response in Unix seconds, or 0. It is not sent to clients.
	Date int64
	// Runs describe parts of Entries, in ascending order, if ListRequest.Known has asked for them.
	Runs []EntryRun `cbor:"-"`
}

// Entry is a key or a common prefix in a listing.
type Entry struct {
	Key string // without the bucket
	// Fingerprint is zero for a common prefix.
	Fingerprint
	StorageClass StorageClass
}

// IsPrefix reports whether e is a common prefix.
func (e *Entry) IsPrefix() bool { return e.ETag.Form == 0 && e.ETag.Opaque == "" }

// Entries is a concatenation of encoded entries in byte order of their keys, common prefixes included. Any slice at
// entry boundaries is valid, so a cached page is served without encoding. The bytes are never modified once appended.
type Entries []byte

// An entry starts with 16 bits: the length of its key, and above that its storage class.
const (
	keyLengthBits = 11
	keyLengthMask = 1<<keyLengthBits - 1
)

// Append adds a common prefix, or an object of the storage class STANDARD.
func (e Entries) Append(key string, fingerprint Fingerprint) Entries {
	return e.AppendWithClass(key, fingerprint, StorageClassStandard)
}

// AppendWithClass adds one entry.
func (e Entries) AppendWithClass(key string, fingerprint Fingerprint, class StorageClass) Entries {
	e = binary.LittleEndian.AppendUint16(e, uint16(len(key))|uint16(class)<<keyLengthBits)
	return AppendFingerprint(append(e, key...), fingerprint)
}

// RemoveStorageClasses returns e with every storage class set to STANDARD. It copies e only if that changes it.
func (e Entries) RemoveStorageClasses() Entries {
	var entry Entry
	for rest, ok := e.DecodeFirst(&entry); ok && entry.StorageClass == StorageClassStandard; {
		rest, ok = rest.DecodeFirst(&entry)
	}
	if entry.StorageClass == StorageClassStandard {
		return e
	}
	copied := make(Entries, 0, len(e))
	for entry := range e.All() {
		copied = copied.Append(entry.Key, entry.Fingerprint)
	}
	return copied
}

// DecodeFirst decodes the first entry into entry, whose Key aliases e. ok is false if e is empty or truncated.
func (e Entries) DecodeFirst(entry *Entry) (rest Entries, ok bool) {
	if len(e) < 2 {
		return nil, false
	}
	header := binary.LittleEndian.Uint16(e)
	end := 2 + int(header&keyLengthMask)
	if len(e) <= end {
		return nil, false
	}
	entry.Key, entry.StorageClass = unsafe.String(&e[2], end-2), StorageClass(header>>keyLengthBits)
	return DecodeFingerprint(e[end:], &entry.Fingerprint)
}

// All iterates over the entries. The yielded pointer is reused, and its Key aliases e.
func (e Entries) All() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		var entry Entry
		for rest, ok := e.DecodeFirst(&entry); ok && yield(&entry); rest, ok = rest.DecodeFirst(&entry) {
		}
	}
}

// GetFirstKey returns the key of the first entry, which exists. It aliases e.
func (e Entries) GetFirstKey() string {
	key := e[2 : 2+binary.LittleEndian.Uint16(e)&keyLengthMask]
	return unsafe.String(unsafe.SliceData(key), len(key))
}
