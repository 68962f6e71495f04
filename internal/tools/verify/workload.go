package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// KeyClass is a group of keys with one pattern of writes. It is also the name of their directory.
type KeyClass string

// The classes.
const (
	// ClassHot keys are contended, and in directories so small that they come and go.
	ClassHot KeyClass = "hot"
	// ClassWide keys fill more than one store page.
	ClassWide KeyClass = "wide"
	// ClassLarge keys have several blocks.
	ClassLarge KeyClass = "large"
	// ClassQuiet keys are written only to the store and never synced, so only the staleness bound reveals a change.
	ClassQuiet KeyClass = "quiet"
	// ClassUnlisted and ClassListed keys are written like ClassQuiet keys, but lie outside the range of the random
	// listings, which keep replacing what is cached. The former get only stats and reads, the latter one fixed listing.
	ClassUnlisted KeyClass = "unlisted"
	ClassListed   KeyClass = "listed"
	// ClassStable keys are written once.
	ClassStable KeyClass = "stable"
	// ClassCommitted keys are in short-lived directories that get a commit marker.
	ClassCommitted KeyClass = "committed"
)

// Operation is the kind of an operation of the workload.
type Operation string

// The operations that do not change the store.
const (
	OperationStat       Operation = "stat"
	OperationHead       Operation = "head"
	OperationGet        Operation = "get"
	OperationPinnedRead Operation = "pinned read"
	OperationList       Operation = "list"
	// OperationReadDirectory is a listing through a mount.
	OperationReadDirectory Operation = "mount readdir"
)

// IsRead reports whether o is a stat, read or listing that the cache may answer without the store.
func (o Operation) IsRead() bool {
	return o == OperationStat || o == OperationHead || o == OperationGet || o == OperationPinnedRead ||
		o == OperationList || o == OperationReadDirectory
}

// writeInterval is the mean pause of a writer. It leaves a hot key unchanged for long enough to be read from the cache.
const writeInterval = 80 * time.Millisecond

type key struct {
	path  object.Path
	class KeyClass
}

func (k key) getParent() object.Path { return k.path[:strings.LastIndexByte(string(k.path), '/')+1] }

// keysDirectory is the name of a keyspace's root in the session's directory.
const keysDirectory = "keys/"

// keyspace holds a session's keys.
type keyspace struct {
	root    object.Path
	all     []key
	byClass map[KeyClass][]key
}

func newKeyspace(root object.Path) keyspace {
	names := map[KeyClass][]string{
		// The names around "a/" sort differently as bytes and as directories, and some need escaping.
		ClassHot:   {"a-b", "a.b", "a/1", "a/2", "a0", "b/c/1", "b/c/2", "b/d/1", "c/1", "d/1", "e +%2F&é", "f"},
		ClassLarge: {"0", "1", "2"},
	}
	for class, count := range map[KeyClass]int{ClassWide: 1200, ClassQuiet: 48, ClassStable: 64, ClassUnlisted: 32, ClassListed: 32} {
		for i := range count {
			name := fmt.Sprintf("%04d", i)
			if i%8 == 0 {
				name += "/file"
			}
			names[class] = append(names[class], name)
		}
	}
	keys := keyspace{root: root, byClass: map[KeyClass][]key{}}
	for class := range names {
		for _, name := range names[class] {
			keys.byClass[class] = append(keys.byClass[class], key{keys.getDirectory(class) + object.Path(name), class})
		}
		keys.all = append(keys.all, keys.byClass[class]...)
	}
	return keys
}

func (k keyspace) getDirectory(class KeyClass) object.Path {
	if class == ClassUnlisted || class == ClassListed {
		// These sort after all other objects of the session, as openProbeView requires.
		return k.root[:len(k.root)-len(keysDirectory)] + "staleness-" + object.Path(class) + "/"
	}
	return k.root + object.Path(class) + "/"
}

func pickElement[Element any](elements ...Element) Element { return elements[rand.IntN(len(elements))] }

// pickKey returns a large key once in largeInterval calls, and otherwise a key of one of classes.
func (k keyspace) pickKey(largeInterval int, classes ...KeyClass) key {
	if rand.IntN(largeInterval) == 0 {
		return pickElement(k.byClass[ClassLarge]...)
	}
	return pickElement(k.byClass[pickElement(classes...)]...)
}

// client is one sequential user of a target.
type client struct {
	*Session
	target Target
	name   string
	// isFirst means that each request is the first lookup of its path, or the first listing of a new directory.
	isFirst bool
}

// runSteps repeats step while running lasts. Only the end of ctx cancels a step.
func (c *client) runSteps(ctx, running context.Context, step func(*client, context.Context) Result) {
	for running.Err() == nil {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		start := time.Now()
		result := step(c, requestCtx)
		cancel()
		if result.Err == errImmutable { //nolint:errorlint // errors.Is would match every AccessDenied.
			result.Operation, result.Err = "write refused as immutable", nil
		}
		result.Target, result.Client, result.Start = c.target.Name, c.name, start
		if result.Duration == 0 {
			result.Duration = time.Since(start)
		}
		if errors.Is(result.Err, store.ErrInvalidResponse) && !c.target.isStore {
			c.checker.ReportViolation(history.P5, c.keys.getDirectory(result.Class), "%s: %v", c.name, result.Err)
		}
		if ctx.Err() == nil {
			c.recordResult(result)
		}
		if !result.Operation.IsRead() {
			_ = clock.Sleep(running, rand.N(2*writeInterval))
		} else if result.Err != nil {
			_ = clock.Sleep(running, delayAfterError)
		} else if result.Class == ClassUnlisted || result.Class == ClassListed {
			_ = clock.Sleep(running, c.config.StalenessBound/probesPerBound)
		}
	}
}

func (c *client) readRandomKey(ctx context.Context) Result {
	k := c.keys.pickKey(200, ClassHot, ClassWide, ClassWide, ClassQuiet, ClassQuiet, ClassStable, ClassStable, ClassStable)
	switch choice := rand.IntN(100); {
	case choice < 4 && c.target.mount != nil:
		return Result{Operation: OperationReadDirectory, Class: k.class, Err: c.readDirectory(ctx, k)}
	case c.target.mount != nil:
	case choice < 4:
		duration, err := c.list(ctx, k)
		return Result{Operation: OperationList, Class: k.class, Duration: duration, Err: err}
	case choice < 10 && c.target.router != nil:
		return Result{Operation: OperationPinnedRead, Class: k.class, Err: c.readPinned(ctx, k)}
	case choice < 55 && c.target.router != nil:
		return Result{Operation: OperationStat, Class: k.class, Err: c.stat(ctx, k)}
	case choice < 60:
		return Result{Operation: OperationHead, Class: k.class, Err: c.head(ctx, k)}
	}
	return Result{Operation: OperationGet, Class: k.class, Err: c.get(ctx, k)}
}

// readStableKey keeps reading from the cache while every other reader waits for the store.
func (c *client) readStableKey(ctx context.Context) Result {
	return Result{Operation: OperationGet, Class: ClassStable, Err: c.get(ctx, pickElement(c.keys.byClass[ClassStable]...))}
}

func (c *client) auditRandomKey(ctx context.Context) Result {
	k := c.keys.pickKey(20, ClassHot)
	return Result{Operation: "store head", Class: k.class, Err: c.head(ctx, k)}
}

func (c *client) writeRandomKey(ctx context.Context) (result Result) {
	k := c.keys.pickKey(60, ClassHot, ClassHot, ClassWide)
	switch choice := rand.IntN(100); {
	case choice < 2 && c.target.Syncer != nil:
		prefixLength := len(c.keys.getDirectory(k.class))
		result = Result{
			Operation: "prefix sync",
			Err:       c.syncPrefix(ctx, k.path[:prefixLength+rand.IntN(min(3, len(k.path)-prefixLength)+1)]),
		}
	case choice < 12 && c.target.Syncer != nil:
		result = Result{Operation: "sync", Err: c.sync(ctx, k)}
	case choice < 55:
		result = Result{Operation: "put", Err: c.put(ctx, k, object.WriteConditions{})}
	case choice < 60:
		result = Result{Operation: "conditional put", Err: c.put(ctx, k, object.WriteConditions{IfNoneMatch: "*"})}
	case choice < 65 && !c.target.isStore:
		result = Result{Operation: "multipart upload", Err: c.uploadInParts(ctx, k)}
	case choice < 70:
		result = Result{Operation: "copy", Err: c.copy(ctx, k)}
	default:
		result = Result{Operation: "delete", Err: c.delete(ctx, k)}
	}
	result.Class = k.class
	if c.target.isStore {
		result.Operation = "store " + result.Operation
	}
	return result
}

func (c *client) writeRandomFile(context.Context) Result {
	k := c.keys.pickKey(60, ClassHot, ClassHot, ClassWide)
	switch choice := rand.IntN(100); {
	case choice < 45:
		return Result{Operation: "mount write", Class: k.class, Err: c.putFile(k, os.O_TRUNC)}
	case choice < 50:
		return Result{Operation: "mount exclusive write", Class: k.class, Err: c.putFile(k, os.O_EXCL)}
	case choice < 70:
		return Result{Operation: "mount rename", Class: k.class, Err: c.renameFile(k)}
	}
	return Result{Operation: "mount unlink", Class: k.class, Err: c.unlinkFile(k)}
}
