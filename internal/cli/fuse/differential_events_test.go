//go:build fuse

package fuse_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/object"
)

// runEvent runs the operations that involve a second mount, the directory or a death, and returns false for any other.
func (c *comparison) runEvent(operation string, a *agent, name, data string) bool {
	switch operation {
	case "remote-read":
		c.checkEqual(name+" on the second mount", c.readFile(c.getRemotePath(name)), c.readStored(name))
	case "remote-write":
		c.writeRemotely(name, "remote"+data)
	case "remote-unlink":
		c.unlinkRemotely(name)
	case "rename-directory":
		c.renameDirectory()
	case "kill":
		c.killAgent(a)
	default:
		return false
	}
	c.checkStore()
	local, err := os.Open(c.localRoot)
	c.check(err)
	defer local.Close()
	c.checkEqual("the listing of the open directory", c.listOpenDirectory(c.directory), c.listOpenDirectory(local))
	return true
}

func (c *comparison) getRemotePath(name string) string {
	return filepath.Join(c.secondRoot, c.getObjectPath(name).Key())
}

// resetToStored makes the local file what the store holds.
func (c *comparison) resetToStored(name string) {
	stored := c.readStored(name)
	if stored == absent {
		c.check(os.Remove(filepath.Join(c.localRoot, name)))
		delete(c.files, name)
		return
	}
	c.check(os.WriteFile(filepath.Join(c.localRoot, name), []byte(stored), 0o644))
	if c.files[name] == nil {
		c.files[name] = &modelFile{}
	}
	*c.files[name] = modelFile{name: name, stored: stored}
}

// closeFile closes every descriptor of file, and reports whether any close has failed, with one of allowedErrors.
func (c *comparison) closeFile(file *modelFile, allowedErrors ...unix.Errno) (hasFailed bool) {
	for _, d := range c.findDescriptors(func(d *descriptor) bool { return d.file == file }) {
		c.removeDescriptor(d)
		if _, mounted := c.call(d, systemCall{Operation: "close"}, false); mounted.Errno != 0 {
			hasFailed = true
			if !slices.Contains(allowedErrors, mounted.Errno) {
				c.Fatalf("close gave %v, expected success or one of %v", mounted.Errno, allowedErrors)
			}
		}
	}
	return hasFailed
}

// recoverFromLostResponse follows an exclusive creation that was applied and has failed. The mount cannot tell that
// version from another client's, so no remaining writer may replace it.
func (c *comparison) recoverFromLostResponse(file *modelFile, discardCount int) {
	applied := c.readStored(file.name)
	if len(c.findWriters(file)) > 0 && !c.closeFile(file, unix.EIO) {
		c.Fatal("every close succeeded after an upload with an unknown outcome")
	}
	c.closeFile(file)
	c.waitUntil("the mount has logged the failure", func() bool { return c.countDiscards() > discardCount })
	c.checkStored(file.name, applied)
}

// writeRemotely overwrites a file on the second mount. Its writers on the first are then closed, and may replace that
// version only with changes made through O_TRUNC. Otherwise they must fail if they have changes.
func (c *comparison) writeRemotely(name, data string) {
	file, local := c.files[name], c.readLocal(name)
	writers, discardCount := c.findWriters(file), c.countDiscards()
	if len(writers) > 0 && local == "" {
		return // Which of a truncation and the write is later depends on earlier closes: see testTruncationKeepsLaterWrite.
	}
	c.trace = append(c.trace, "second mount: write "+name)
	c.check(os.WriteFile(c.getRemotePath(name), []byte(data), 0o644))
	expected := data
	if len(writers) > 0 {
		hasChanges := slices.ContainsFunc(writers, func(d *descriptor) bool { return d.hasChanges })
		switch {
		case c.closeFile(file, unix.ESTALE, unix.EEXIST):
			c.waitUntil("the mount has logged the loss", func() bool { return c.countDiscards() > discardCount })
		case file.mayOverwrite && (hasChanges || c.readStored(name) == local):
			expected = local
		case hasChanges:
			c.Fatalf("every close of the changes to %s succeeded after another client's write", name)
		}
	}
	c.checkStored(name, expected)
	for _, reader := range c.findDescriptors(func(d *descriptor) bool { return d.file == file }) {
		reader.allowedReads = append(reader.allowedReads, callResult{Number: len(local), Data: local}, staleRead)
	}
	c.resetToStored(name)
	c.checkMounted(name, expected)
}

func (c *comparison) unlinkRemotely(name string) {
	if file := c.files[name]; file != nil && len(c.findDescriptors(func(d *descriptor) bool { return d.file == file })) == 0 {
		c.trace = append(c.trace, "second mount: unlink "+name)
		// An upload whose response was lost counts as a direct write, which a mount removes only after reading it.
		c.checkEqual(name+" on the second mount", c.readFile(c.getRemotePath(name)), c.readStored(name))
		c.check(unix.Unlink(c.getRemotePath(name)))
		c.resetToStored(name)
		c.checkMounted(name, absent)
	}
}

// renameDirectory renames the directory of all files, alternately to a new name and back.
func (c *comparison) renameDirectory() {
	rename := func(path string) string {
		if original, isRenamed := strings.CutSuffix(path, ".renamed"); isRenamed {
			return original
		}
		return path + ".renamed"
	}
	c.trace = append(c.trace, "rename the directory")
	err := unix.Rename(c.root, rename(c.root))
	if errors.Is(err, unix.EIO) {
		c.endStepIfRefused(nil, systemCall{Operation: "rename-directory"})
	}
	c.check(errors.Join(err, unix.Rename(c.localRoot, rename(c.localRoot))))
	for _, name := range fileNames {
		c.checkStored(name, absent)
	}
	c.checkEqual("the old name", c.readFile(c.root), absent)
	c.root, c.localRoot, c.prefix = rename(c.root), rename(c.localRoot), object.Path(rename(strings.TrimSuffix(string(c.prefix), "/"))+"/")
	c.checkStore(slices.Collect(maps.Values(c.files))...)
}

// killAgent is exitAgent by SIGKILL. The store may then keep the previous version of a file that was being overwritten or
// emptied, or is new and empty. It must if the agent was the only writer, and the file is emptied or has not been closed since then.
func (c *comparison) killAgent(a *agent) {
	closed, discardCount := c.findDescriptors(func(d *descriptor) bool { return d.agent == a }), c.countDiscards()
	var abandoned []*modelFile
	mustKeep := map[*modelFile]bool{}
	for _, d := range closed {
		if !d.isWriter || d.file.name == "" || slices.Contains(abandoned, d.file) {
			continue
		}
		isEmpty, hasStoredBytes := c.readLocal(d.file.name) == "", d.file.stored != absent && d.file.stored != ""
		isEmptied := isEmpty && hasStoredBytes
		if isEmptied || (d.file.mayBeHidden && (isEmpty || hasStoredBytes)) {
			abandoned = append(abandoned, d.file)
			isOnlyWriter := !slices.ContainsFunc(c.findWriters(d.file), func(other *descriptor) bool { return other.agent != a })
			mustKeep[d.file] = isOnlyWriter && !c.isSidecar && (isEmptied || d.file.isHidden)
		}
	}
	c.removeAgent(a, closed, "kill")
	c.check(a.kill())
	for _, file := range abandoned {
		c.closeFile(file)
	}
	c.waitUntil("the mount has stored or discarded each file", func() bool {
		isUnstored := func(file *modelFile) bool { return c.readStored(file.name) != c.readLocal(file.name) }
		stored := slices.DeleteFunc(slices.Clone(abandoned), isUnstored)
		return c.countDiscards()-discardCount >= len(abandoned)-len(stored)
	})
	for _, file := range abandoned {
		if mustKeep[file] || c.readStored(file.name) != c.readLocal(file.name) {
			c.checkStored(file.name, file.stored)
		}
		c.resetToStored(file.name)
	}
	c.checkClosed(slices.DeleteFunc(closed, func(d *descriptor) bool { return slices.Contains(abandoned, d.file) })...)
}
