package object

// EntryRun describes consecutive objects of a ListPage, and the text of the store's response from which they were parsed.
// When a later response has the same text, the store client takes the entries from ListRequest.Known instead of parsing them.
type EntryRun struct {
	// Start, LastStart and End are the offsets in Entries of the first entry, of the last one, and of the end of that.
	Start, LastStart, End uint32
	Count                 uint16
	// IsURLEncoded is the encoding of the keys in the text.
	IsURLEncoded bool
	// TextSize is the length of the text. KeyHash, which is that of its first key, finds the runs that a text can start with.
	TextSize, KeyHash uint32
	// Digest is keyed with a secret of this process, so it must not be sent or stored.
	Digest [16]byte
}

// MoveTo returns r for entries that start at the offset start.
func (r EntryRun) MoveTo(start int) EntryRun {
	distance := uint32(start) - r.Start
	r.Start, r.LastStart, r.End = r.Start+distance, r.LastStart+distance, r.End+distance
	return r
}
