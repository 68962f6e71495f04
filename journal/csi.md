# Mounts that outlast the CSI plugin

A FUSE mount ends with its process, and a container runtime kills every process of a container. The mount also reads the closing process in `/proc`, or it stores a killed writer's partial file.

| Where the mount runs | Result |
|---|---|
| In the plugin's container | Every upgrade or crash of the plugin breaks all pods of the node. |
| A sidecar in the tenant's pod | It needs an admission webhook, and a shared PID namespace in every pod. |
| A pod per mount, created by the plugin | It needs client-go, and the right to create privileged pods on every node. |
| A systemd unit, or a process that leaves its cgroup | It depends on the host's distribution, and escapes Kubernetes' accounting. |
| **A second DaemonSet with `hostPID` and `OnDelete`** | Chosen. The plugin has no privilege and no state. |

That moves the risk to the mounter, so it does nothing but start a process with each connection as its standard input. Each mount is a process with its own socket, so a crash costs one volume.
Requests are JSON on those sockets, which keeps attributes and secrets out of arguments, variables and files. The cost: mounts keep their release until the node is drained.

A mounter without `hostPID` would silently lose the protection. Comparing its namespace with the initial one fails where nodes are containers. It asks instead whether it can see the plugin's PID (`SO_PEERCRED`), and otherwise refuses writable volumes.

## A dead mount must not become an empty directory

The first plan was to mount on the target path. `ringcache mount` unmounts on SIGTERM, and detaches a dead mount before it mounts again. A container that started in between would get an empty directory of the node: an empty dataset, and writes
that succeed and are lost. So the volume is mounted in a private directory and bound to the target. A dead bind stays, and the next one goes on top, which also propagates into running containers. For the same reason, a process that is stopping
refuses to bind its directory again.

## A container's read-only flag

A runtime applies a container's `readOnly` to its own copy of the mount, and `NodePublishVolume` has only the volume's flag. A bind that propagates takes the flags of its source (`clone_mnt`),
and a remount changes one copy, in the caller's namespace (`do_reconfigure_mnt`). So the replacement of a dead mount was writable in every container. Kubernetes allows `recursiveReadOnly` only without propagation.

| Option | Result |
|---|---|
| Keep the FUSE connection across the death of its process | The new process would need the old one's inodes and handles, and the mounter can die too. Not built. |
| Remount read-only in the containers afterwards | It leaves a writable interval, and a failure leaves the access. |
| Do not propagate | Every container would have to restart, and uncovering the target exposes an empty directory. |
| **Bind read-only, then remount each copy whose first mount is writable** | Chosen. A thread enters each namespace that has such a copy, which `hostPID` makes visible. |

The first mount of the stack decides, so a process that dies halfway leaves nothing for the next to inherit. The errors are on the safe side: a writer gets `EROFS` until its remount.
It keeps that if it starts before the node's own remount, or has a user namespace, where the kernel locks the flag. Neither was run.

## Tests

csi-sanity skips every real mount unless the driver has a controller. One that only names prefixes cannot pass the controller tests, which need state. The test answers those calls in a client interceptor, and runs the node and identity
tests: 13 pass, with 3 real mounts, and 18 are skipped for capabilities that the plugin lacks.

The killed writer's test first failed 7 of 20 runs. Its writer read a FIFO from the pod's first process, whose descriptors close before the kernel kills the rest. The writer saw the end of its input and closed its file, which is rightly stored.
Without any mount, a reader saw that EOF in 22 of 100 kills. The same can happen to a real pipeline, on a host too. The input now comes from outside the pod.

A new mount namespace copies other tests' FUSE mounts and keeps them alive, so the test detaches those first.

No kubelet has run. Its behavior is taken from its documentation and issue tracker. Releases before mid-2026 remove the target directory after a failed repeated publish, which the remaining bind should prevent.

## Cost

| | Binary | Compile time, CPU seconds |
|---|---|---|
| Before | 51.7 MB | About 300 from an empty cache |
| `go-jose` | +0.4 MB | +4 |
| gRPC and the CSI types | +3.9 MB | +24 |
| csi-sanity, for tests only | | +51 |

The binary has no Kubernetes library. Package initialization, which every command pays, grew from 11.4 to 14.3 ms (medians of 30 on a busy machine).
