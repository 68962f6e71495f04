package readhistory

import "github.com/loxbridge/ringcache/internal/object"

// Verdict is the decision about a delete. Of several verdicts, the greatest applies.
type Verdict uint8

// The verdicts, which the package's comment explains. Their values are part of the native protocol.
const (
	Admit Verdict = iota
	Retain
	Refuse
)

// GetRetention returns the option of a delete that v has not refused.
func (v Verdict) GetRetention() object.Retention {
	if v == Retain {
		return object.RetainMissed
	}
	return object.RetainDefault
}

// Omission is the record of a listing that lacked the store's version of a path, or the directory of that path.
type Omission struct {
	Record
	// Prefix is that of the listing.
	Prefix object.Path
	// RevealedAt is when a later page of the same listing first had the version, or 0.
	RevealedAt Time
	// CanRefuse is false if the delete is probably not based on this listing.
	CanRefuse bool
}

// judgeRead decides a delete of current by a client whose last read of the path is read. isWrittenThrough says that the
// change since then went through the cache, and so was visible at once.
//
// Such a change, or a Last-Modified well after the read, is no proof: the missed bytes can have been written again.
func judgeRead(read *Record, current *StoreVersion, isWrittenThrough bool) Verdict {
	isCurrent := read.HasBytes(current.Path, &current.Info) && read.HasAttributes(&current.Info)
	switch {
	case read.ServedAt == 0, !current.Exists(), isCurrent:
		return Admit
	case isWrittenThrough, !current.MayPrecede(read.ServedAt):
		return Retain
	}
	return Refuse
}

// judgeOmission decides a delete of current by a client that has not read it. isWrittenThrough says that current was written
// through the cache after the listing began. Every new file is omitted by the listings before it, so those retain nothing.
func judgeOmission(omission *Omission, current *StoreVersion, isWrittenThrough bool) Verdict {
	switch {
	case isWrittenThrough, !current.MayPrecede(omission.ServedAt):
		return Admit
	case !omission.CanRefuse:
		return Retain
	}
	return Refuse
}
