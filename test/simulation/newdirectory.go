package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// The other actions use up the first listing of each directory early in a run. This part of the workload uploads further
// directories in two steps, lets a view read each in between, and then sends its first listing (R13).

const (
	// maxNewDirectoryCount bounds the keys that a run adds.
	maxNewDirectoryCount = 6
	// parentKeyCount is the absent keys beside each new directory, whose stats replicate the view of its parent.
	parentKeyCount = 6
)

// uploadDirectories uploads the directory with the given index, and then the following ones.
func (s *simulation) uploadDirectories(index int) {
	if index == maxNewDirectoryCount || s.now >= s.faultsEndAt {
		return
	}
	parent := fmt.Sprintf("n%d/", index)
	directory := parent + "n/"
	for keyIndex := range parentKeyCount {
		s.addKeys(fmt.Sprint(parent, keyIndex))
	}
	s.addKeys(directory+"1", directory+"2", directory+"3", directory+"4", directory+"5", directory+"s/1")
	keys := slices.Clone(s.store.getKeysUnder(directory))
	s.writeDirectly(keys[0], s.store.newETag())
	next := func(error) {
		s.schedule(nil, s.drawDuration(0, s.config.faultDuration/maxNewDirectoryCount), func() { s.uploadDirectories(index + 1) })
	}
	if s.drawChance(0.5) {
		s.finishUpload(parent, directory, keys, next)
	} else {
		s.undoUpload(parent, keys, next)
	}
}

// finishUpload writes the rest of keys after a listing of parent, or an internal one of directory.
func (s *simulation) finishUpload(parent, directory string, keys []*keyHistory, done func(error)) {
	earlier := s.newListing(parent, "")
	if s.drawChance(0.5) {
		earlier = s.newListing(directory, pick(s.random, "", "/"))
		earlier.IsInternal = true
	} else {
		s.restoreVersion(keys[3], object.Fingerprint{ETag: s.store.newETag(), LastModified: 1})
	}
	s.readAllPages(newListingPosition(earlier), func(error) {
		for _, k := range keys {
			if !k.getLatest().Exists() {
				s.writeDirectly(k, s.store.newETag())
			}
		}
		s.readAllPages(newListingPosition(s.newListing(directory, pick(s.random, "", "/"))), done)
	})
}

// undoUpload lets a refresh of the replicated view of parent read a second file, which is deleted before the first listing.
func (s *simulation) undoUpload(parent string, keys []*keyHistory, done func(error)) {
	listing := s.newListing(parent, "")
	s.readAllPages(newListingPosition(listing), func(error) {
		for _, k := range s.store.getKeysUnder(parent)[:parentKeyCount+1] {
			s.sendUnrecorded(s.newStat(k, false), func(error) {})
		}
		s.schedule(nil, s.drawDuration(0, 100*time.Millisecond), func() {
			s.transientKey, listing.Caller.IsStrict = pick(s.random, keys[1:]...), true
			s.sendUnrecorded(s.newFirstPage(listing), done)
		})
	})
}

func (s *simulation) newListing(prefix, delimiter string) object.ListRequest {
	return object.ListRequest{Prefix: object.NewPath(bucket, prefix), Delimiter: delimiter, MaxKeys: object.StorePageSize}
}

// sendUnrecorded routes o for at most a second. Only the oracle checks it.
func (s *simulation) sendUnrecorded(o operation, done func(error)) {
	(&router{s: s}).route(o, s.now+time.Second, done)
}

func (s *simulation) readAllPages(position listingPosition, done func(error)) {
	o := s.newPageRead(position)
	s.sendUnrecorded(o, func(err error) {
		if err != nil || o.reply.page.NextToken == "" {
			done(err)
		} else {
			s.readAllPages(o.reply.next, done)
		}
	})
}
