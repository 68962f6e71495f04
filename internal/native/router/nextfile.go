package router

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"
	"sync"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A cold file waits for two round trips to the store however parallel its fetch is, so the next files are fetched meanwhile.
const (
	// maxPrefetchSize is the most bytes that are requested of the next files.
	maxPrefetchSize = 4 * native.InitialWindowSize
	// maxFilesAhead is the most files that are prefetched for a reader of numbered files.
	maxFilesAhead = 4
	// maxGuessCount is the most files whose versions a router is finding at once.
	maxGuessCount = 64
	// maxSeriesCount is the most directories in which a router follows numbered files.
	maxSeriesCount = 64
)

// A Guesser serves native.GuessVersionCall.
type Guesser func(ctx context.Context, caller object.Caller, path object.Path) (object.Fingerprint, error)

// SetLocalGuesser lets the router of a worker prefetch the files that this worker owns.
func (r *Router) SetLocalGuesser(guess Guesser) { r.predictor.localGuesser.Store(&guess) }

// Prefetch makes the workers fetch the start of each of paths, which share maxPrefetchSize. It returns at once, and is only a
// hint. It is no lookup: a later read finds the version as if there had been no prefetch.
func (r *Router) Prefetch(paths []object.Path) {
	for _, path := range paths {
		r.prefetchFile(path, max(maxPrefetchSize/int64(len(paths)), native.RunSize))
	}
}

func (r *Router) prefetchFile(path object.Path, maxLength int64) {
	// An S3 endpoint calls the workers with more grants than its client has.
	isDenied := r.key != nil && !r.key.AllowsObject(auth.Read, path)
	if isDenied || !r.predictor.guesses.tryEnter(maxGuessCount) {
		return
	}
	path = path.Clone()
	go func() {
		defer r.predictor.guesses.leave()
		version, err := r.guessVersion(path)
		if err != nil {
			return // The read reports it.
		}
		file := span{path: path, version: version, end: version.Size}
		for offset := int64(0); offset < min(file.end, maxLength, r.getPrefetchShare()*native.RunSize); offset += native.RunSize {
			request := file.newRequest(offset, 0)
			request.IsEarly = true
			r.startPrefetch(r.ctx, request)
		}
	}()
}

func (r *Router) guessVersion(path object.Path) (version object.Fingerprint, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
	defer cancel()
	err = r.CallOwner(ctx, path, func(remote *native.Remote) (err error) {
		if remote != nil {
			version, err = native.CallMethod[object.Fingerprint](ctx, remote, native.GuessVersionCall, path)
		} else if guess := r.predictor.localGuesser.Load(); guess != nil {
			version, err = (*guess)(ctx, r.caller, path)
		}
		return err
	})
	return version, err
}

// numberedPath is a path with a counter, such as shard-000012.tar or model-00002-of-00008.safetensors.
type numberedPath struct {
	prefix, suffix string
	number, width  int
}

func (n numberedPath) format(number int) object.Path {
	return object.Path(fmt.Sprintf("%s%0*d%s", n.prefix, n.width, number, n.suffix))
}

// findCounter returns current with its counter, and the increment since previous. That is 0 unless they differ in one number.
func findCounter(previous, current string) (_ numberedPath, increment int) {
	const digits = "0123456789"
	commonLength := 0
	for commonLength < min(len(previous), len(current)) && previous[commonLength] == current[commonLength] {
		commonLength++
	}
	prefix := strings.TrimRight(current[:commonLength], digits)
	suffix := strings.TrimLeft(current[len(prefix):], digits)
	previousText, hasSuffix := strings.CutSuffix(previous[len(prefix):], suffix)
	text := current[len(prefix) : len(current)-len(suffix)]
	previousNumber, previousErr := strconv.ParseUint(previousText, 10, 28)
	number, err := strconv.ParseUint(text, 10, 28)
	if !hasSuffix || previousErr != nil || err != nil {
		return numberedPath{}, 0
	}
	return numberedPath{prefix, suffix, int(number), len(text)}, int(number) - int(previousNumber)
}

// series is the large files of one directory that have been read from their start.
type series struct {
	lastPath  string
	increment int
	// aheadCount is the number of files after lastPath that have been prefetched.
	aheadCount int
}

type seriesTable struct {
	mutex       sync.Mutex
	byDirectory map[string]*series
}

// recordFile returns the files that have become worth prefetching, up to maxCount ahead of file.
func (t *seriesTable) recordFile(file object.Path, maxCount int) (next []object.Path) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	directory, _ := path.Split(string(file))
	s := t.byDirectory[directory]
	if s == nil {
		if t.byDirectory == nil || len(t.byDirectory) == maxSeriesCount {
			t.byDirectory = map[string]*series{}
		}
		t.byDirectory[strings.Clone(directory)] = &series{lastPath: string(file.Clone()), increment: 1}
		return nil
	}
	if s.lastPath == string(file) {
		return nil
	}
	counter, increment := findCounter(s.lastPath, string(file))
	aheadCount := 0
	if increment > 0 && increment == s.increment {
		aheadCount = min(s.aheadCount+2, maxCount)
		for index := max(s.aheadCount, 1); index <= aheadCount; index++ {
			next = append(next, counter.format(counter.number+index*increment))
		}
	}
	*s = series{string(file.Clone()), increment, aheadCount}
	return next
}

// prefetchSuccessors is called when a file is expected to be read whole. It follows a reader of numbered files.
func (r *Router) prefetchSuccessors(file object.Path, size int64) {
	if size < native.RunSize {
		return // The request for the version would double the cost of the file.
	}
	count := min(max(maxPrefetchSize/size, 1), maxFilesAhead)
	for _, next := range r.predictor.series.recordFile(file, int(count)) {
		r.prefetchFile(next, maxPrefetchSize/count)
	}
}
