package fuse

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// WriteBackCommand is the subcommand by which the mount's executable must call WriteBack. Its argument is the device number.
const WriteBackCommand = "mount-write-back"

// writeBackMappings returns once the spools have the changes to the mappings of the files at or under source. The caller
// must hold no lock, since the write-back is served like any other request.
//
// The kernel writes nothing back for a RENAME, but does for an open without FOPEN_KEEP_CACHE. A child process makes that
// open: a mount that waited in the kernel for its own replies could not exit after a kill.
func (f *fileSystem) writeBackMappings(source object.Path) error {
	paths := f.paths.listVisible(func(path object.Path, visible *visibleFile) bool {
		return visible.isMapped && (path == source || path.HasPrefix(source+"/"))
	})
	if len(paths) == 0 || !f.canMapDirectFiles {
		return nil
	}
	var names, output bytes.Buffer
	command, root := exec.Command("/proc/self/exe", WriteBackCommand, fmt.Sprint(f.device.Load())), f.MountPoint
	if detachedRoot := f.detachedRoot.Load(); detachedRoot != nil {
		command.ExtraFiles, root = []*os.File{detachedRoot}, "/proc/self/fd/3"
	}
	for _, path := range paths {
		names.WriteString(filepath.Join(root, string(path[len(f.Prefix):])) + "\x00")
	}
	command.Stdin, command.Stderr, command.Env = &names, &output, []string{}
	// The child can wait for a lock that the kernel holds until the rename's reply, and no signal ends that wait.
	result := make(chan error, 1)
	go func() { result <- command.Run() }()
	select {
	case err := <-result:
		if err != nil {
			return fmt.Errorf("%w: %s", err, &output)
		}
		return nil
	case <-time.After(f.Timeout):
		return fmt.Errorf("the write-back has not ended within --timeout (%s)", f.Timeout)
	}
}

// WriteBack is the child process of a rename or a shutdown. It opens and closes each of names, which end in a null byte, and must be on
// the mount with that device number.
func WriteBack(device uint64, names io.Reader) error {
	text, err := io.ReadAll(names)
	if err != nil {
		return err
	}
	for name := range strings.SplitSeq(strings.TrimSuffix(string(text), "\x00"), "\x00") {
		err = errors.Join(err, writeBackFile(device, name))
	}
	return err
}

func writeBackFile(device uint64, name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	actual, err := readDeviceNumber(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err == nil && actual != device {
		return fmt.Errorf("%s is on the device %d, expected the mount's device %d", name, actual, device)
	}
	return err
}
