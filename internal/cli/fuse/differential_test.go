//go:build fuse

package fuse_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the differential test")
	seedCount = flag.Uint64("seeds", 4, "number of seeds of the differential test")
	fileNames = []string{"a", "b", "c"}
)

const stepCount = 250

// modelFile is an inode of the local file system.
type modelFile struct {
	name string // empty once unlinked
	// stored is what the store held after the previous step.
	stored string
	// isBeingOverwritten is set from an O_TRUNC of stored bytes until the store has caught up.
	isBeingOverwritten bool
	// mayOverwrite is set from a change through an open with O_TRUNC, and mayBeHidden from an O_TRUNC or a creation
	// that is not for updates, until an upload is seen. isHidden also ends with any close.
	mayOverwrite, mayBeHidden, isHidden bool
	// mayBeEmptied is set until the next upload by a close of the empty file that the mount may take for the last: the last
	// one of an open with hasEqualChanges, and any that allowTruncation covers.
	mayBeEmptied bool
	// isExclusive is set if the file was created with O_EXCL.
	isExclusive bool
	// changeCount counts the calls that may have changed the file.
	changeCount int
}

// modelOpen is an open file description.
type modelOpen struct {
	file        *modelFile
	isWriter    bool
	isOverwrite bool
	accessMode  int
	opener      *agent
	// hasChanges is set while the store lacks changes made through this open, and writers are the agents that made them.
	hasChanges bool
	writers    []*agent
	// hasEqualChanges is set from a change that has left the stored content, which the mount may still upload.
	hasEqualChanges bool
	// allowedReads are the results that docs/clients/mount.md allows a read-only open beside the local file system's.
	allowedReads []callResult
	// hasLockedVersion is set once an open of a stored version has had an fcntl lock.
	hasLockedVersion  bool
	changeCountAtOpen int
	hadWriterAtOpen   bool
}

// descriptor is a pair of descriptors of one agent.
type descriptor struct {
	*modelOpen
	agent          *agent
	local, mounted int
}

// comparison makes each system call on a local directory and on the mount, and checks the store after each.
type comparison struct {
	fixture
	refusalModel
	random    *rand.Rand
	localRoot string
	listener  net.Listener
	// directory stays open on the mount.
	directory *os.File
	// faultKind is that of the last fault.
	faultKind   emulator.FaultKind
	agents      []*agent
	descriptors []*descriptor
	files       map[string]*modelFile
	trace       []string
}

// A workload is the operations from which each step draws one.
var workloads = []struct {
	name       string
	operations []string
	// hasFiles makes the files exist at the start.
	hasFiles bool
}{
	{"mixed", repeatWords("open 20 close 16 change 18 read 10 flock 6 fcntl 8 dup 4 fork 3 exit 2 fsync 3 truncate 3 rename 5 unlink 2"), false},
	{"closes", repeatWords("open 12 close 36 change 20 dup 22 fork 4 exit 4 rename 2"), true},
	{"locks", repeatWords("open 20 close 16 change 2 flock 25 fcntl 30 dup 2 fork 2 exit 1 rename 2"), true},
	{"two-mounts", repeatWords("open 24 close 12 change 22 read 8 flock 3 dup 3 fork 1 fsync 5 rename 3 remote-read 8 remote-write 8 remote-unlink 3"), true},
	{"directory", repeatWords("open 24 close 16 change 20 read 12 flock 6 dup 3 fork 2 fsync 2 truncate 3 rename 3 unlink 2 rename-directory 7"), true},
	{"kills", repeatWords("open 32 close 8 change 26 read 6 flock 4 dup 4 fork 5 fsync 3 rename 2 kill 10"), true},
}

// repeatWords expands "a 2 b 1" to a, a, b.
func repeatWords(text string) (words []string) {
	for pair := range slices.Chunk(strings.Fields(text), 2) {
		count, _ := strconv.Atoi(pair[1])
		words = append(words, slices.Repeat(pair[:1], count)...)
	}
	return words
}

func testAgainstLocalFileSystem(f fixture) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for _, workload := range workloads {
			f.runInDirectory(fmt.Sprint(workload.name, "-seed-", seed), func(f fixture) {
				c := &comparison{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), files: map[string]*modelFile{}}
				c.faultCounts = map[storedVersion]int{}
				c.localRoot, c.directory = filepath.Join(f.TempDir(), "local"), f.open("", os.O_RDONLY)
				c.check(os.Mkdir(c.localRoot, 0o755))
				if workload.hasFiles {
					c.createFiles()
				}
				c.runSteps(workload.operations)
			})
		}
	}
}

func (c *comparison) createFiles() {
	for _, name := range fileNames {
		c.put(name, []byte(name))
		c.check(os.WriteFile(filepath.Join(c.localRoot, name), []byte(name), 0o644))
		c.files[name] = &modelFile{name: name, stored: name}
	}
}

func (c *comparison) runSteps(operations []string) {
	c.listener = c.listenForAgents()
	defer c.stop()
	for step := range stepCount {
		if len(c.agents) < 2 {
			pid, err := startAgent(c.listener.Addr().String(), nil)
			c.check(err)
			c.agents = append(c.agents, c.acceptAgent(c.listener, pid))
		}
		c.runRefusableStep(func() { c.runStep(operations, fmt.Sprintf("<%d>", step)) })
	}
	for len(c.descriptors) > 0 {
		c.runRefusableStep(func() { c.closeDescriptor(c.descriptors[0], false) })
	}
}

func (c *comparison) stop() {
	for _, a := range c.agents {
		a.exit()
	}
	if c.Failed() {
		c.Log("the last calls were:\n" + strings.Join(c.trace[max(0, len(c.trace)-40):], "\n"))
	}
}

func pick[T any](c *comparison, values ...T) T { return values[c.random.IntN(len(values))] }

func (c *comparison) runStep(operations []string, data string) {
	a, name, hasFault := pick(c, c.agents...), pick(c, fileNames...), c.random.IntN(5) == 0
	choice, offset, length := pick(c, operations...), c.random.Int64N(20), pick[int64](c, 0, 0, 3, 10)
	if c.runEvent(choice, a, name, data) {
		return
	}
	if len(c.descriptors) == 0 || (choice == "open" && len(c.descriptors) < 10) {
		c.openFile(a, name)
		return
	}
	switch d := pick(c, c.descriptors...); {
	case choice == "close", choice == "open":
		c.closeDescriptor(d, hasFault)
	case choice == "change":
		c.change(d, systemCall{Operation: pick(c, "write", "write", "pwrite", "ftruncate"), Data: data, Offset: offset, Length: length})
	case choice == "read":
		c.read(d)
	case choice == "flock":
		c.compare(d, systemCall{Operation: "flock", Flags: pick(c, unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_EX, unix.LOCK_UN)}, false)
	case choice == "fcntl":
		operation, kind := pick(c, "process lock", "description lock"), pick(c, unix.F_RDLCK, unix.F_WRLCK, unix.F_WRLCK, unix.F_UNLCK)
		c.compare(d, systemCall{Operation: operation, Flags: kind, Offset: offset, Length: length}, false)
	case choice == "dup":
		local, mounted := c.call(d, systemCall{Operation: "dup"}, false)
		c.descriptors = append(c.descriptors, &descriptor{d.modelOpen, d.agent, local.Number, mounted.Number})
	case choice == "fork" && len(c.agents) < 4:
		c.forkWithDescriptors(d.agent)
	case choice == "exit", choice == "fork":
		c.exitAgent(a)
	case choice == "fsync" && d.isWriter:
		c.compare(d, systemCall{Operation: "fsync"}, hasFault)
		c.checkStore(d.file)
	case choice == "truncate", choice == "fsync":
		if c.compare(&descriptor{agent: a}, systemCall{Operation: "truncate", Name: name, Length: length}, hasFault) {
			c.files[name].changeCount++
			c.checkStore(c.files[name])
		}
		c.checkStore()
	case choice == "rename":
		c.moveFile(a, systemCall{Operation: "rename", Name: name, NewName: pick(c, fileNames...)}, hasFault)
	default:
		c.moveFile(a, systemCall{Operation: "unlink", Name: name}, hasFault)
	}
}

func (c *comparison) callOnMount(d *descriptor, call systemCall) callResult {
	description := fmt.Sprintf("process %d, descriptor %d: %v", d.agent.pid, d.mounted, call)
	call.Root, call.Descriptor = c.root, d.mounted
	result := c.callAgent(d.agent, call)
	c.trace = append(c.trace, fmt.Sprintf("%s = %d %d %q", description, result.Errno, result.Number, result.Data))
	if result.Errno == unix.EIO {
		c.endStepIfRefused(d, call)
	}
	return result
}

// call makes the call on both file systems. With hasFault, the store fails mutations meanwhile.
func (c *comparison) call(d *descriptor, call systemCall, hasFault bool) (local, mounted callResult) {
	callLocally, mounted := c.callOnMountFirst(d, call, hasFault)
	return callLocally(), mounted
}

// callOnMountFirst is call, but leaves the local call to the first use of callLocally.
func (c *comparison) callOnMountFirst(d *descriptor, call systemCall, hasFault bool) (callLocally func() callResult, mounted callResult) {
	if hasFault {
		fault := pick(c, emulator.Fault{Kind: emulator.FaultError}, emulator.Fault{Kind: emulator.FaultError, Count: 1},
			emulator.Fault{Kind: emulator.FaultDropRequest}, emulator.Fault{Kind: emulator.FaultLoseResponse, Count: 1})
		fault.Prefix, fault.Operations = c.prefix, []string{"PutObject", pick(c, "CopyObject", "DeleteObject")}
		c.faultKind = fault.Kind
		c.trace = append(c.trace, fmt.Sprintf("fault %s, count %d", fault.Kind, fault.Count))
		defer c.injectFault(d, call, fault)()
	}
	mounted = c.callOnMount(d, call)
	if c.isRefusalAllowed(d, call, mounted.Errno) {
		return func() callResult { return mounted }, mounted
	}
	call.Root, call.Descriptor = c.localRoot, d.local
	return sync.OnceValue(func() callResult { return c.callAgent(d.agent, call) }), mounted
}

// isRefusalAllowed covers the rules of versionlocks.go. The local file system does not get a call that they have refused.
func (c *comparison) isRefusalAllowed(d *descriptor, call systemCall, errno unix.Errno) bool {
	file := c.files[call.Name]
	if d.modelOpen != nil {
		file = d.file
	}
	switch call.Operation {
	case "process lock", "description lock":
		isVersionLock := len(d.allowedReads) > 0 && call.Flags != unix.F_UNLCK
		d.hasLockedVersion = d.hasLockedVersion || (isVersionLock && errno == 0)
		return errno == unix.ESTALE && isVersionLock && (file.changeCount > d.changeCountAtOpen || d.hadWriterAtOpen)
	case "write", "pwrite", "ftruncate", "truncate":
		return errno == unix.EBUSY && len(c.findDescriptors(func(other *descriptor) bool { return other.file == file && other.hasLockedVersion })) > 0
	}
	return false
}

// compare requires equal results, and reports whether the call succeeded. It repeats a call that a fault has failed.
func (c *comparison) compare(d *descriptor, call systemCall, hasFault bool) bool {
	file := c.files[call.Name]
	if d.modelOpen != nil {
		file = d.file
	}
	discardCount := 0
	if hasFault {
		discardCount = c.countDiscards()
	}
	callLocally, mounted := c.callOnMountFirst(d, call, hasFault)
	if hasFault && mounted.Errno == unix.EIO {
		if c.isCreationLost(file) {
			callLocally()
			c.recoverFromLostResponse(file, discardCount)
			if call.Operation == "fsync" {
				return false
			}
		}
		c.allowStaleReads(c.files[call.Name])
		mounted = c.callOnMount(d, call)
	}
	local := callLocally()
	// The locks of an open end just after its last close has returned.
	if local.Errno == 0 && mounted.Errno == unix.EAGAIN {
		c.waitUntil("the lock is free", func() bool { return c.callOnMount(d, call) == local })
	} else if mounted != local {
		c.Fatalf("%v gave %+v, expected %+v", call, mounted, local)
	}
	return local.Errno == 0
}

// isCreationLost follows a call that has failed under a fault. It reports whether the store has applied the exclusive
// creation of file, and the response was lost.
func (c *comparison) isCreationLost(file *modelFile) bool {
	return c.faultKind == emulator.FaultLoseResponse && file != nil && file.name != "" && file.isExclusive &&
		file.stored == absent && c.readStored(file.name) != absent
}

func (c *comparison) findDescriptors(isMatch func(*descriptor) bool) []*descriptor {
	return slices.DeleteFunc(slices.Clone(c.descriptors), func(d *descriptor) bool { return !isMatch(d) })
}

func (c *comparison) findWriters(file *modelFile) []*descriptor {
	return c.findDescriptors(func(d *descriptor) bool { return d.file == file && d.isWriter })
}

func (c *comparison) findDuplicates(open *modelOpen) []*descriptor {
	return c.findDescriptors(func(d *descriptor) bool { return d.modelOpen == open })
}

func (c *comparison) readLocal(name string) string {
	return c.readFile(filepath.Join(c.localRoot, name))
}

// checkStore checks that each object is unchanged or has become the local file, and is the local file if that has no
// writer or is among synced. Only then may it have become empty.
func (c *comparison) checkStore(synced ...*modelFile) {
	c.Helper()
	for _, name := range fileNames {
		file, stored, local := c.files[name], c.readStored(name), c.readLocal(name)
		isDue := len(c.findWriters(file)) == 0 || slices.Contains(synced, file)
		if isDue && stored != local && c.hasAgentExited { // An exit reports no error.
			c.endStepIfRefused(nil, systemCall{})
		}
		if isDue || stored != file.stored {
			c.checkEqual(name+" in the store", stored, local)
		}
		if file == nil {
			continue
		}
		if !isDue && !file.mayBeEmptied && stored == "" && file.stored != "" && file.stored != absent {
			c.Fatalf("%s was emptied in the store while its writer has it open", name)
		}
		if isDue || stored != file.stored {
			file.mayOverwrite, file.mayBeHidden, file.mayBeEmptied = false, false, false
			for _, d := range c.findWriters(file) {
				d.hasEqualChanges = false
			}
		}
		file.isHidden = file.isHidden && file.mayBeHidden
		file.stored = stored
		if stored == local {
			file.isBeingOverwritten = false
			c.clearChanges(file)
		}
	}
}

func (c *comparison) clearChanges(file *modelFile) {
	for _, d := range c.findWriters(file) {
		d.hasChanges, d.writers = false, nil
	}
}

var staleRead = callResult{Errno: unix.ESTALE, Number: -1}

func (c *comparison) allowStaleReads(file *modelFile) {
	for _, d := range c.descriptors {
		if d.file == file && !d.isWriter {
			d.allowedReads = append(d.allowedReads, staleRead)
		}
	}
}

func (c *comparison) openFile(a *agent, name string) {
	flags := pick(c, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR)
	isWriter := flags != unix.O_RDONLY
	if isWriter {
		flags |= pick(c, 0, unix.O_TRUNC, unix.O_APPEND)
	}
	flags |= pick(c, 0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT|unix.O_EXCL)
	local, mounted := c.call(&descriptor{agent: a}, systemCall{Operation: "open", Name: name, Flags: flags}, false)
	c.checkError(mounted.Errno, local.Errno)
	if local.Errno != 0 {
		return
	}
	file, isCreated := c.files[name], c.files[name] == nil
	if isCreated {
		file = &modelFile{name: name, stored: absent, isExclusive: flags&unix.O_EXCL != 0}
		c.files[name] = file
	}
	if flags&unix.O_TRUNC != 0 || (isCreated && (file.isExclusive || flags&(unix.O_APPEND|unix.O_RDWR) == 0)) {
		file.mayBeHidden, file.isHidden = true, true
	}
	if flags&unix.O_TRUNC != 0 && file.stored != absent && file.stored != "" {
		file.isBeingOverwritten = true
		c.clearChanges(file)
		c.allowStaleReads(file)
	}
	open := &modelOpen{file: file, isWriter: isWriter || isCreated, hasChanges: isCreated || flags&unix.O_TRUNC != 0}
	if isWriter {
		file.changeCount++
	}
	open.changeCountAtOpen, open.hadWriterAtOpen = file.changeCount, len(c.findWriters(file)) > 0
	open.accessMode, open.opener = flags&unix.O_ACCMODE, a
	open.isOverwrite = flags&unix.O_TRUNC != 0 && flags&unix.O_EXCL == 0
	file.mayOverwrite = file.mayOverwrite || open.isOverwrite
	d := &descriptor{open, a, local.Number, mounted.Number}
	c.descriptors = append(c.descriptors, d)
	// A read-only open reads the stored version, unless the file is being written and not overwritten.
	mayBePinned := !open.isWriter && (len(c.findWriters(file)) == 0 || file.isBeingOverwritten)
	if mayBePinned {
		open.allowedReads = []callResult{{Number: len(file.stored), Data: file.stored}}
	}
	c.read(d)
	if mayBePinned {
		open.allowedReads = append(open.allowedReads, staleRead)
	}
	c.checkStore()
}

func (c *comparison) read(d *descriptor) {
	local, mounted := c.call(d, systemCall{Operation: "read"}, false)
	if mounted != local && !slices.Contains(d.allowedReads, mounted) {
		c.Fatalf("read gave %#v, expected %#v or one of %#v", mounted, local, d.allowedReads)
	}
	if len(d.allowedReads) == 0 {
		c.compare(d, systemCall{Operation: "fstat"}, false)
	}
}

func (c *comparison) change(d *descriptor, call systemCall) {
	if c.compare(d, call, false) {
		d.hasChanges, d.writers = true, append(d.writers, d.agent)
		d.hasEqualChanges = d.hasEqualChanges || (d.file.name != "" && c.readLocal(d.file.name) == d.file.stored)
		d.file.mayOverwrite = d.file.mayOverwrite || d.isOverwrite
	}
	c.checkStore()
}

func (c *comparison) moveFile(a *agent, call systemCall, hasFault bool) {
	if c.compare(&descriptor{agent: a}, call, hasFault) && call.Name != call.NewName {
		if replaced := c.files[call.NewName]; replaced != nil {
			replaced.name = ""
		}
		file := c.files[call.Name]
		delete(c.files, call.Name)
		file.name, c.files[call.NewName] = call.NewName, file
		c.checkStore(file)
		return
	}
	c.checkStore()
}

func (c *comparison) forkWithDescriptors(parent *agent) {
	inherited, call := c.findDescriptors(func(d *descriptor) bool { return d.agent == parent }), systemCall{Operation: "fork"}
	for _, d := range inherited {
		d.file.isHidden = false
		c.allowTruncation(d) // The child closes duplicates before its exec.
		call.Inherited = append(call.Inherited, d.local, d.mounted)
	}
	result := c.callOnMount(&descriptor{agent: parent}, call)
	c.checkError(result.Errno, unix.Errno(0))
	child := c.acceptAgent(c.listener, result.Number)
	c.agents = append(c.agents, child)
	for _, d := range inherited {
		c.descriptors = append(c.descriptors, &descriptor{d.modelOpen, child, d.local, d.mounted})
	}
	c.checkStore()
}

// allowTruncation precedes a close of d. A sidecar finds no duplicate, and no mount can tell one from a descriptor of another
// open in the same mode.
func (c *comparison) allowTruncation(d *descriptor) {
	isAlike := func(other *descriptor) bool {
		return other.modelOpen != d.modelOpen && other.accessMode == d.accessMode
	}
	isInDoubt := c.isSidecar || slices.ContainsFunc(c.findWriters(d.file), isAlike)
	if d.isWriter && isInDoubt && d.file.name != "" && c.readLocal(d.file.name) == "" {
		d.file.mayBeEmptied = true
	}
}

// removeDescriptor prepares the close of d. On the mount, that of a read-only one may keep the process's locks.
func (c *comparison) removeDescriptor(d *descriptor) {
	if !d.isWriter {
		c.compare(d, systemCall{Operation: "process lock", Flags: unix.F_UNLCK}, false)
	}
	d.file.isHidden = false
	c.allowTruncation(d)
	c.descriptors = c.findDescriptors(func(other *descriptor) bool { return other != d })
}

// checkClosed checks that the store holds what the closing process has written, and everything that was written
// through an open whose last descriptor is closed.
func (c *comparison) checkClosed(closed ...*descriptor) {
	c.Helper()
	var synced []*modelFile
	for _, d := range closed {
		isLast := len(c.findDuplicates(d.modelOpen)) == 0
		if d.file.name == "" {
			continue
		}
		mayAwaitContent := !c.isSidecar && (d.file.mayOverwrite || d.agent != d.opener)
		isEmptied := c.readLocal(d.file.name) == "" && (d.file.stored != absent || mayAwaitContent)
		d.file.mayBeEmptied = d.file.mayBeEmptied || (isLast && isEmptied && d.hasEqualChanges)
		if !d.hasChanges {
			continue
		}
		if isEmptied { // None of the bytes that this process has written remain.
			d.writers = slices.DeleteFunc(d.writers, func(a *agent) bool { return a == d.agent })
		}
		// Only a close that a writer has ahead of it excuses another process's. The model loses the writers of equal bytes.
		isDue := slices.Contains(d.writers, d.agent) || (len(d.writers) == 0 && !d.hasEqualChanges)
		if isLast || (!isEmptied && isDue) {
			synced = append(synced, d.file)
		}
	}
	c.checkStore(synced...)
}

// removeAgent prepares the end of a, whose descriptors are closed.
func (c *comparison) removeAgent(a *agent, closed []*descriptor, cause string) {
	for _, d := range closed {
		c.removeDescriptor(d)
	}
	c.agents = slices.DeleteFunc(c.agents, func(other *agent) bool { return other == a })
	c.hasAgentExited = true
	c.trace = append(c.trace, fmt.Sprintf("process %d: %s", a.pid, cause))
}

func (c *comparison) exitAgent(a *agent) {
	closed := c.findDescriptors(func(d *descriptor) bool { return d.agent == a })
	c.removeAgent(a, closed, "exit")
	a.exit()
	c.checkClosed(closed...)
}

func (c *comparison) closeDescriptor(d *descriptor, hasFault bool) {
	// testFailedTruncation covers the faults at the close of an emptied file.
	hasFault = hasFault && d.file.name != "" && c.readLocal(d.file.name) != ""
	c.removeDescriptor(d)
	discardCount, repetitionCount := 0, 0
	if hasFault {
		discardCount, repetitionCount = c.countDiscards(), c.countLogLines("stored changes")
	}
	_, mounted := c.call(d, systemCall{Operation: "close"}, hasFault)
	if hasFault && mounted.Errno == unix.EIO {
		// The store may still apply the first attempt. Only the upload of an existing file is repeated.
		if c.countLogLines("stored changes") > repetitionCount && d.file.stored != absent {
			c.checkStore(d.file)
			return
		}
		if c.isCreationLost(d.file) {
			c.recoverFromLostResponse(d.file, discardCount)
			c.checkStore(d.file)
			return
		}
		c.recoverFromFailedClose(d, discardCount)
		return
	}
	c.checkError(mounted.Errno, unix.Errno(0))
	c.checkClosed(d)
}

// recoverFromFailedClose checks that any remaining writer can still store every byte. Without one, the store must hold
// the previous or the new content, which becomes that of the local file.
func (c *comparison) recoverFromFailedClose(d *descriptor, discardCount int) {
	duplicates, writers, name := c.findDuplicates(d.modelOpen), c.findWriters(d.file), d.file.name
	for _, duplicate := range duplicates {
		c.closeDescriptor(duplicate, false)
	}
	if len(duplicates) == 0 && len(writers) > 0 {
		c.compare(writers[0], systemCall{Operation: "fsync"}, false)
	}
	if len(writers) == 0 {
		c.waitUntil("the mount has logged the loss", func() bool { return c.countDiscards() > discardCount })
		if stored := c.readStored(name); stored == d.file.stored && stored != absent {
			c.check(os.WriteFile(filepath.Join(c.localRoot, name), []byte(stored), 0o644))
		} else if stored == d.file.stored {
			c.check(os.Remove(filepath.Join(c.localRoot, name)))
			delete(c.files, name)
		}
		for _, reader := range c.findDescriptors(func(other *descriptor) bool { return other.file == d.file }) {
			c.closeDescriptor(reader, false)
		}
	}
	c.checkStore(d.file)
}
