package csi

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Plugin implements the identity and node services.
type Plugin struct {
	spec.UnimplementedIdentityServer
	spec.UnimplementedNodeServer

	Name, Version, NodeID string
	StateDirectory        StateDirectory
	// LoadCluster runs for each request, so that new mounts get a renewed authority.
	LoadCluster func() (Cluster, error)
	Logger      *slog.Logger

	// busyTargets has the target paths with a request in progress.
	busyTargets sync.Map
}

// Serve answers on the Unix socket at path until ctx ends.
func (p *Plugin) Serve(ctx context.Context, path string) error {
	listener, err := listenOnSocket(path)
	if err != nil {
		return err
	}
	server := grpc.NewServer()
	spec.RegisterIdentityServer(server, p)
	spec.RegisterNodeServer(server, p)
	defer context.AfterFunc(ctx, server.Stop)()
	p.Logger.Info("CSI plugin started", "name", p.Name, "socket", path)
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// listenOnSocket replaces the socket of an earlier process. It leaves the file at the end, when that can be a successor's.
func listenOnSocket(path string) (*net.UnixListener, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		_ = os.Remove(path) // ListenUnix reports a file that stays.
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	return listener, os.Chmod(path, 0o600)
}

// GetPluginInfo implements spec.IdentityServer.
func (p *Plugin) GetPluginInfo(context.Context, *spec.GetPluginInfoRequest) (*spec.GetPluginInfoResponse, error) {
	return &spec.GetPluginInfoResponse{Name: p.Name, VendorVersion: p.Version}, nil
}

// GetPluginCapabilities implements spec.IdentityServer. There is no controller: a prefix needs no provisioning.
func (p *Plugin) GetPluginCapabilities(context.Context, *spec.GetPluginCapabilitiesRequest) (*spec.GetPluginCapabilitiesResponse, error) {
	return &spec.GetPluginCapabilitiesResponse{}, nil
}

// Probe implements spec.IdentityServer.
func (p *Plugin) Probe(context.Context, *spec.ProbeRequest) (*spec.ProbeResponse, error) {
	return &spec.ProbeResponse{}, nil
}

// NodeGetInfo implements spec.NodeServer.
func (p *Plugin) NodeGetInfo(context.Context, *spec.NodeGetInfoRequest) (*spec.NodeGetInfoResponse, error) {
	return &spec.NodeGetInfoResponse{NodeId: p.NodeID}, nil
}

// NodeGetCapabilities implements spec.NodeServer. Nothing is staged, because each pod has its own credentials.
func (p *Plugin) NodeGetCapabilities(context.Context, *spec.NodeGetCapabilitiesRequest) (*spec.NodeGetCapabilitiesResponse, error) {
	return &spec.NodeGetCapabilitiesResponse{}, nil
}

// NodePublishVolume implements spec.NodeServer. The kubelet repeats it while the pod runs, which delivers the current token and
// replaces a mount process that has died.
func (p *Plugin) NodePublishVolume(ctx context.Context, in *spec.NodePublishVolumeRequest) (*spec.NodePublishVolumeResponse, error) {
	r, err := parsePublishRequest(in)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if r.Cluster, err = p.LoadCluster(); err != nil {
		return nil, status.Error(codes.Internal, err.Error())
	}
	return &spec.NodePublishVolumeResponse{}, p.forwardRequest(ctx, r)
}

// NodeUnpublishVolume implements spec.NodeServer.
func (p *Plugin) NodeUnpublishVolume(ctx context.Context, in *spec.NodeUnpublishVolumeRequest) (*spec.NodeUnpublishVolumeResponse, error) {
	if err := checkTarget(in.GetVolumeId(), in.GetTargetPath()); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return &spec.NodeUnpublishVolumeResponse{}, p.forwardRequest(ctx, request{TargetPath: filepath.Clean(in.GetTargetPath())})
}

func (p *Plugin) forwardRequest(ctx context.Context, r request) error {
	if _, isBusy := p.busyTargets.LoadOrStore(r.TargetPath, nil); isBusy {
		return status.Errorf(codes.Aborted, "another request for %s is in progress", r.TargetPath)
	}
	defer p.busyTargets.Delete(r.TargetPath)
	result, err := p.callMountProcess(ctx, r)
	if err != nil {
		result = response{codes.Unavailable, "no answer from the node's `ringcache csi mounter`: " + err.Error()}
	}
	if result.Code != codes.OK {
		p.Logger.Warn("request failed", "target_path", r.TargetPath, "code", result.Code, "error", result.Message)
	}
	return status.Error(result.Code, result.Message)
}

// callMountProcess sends r to the process of its target path, or else to a new one.
func (p *Plugin) callMountProcess(ctx context.Context, r request) (result response, err error) {
	var dialer net.Dialer
	connection, err := dialer.DialContext(ctx, "unix", p.StateDirectory.getTargetDirectory(r.TargetPath).getSocket())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		connection, err = dialer.DialContext(ctx, "unix", p.StateDirectory.getMounterSocket())
	}
	if err != nil {
		return result, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if err := json.NewEncoder(connection).Encode(r); err != nil {
		return result, err
	}
	err = json.NewDecoder(connection).Decode(&result)
	return result, err
}
