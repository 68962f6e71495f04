package csi

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A container's readOnly is a flag of its own copy of a mount, and CSI does not pass it to the plugin. A bind that propagates into
// the container has the flags of its source instead, and a later change of flags does not propagate. So a replacement arrives
// read-only in every mount namespace, and each copy is then made writable if the first mount below it is. A failure leaves a
// copy read-only, never writable.

// fuseMountFlags are those of a new FUSE mount. A remount clears each one that it does not name.
const fuseMountFlags = unix.MS_NOSUID | unix.MS_NODEV

// mountPointUnescaper reverses the escapes of /proc/PID/mountinfo.
var mountPointUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// replaceDeadMount binds the writable mount at source, which has the given device number, over the mounts at target.
func replaceDeadMount(source, target string, device uint64, logger *slog.Logger) error {
	if err := setMountFlags(source, fuseMountFlags|unix.MS_RDONLY); err != nil {
		return err
	}
	if err := errors.Join(bindMount(source, target), setMountFlags(source, fuseMountFlags)); err != nil {
		return err
	}
	// An error would end this process, and with it the reads of every container.
	if err := restoreWriteAccess(formatDevice(device)); err != nil {
		logger.Error("the new mount stays read-only for some writers, until their pod is replaced", "error", err)
	}
	return nil
}

func formatDevice(device uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
}

// checkNoInnerMount fails if a bind over the dead mount with that device number would propagate over another mount, whose path
// would then lead into the bucket. A dead mount resolves no name, so it gets no further inner mount after this check.
func checkNoInnerMount(device uint64) error {
	var innerMountPoint string
	err := visitMountNamespaces(func(_ int, mounts []*procfs.MountInfo) error {
		for _, dead := range mounts {
			isPropagatedTo := dead.OptionalFields["master"] != "" || dead.OptionalFields["shared"] != ""
			if dead.MajorMinorVer != formatDevice(device) || dead.Root != "/" || !isPropagatedTo {
				continue
			}
			for _, inner := range mounts {
				if inner.ParentID == dead.MountID && inner.MountPoint != dead.MountPoint {
					innerMountPoint = mountPointUnescaper.Replace(inner.MountPoint)
				}
			}
		}
		return nil
	})
	if innerMountPoint != "" {
		return status.Errorf(codes.FailedPrecondition,
			"the volume's mount has died, and a new one would hide a container's mount at %q: restart the container", innerMountPoint)
	}
	return err
}

func setMountFlags(path string, flags uintptr) error {
	return os.NewSyscallError("mount -o remount,bind", unix.Mount("", path, "", unix.MS_REMOUNT|unix.MS_BIND|flags, ""))
}

func restoreWriteAccess(majorMinor string) error {
	return visitMountNamespaces(func(threadID int, mounts []*procfs.MountInfo) error {
		return restoreCopies(threadID, mounts, majorMinor)
	})
}

// visitMountNamespaces visits the mount namespace of every thread. The first is the node's, from which new containers copy.
// After an error, it repeats the visit with the namespace's next thread.
func visitMountNamespaces(visit func(threadID int, mounts []*procfs.MountInfo) error) error {
	processes, err := procfs.AllProcs()
	if err != nil {
		return err
	}
	// results has an entry for each namespace and root directory, which limits the mounts that a thread lists.
	results := map[[2]string]error{}
	for _, process := range processes {
		threads, _ := procfs.AllThreads(process.PID) // It can have exited.
		for _, thread := range threads {
			namespace, namespaceErr := os.Readlink(getProcPath(thread.PID, "ns/mnt"))
			root, rootErr := thread.RootDir()
			view := [2]string{namespace, root}
			if result, isVisited := results[view]; namespaceErr != nil || rootErr != nil || (isVisited && result == nil) {
				continue
			}
			if mounts, err := procfs.GetProcMounts(thread.PID); err == nil {
				results[view] = visit(thread.PID, mounts)
			} else if errors.Is(err, procfs.ErrFileParse) {
				results[view] = err
			}
		}
	}
	for _, result := range results {
		err = errors.Join(err, result)
	}
	return err
}

func getProcPath(threadID int, name string) string { return fmt.Sprintf("/proc/%d/%s", threadID, name) }

// restoreCopies goes by the first mount of a stack, because an earlier process can have died before it restored its own copy.
func restoreCopies(threadID int, mounts []*procfs.MountInfo, majorMinor string) (err error) {
	byID := make(map[int]*procfs.MountInfo, len(mounts))
	for _, mount := range mounts {
		byID[mount.MountID] = mount
	}
	for _, mount := range mounts {
		if mount.MajorMinorVer != majorMinor {
			continue
		}
		first := mount
		for below := byID[first.ParentID]; below != nil && below != first && below.MountPoint == mount.MountPoint &&
			below.FSType == mount.FSType; below = byID[first.ParentID] {
			first = below
		}
		if _, isWritable := first.Options["rw"]; isWritable && first != mount {
			if failure := makeWritable(threadID, mount); failure != nil {
				err = errors.Join(err, fmt.Errorf("%q of thread %d: %w", mount.MountPoint, threadID, failure))
			}
		}
	}
	return err
}

// makeWritable changes no other mount, even if the container has renamed or linked a part of the path.
func makeWritable(threadID int, mount *procfs.MountInfo) error {
	root, err := os.OpenFile(getProcPath(threadID, "root")+mountPointUnescaper.Replace(mount.MountPoint), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer root.Close()
	info, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", root.Fd()))
	if err != nil {
		return err
	}
	if !strings.Contains(string(info), fmt.Sprintf("\nmnt_id:\t%d\n", mount.MountID)) {
		return fmt.Errorf("the path does not lead to mount %d", mount.MountID)
	}
	namespace, err := os.Open(getProcPath(threadID, "ns/mnt"))
	if err != nil {
		return err
	}
	defer namespace.Close()
	// mount changes only the caller's namespace, which a thread can leave once it has its own working directory.
	return runOnDisposableThread(func() error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS); err != nil {
			return os.NewSyscallError("setns", err)
		}
		if err := root.Chdir(); err != nil {
			return err
		}
		return setMountFlags(".", fuseMountFlags)
	})
}

// runOnDisposableThread runs action on a thread that then exits. Go never ends the main thread, which would keep a namespace alive.
func runOnDisposableThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			result <- action()
			return
		}
		defer runtime.UnlockOSThread()
		result <- runOnDisposableThread(action)
	}()
	return <-result
}
