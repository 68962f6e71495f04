package csi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/cli/fuse"
	"github.com/loxbridge/ringcache/internal/object"
)

// mountTimeout is the default of `ringcache mount --timeout`.
const mountTimeout = 30 * time.Second

// mountProcess mounts a volume in its targetDirectory, and binds that to the target path. Only a request to unpublish uncovers
// the target path. After any other end, pods get ENOTCONN there, and never an empty directory of the node that accepts their
// writes. The next process binds its mount on top, which reaches the containers with HostToContainer propagation.
type mountProcess struct {
	targetPath string
	directory  targetDirectory
	logger     *slog.Logger
	volume     volume
	token      atomic.Pointer[string]
	accepted   atomic.Pointer[acceptedRequest]
	// stop is nil before the mount. stopped is closed once fuse.Serve has returned serveErr.
	stop     context.CancelFunc
	stopped  chan struct{}
	serveErr error
}

// acceptedRequest is the request whose key and authority the mount uses. validity ends when another replaces it.
type acceptedRequest struct {
	request
	validity context.Context
	cancel   context.CancelFunc
}

// ServeMount answers the request on first. If that publishes a volume, it serves the volume until it is unpublished or ctx ends.
func ServeMount(ctx context.Context, directory StateDirectory, first *net.UnixConn, logger *slog.Logger) error {
	r, err := readRequest(first)
	if err == nil && r.Volume != nil && !r.Volume.IsReadOnly && !isPeerVisible(first) {
		err = status.Error(codes.FailedPrecondition,
			"the mounter cannot see the processes of other pods, so it would store a killed writer's partial file: it needs hostPID")
	}
	if err != nil {
		sendResponse(first, err)
		return nil
	}
	p := &mountProcess{
		targetPath: r.TargetPath, directory: directory.getTargetDirectory(r.TargetPath), logger: logger.With("target_path", r.TargetPath),
	}
	lock, err := p.lockDirectory()
	if err != nil {
		sendResponse(first, err)
		return nil
	}
	defer lock.Close()
	if r.Volume == nil {
		sendResponse(first, p.unpublish())
		return nil
	}
	listener, err := listenOnSocket(p.directory.getSocket())
	if err == nil {
		err = p.mountVolume(ctx, r)
	}
	if err == nil {
		err = p.bindTarget()
	}
	if err != nil {
		p.stopAndRemoveDirectory()
		_ = os.Remove(p.targetPath) // It stays if it has the mount of an earlier process.
		sendResponse(first, err)
		return nil
	}
	sendResponse(first, nil)
	return p.serveRequests(ctx, listener)
}

// lockDirectory excludes a process that an earlier plugin has started, and that is not listening yet.
func (p *mountProcess) lockDirectory() (*os.File, error) {
	if err := os.MkdirAll(p.directory.getSpoolDirectory(), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(string(p.directory))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, status.Errorf(codes.Aborted, "another process is starting or stopping for %s: %v", p.targetPath, err)
	}
	return lock, nil
}

func (p *mountProcess) newClientConfig(r *request) client.Config {
	config := client.Config{
		Endpoints: r.Cluster.Endpoints, Zone: r.Cluster.Zone, Strict: p.volume.IsStrict, RetryTimeout: mountTimeout,
		AccessKeyID: r.Credentials.AccessKeyID, SecretAccessKey: r.Credentials.SecretAccessKey,
		Role: p.volume.Role, GetToken: func() (string, error) { return *p.token.Load(), nil },
	}
	if p.volume.HasZone {
		config.Zone = p.volume.Zone
	}
	if r.Cluster.UsesTLS {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
		if len(r.Cluster.AuthorityPEM) > 0 {
			config.TLS.RootCAs = x509.NewCertPool()
			config.TLS.RootCAs.AppendCertsFromPEM(r.Cluster.AuthorityPEM)
		}
	}
	return config
}

// updateCredentials makes the mount use the token, key and authority of r. It tries a changed key or authority
// first, so that a wrong one does not end a working volume.
func (p *mountProcess) updateCredentials(ctx context.Context, r request) error {
	p.token.Store(&r.Credentials.Token)
	previous := p.accepted.Load()
	if r.Credentials.AccessKeyID == previous.Credentials.AccessKeyID && r.Credentials.SecretAccessKey == previous.Credentials.SecretAccessKey &&
		bytes.Equal(r.Cluster.AuthorityPEM, previous.Cluster.AuthorityPEM) {
		return nil
	}
	c, err := client.Dial(ctx, p.newClientConfig(&r))
	if err != nil {
		return toStatus(err)
	}
	p.acceptRequest(r)
	return c.Close()
}

func (p *mountProcess) acceptRequest(r request) {
	validity, cancel := context.WithCancel(context.Background())
	if previous := p.accepted.Swap(&acceptedRequest{r, validity, cancel}); previous != nil {
		previous.cancel()
	}
}

func (p *mountProcess) mountVolume(ctx context.Context, r request) error {
	p.volume, p.logger = *r.Volume, p.logger.With("pod", r.Pod, "prefix", "s3://"+r.Volume.Prefix)
	p.token.Store(&r.Credentials.Token)
	if err := createMountPoint(p.directory.getMountPoint()); err != nil {
		return err
	}
	p.acceptRequest(r)
	config := p.newClientConfig(&r)
	config.Reload = func() (client.Config, context.Context) {
		accepted := p.accepted.Load()
		return p.newClientConfig(&accepted.request), accepted.validity
	}
	c, err := client.Dial(ctx, config)
	if err != nil {
		return toStatus(err)
	}
	mounted := make(chan struct{})
	ctx, p.stop = context.WithCancel(ctx)
	p.stopped = make(chan struct{})
	go func() {
		defer close(p.stopped)
		defer c.Close()
		// Only the pod and root can reach the target path, and the pod can run as any user.
		p.serveErr = fuse.Serve(ctx, fuse.Config{
			Client: c, Prefix: object.Path(p.volume.Prefix), MountPoint: p.directory.getMountPoint(), SpoolDirectory: p.directory.getSpoolDirectory(),
			Timeout: mountTimeout, AllowsOtherUsers: true, IsReadOnly: p.volume.IsReadOnly, Logger: p.logger,
		}, func() { close(mounted) })
	}()
	select {
	case <-mounted:
		p.logger.Info("mounted", "pid", os.Getpid())
		return nil
	case <-p.stopped:
		return toStatus(errors.Join(errors.New("cannot mount"), p.serveErr))
	}
}

func toStatus(err error) error {
	if errors.Is(err, object.ErrAccessDenied) {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return status.Error(codes.Internal, err.Error())
}

// createMountPoint sends no request to a mount at path, which may be dead.
func createMountPoint(path string) error {
	if err := os.Mkdir(path, 0o750); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (p *mountProcess) bindTarget() error {
	if err := createMountPoint(p.targetPath); err != nil {
		return err
	}
	return bindUnlessBound(p.directory.getMountPoint(), p.targetPath, p.volume.IsReadOnly, p.logger)
}

func (p *mountProcess) serveRequests(ctx context.Context, listener *net.UnixListener) error {
	go func() {
		<-p.stopped
		listener.Close()
	}()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return p.serveErr
		}
		if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		r, err := readRequest(connection)
		switch {
		case err != nil:
		case r.Volume == nil:
			sendResponse(connection, p.unpublish())
			continue
		case *r.Volume != p.volume:
			err = status.Errorf(codes.AlreadyExists, "%s is published with other settings", p.targetPath)
		default:
			err = cmp.Or(p.updateCredentials(ctx, r), p.bindTarget())
		}
		sendResponse(connection, err)
	}
}

// unpublish returns once the files that the pod has closed are stored.
func (p *mountProcess) unpublish() error {
	if err := detachAll(p.targetPath); err != nil {
		return err
	}
	p.stopAndRemoveDirectory()
	if err := os.Remove(p.targetPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// stopAndRemoveDirectory removes nothing recursively: the spool can have the only copy of a file whose upload has failed.
func (p *mountProcess) stopAndRemoveDirectory() {
	if p.stop != nil {
		p.stop()
		<-p.stopped
	}
	failure := detachAll(p.directory.getMountPoint())
	for _, path := range []string{p.directory.getSocket(), p.directory.getMountPoint(), p.directory.getSpoolDirectory(), string(p.directory)} {
		if err := os.Remove(path); failure == nil && !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
	}
	if failure != nil {
		p.logger.Warn("the mount's directory stays", "error", failure)
	}
}
