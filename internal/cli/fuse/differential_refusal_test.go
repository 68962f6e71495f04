//go:build fuse

package fuse_test

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// A small file has two ETags. Once the store has left a request for each unknown, a worker must refuse those bytes at that key
// (TestKnownIssueTwoFailedDeletesBlockEqualBytes). The differential test accepts that refusal, and no other.

var refusalPattern = regexp.MustCompile(`every part layout of s3://(\S+) with these bytes`)

// storedVersion is what a failed request can name.
type storedVersion struct {
	path    object.Path
	content string
}

// refusalModel is the part of a comparison that judges refusals.
type refusalModel struct {
	// faultCounts counts the calls in which the store has failed a request for each version.
	faultCounts map[storedVersion]int
	// knownRefusalCount is the number of refusals in the mount's log before the current step.
	knownRefusalCount int
	isRecovering      bool
	// hasAgentExited is set if a process has exited in the current step, whose closes report no error.
	hasAgentExited bool
}

// refusal is the panic that ends a step whose call the mount has refused. The local file system does not get that call.
type refusal struct {
	paths []object.Path
	call  systemCall
	// d is nil unless call has failed with EIO.
	d *descriptor
}

// listRefusals returns the path of each refusal that the mount has logged for the directory, under either of its names.
func (c *comparison) listRefusals() (paths []object.Path) {
	directory := strings.TrimSuffix(strings.TrimSuffix(string(c.prefix), "/"), ".renamed")
	for _, match := range refusalPattern.FindAllStringSubmatch(c.readFile(c.mount.LogPath), -1) {
		if strings.HasPrefix(match[1], directory+"/") || strings.HasPrefix(match[1], directory+".renamed/") {
			paths = append(paths, object.Path(match[1]))
		}
	}
	return paths
}

// injectFault installs fault for call. The result removes it, and counts it if it has failed a request.
func (c *comparison) injectFault(d *descriptor, call systemCall, fault emulator.Fault) (remove func()) {
	names := []string{call.Name}
	if d.modelOpen != nil {
		names = []string{d.file.name}
	} else if call.Operation == "rename" && slices.Contains(fault.Operations, "CopyObject") {
		names = append(names, call.NewName)
	}
	versions := map[storedVersion]bool{}
	recordVersions := func() {
		for _, name := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "" }) {
			versions[storedVersion{c.getObjectPath(name), c.readStored(name)}] = true
		}
	}
	recordVersions()
	if call.Operation == "rename" { // It stores its source before it deletes that.
		versions[storedVersion{c.getObjectPath(call.Name), c.readLocal(call.Name)}] = true
	}
	id, err := c.control.AddFault(c.Context(), fault)
	c.check(err)
	return func() {
		status, err := c.control.GetFault(context.Background(), id)
		c.check(err)
		c.clearFaults()
		if status.TriggerCount > 0 {
			recordVersions()
			for version := range versions {
				c.faultCounts[version]++
			}
		}
	}
}

// endStepIfRefused follows a result that differs from the local file system's.
func (c *comparison) endStepIfRefused(d *descriptor, call systemCall) {
	if paths := c.listRefusals(); !c.isRecovering && len(paths) > c.knownRefusalCount {
		panic(refusal{slices.Compact(slices.Sorted(slices.Values(paths[c.knownRefusalCount:]))), call, d})
	}
}

func (c *comparison) runRefusableStep(step func()) {
	c.hasAgentExited = false
	for version, count := range c.faultCounts {
		if count >= 2 && version.content != absent { // Otherwise no refusal is accepted, whichever step it belongs to.
			c.knownRefusalCount = len(c.listRefusals())
			break
		}
	}
	defer func() {
		if value := recover(); value != nil {
			refused, ok := value.(refusal)
			if !ok {
				panic(value)
			}
			c.recoverFromRefusal(refused)
		}
	}()
	step()
}

// recoverFromRefusal requires two faults for the bytes of each refused key. That key must hold its previous or its new content,
// which becomes that of the local file. Every other file is checked as after any step.
func (c *comparison) recoverFromRefusal(r refusal) {
	c.isRecovering = true
	defer func() { c.isRecovering = false }()
	c.Logf("the workers refuse %v", r.paths)
	if r.call.Operation == "close" {
		c.checkError(c.callAgent(r.d.agent, systemCall{Operation: "close", Descriptor: r.d.local}).Errno, unix.Errno(0))
	}
	for _, name := range fileNames { // A rename first stores its sources.
		if file := c.files[name]; file != nil && (r.call.Operation == "rename-directory" || (r.call.Operation == "rename" && name == r.call.Name)) {
			file.mayBeEmptied = true
		}
	}
	for _, path := range r.paths {
		name := string(path[strings.LastIndex(string(path), "/")+1:])
		contents := []string{c.readLocal(name)}
		if r.call.Operation == "rename" && name == r.call.NewName {
			contents = append(contents, c.readLocal(r.call.Name))
		} else if r.call.Operation == "truncate" && name == r.call.Name {
			contents = append(contents, (contents[0] + strings.Repeat("\x00", int(r.call.Length)))[:r.call.Length])
		}
		if !slices.ContainsFunc(contents, func(content string) bool {
			return content != absent && c.faultCounts[storedVersion{path, content}] >= 2
		}) {
			c.Fatalf("%s was refused, but the store has not failed two requests for any of %q: %v", path, contents, c.faultCounts)
		}
		if path != c.getObjectPath(name) { // The destination of the directory's rename.
			continue
		}
		previous := absent
		if file := c.files[name]; file != nil {
			previous = file.stored
			c.closeFile(file, unix.EIO, unix.ESTALE)
		}
		stored := c.readStored(name)
		if stored != previous && (stored == absent || !slices.Contains(contents, stored)) {
			c.Fatalf("after the refusal %s has %q, expected %q or one of %q", path, stored, previous, contents)
		}
		c.waitUntil("the mount serves the stored version", func() bool { return c.readFile(c.getPath(name)) == stored })
		if stored != absent || c.files[name] != nil {
			c.resetToStored(name)
		}
	}
	c.checkStore()
}
