package csi

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/cli/fuse"
)

// isPeerVisible reports whether the other process of connection is in this PID namespace, or in a descendant.
func isPeerVisible(connection *net.UnixConn) (isVisible bool) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			peer, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
			isVisible = err == nil && peer.Pid != 0
		})
	}
	return isVisible
}

// bindUnlessBound makes the mount at source the top one at target. It fails if source is no longer a mount point.
func bindUnlessBound(source, target string, isReadOnly bool, logger *slog.Logger) error {
	root, err := os.OpenFile(source, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer root.Close()
	rootPath := fmt.Sprint("/proc/self/fd/", root.Fd())
	device, rootErr := fuse.ReadDeviceNumber(rootPath)
	parentDevice, parentErr := fuse.ReadDeviceNumber(filepath.Dir(source))
	targetDevice, targetErr := fuse.ReadDeviceNumber(target)
	targetParentDevice, targetParentErr := fuse.ReadDeviceNumber(filepath.Dir(target))
	switch err := errors.Join(rootErr, parentErr, targetErr, targetParentErr); {
	case err != nil:
		return err
	case device == parentDevice:
		return errors.New("the mount process is stopping")
	case device == targetDevice:
		return nil
	case targetDevice != targetParentDevice:
		if err := checkNoInnerMount(targetDevice); err != nil {
			return err
		}
		if !isReadOnly {
			return replaceDeadMount(rootPath, target, device, logger)
		}
	}
	return bindMount(rootPath, target)
}

func bindMount(source, target string) error {
	return os.NewSyscallError("mount --bind", unix.Mount(source, target, "", unix.MS_BIND, ""))
}

// detachAll removes every mount at path, which need not exist.
func detachAll(path string) error {
	for {
		switch err := unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); {
		case errors.Is(err, unix.EINVAL), errors.Is(err, unix.ENOENT):
			return nil
		case err != nil:
			return &os.PathError{Op: "unmount", Path: path, Err: err}
		}
	}
}
