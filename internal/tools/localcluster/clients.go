package localcluster

import (
	"context"
	"fmt"
	"path/filepath"
	"syscall"
	"time"
)

// NewGateway returns a gateway that is not yet started, and the URL of its S3 endpoint.
func (c *Cluster) NewGateway(name string) (_ *Process, endpoint string, err error) {
	port, err := c.reservePorts()
	if err != nil {
		return nil, "", err
	}
	gateway := c.NewProcess(name, "gateway", "--listen", formatAddress(port), "--admin-listen", formatAddress(port+1))
	gateway.Environment, gateway.ReadyURL = c.Environment(), "http://"+formatAddress(port+1)+"/readyz"
	return gateway, "http://" + formatAddress(port), nil
}

// WaitUntilMounted waits until directory is a mount point, and fails if the process exits first.
func (p *Process) WaitUntilMounted(ctx context.Context, directory string) error {
	for {
		var own, parent syscall.Stat_t
		if syscall.Stat(directory, &own) == nil && syscall.Stat(filepath.Dir(directory), &parent) == nil && own.Dev != parent.Dev {
			return nil
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-p.Exited():
			return fmt.Errorf("%s exited before it mounted %s; %s ends with:\n%s", p.Name, directory, p.LogPath, p.ReadLogTail(2048))
		case <-ctx.Done():
			return fmt.Errorf("%s has not mounted %s: %w", p.Name, directory, ctx.Err())
		}
	}
}

// PinToCores makes the process run under taskset with the list cores, unless that is empty.
func (p *Process) PinToCores(cores string) {
	if cores != "" {
		p.Binary, p.Arguments = "taskset", append([]string{"--cpu-list", cores, p.Binary}, p.Arguments...)
	}
}
