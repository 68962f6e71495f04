// Package csi is a node plugin of the Container Storage Interface. It has three kinds of process:
//
//   - The Plugin answers the kubelet. It has no state and no privilege, so it can be restarted or upgraded at any time.
//   - The mounter, in another container, starts a mount process for each connection to its socket, and does nothing else.
//   - A mount process serves one target path, and answers the later requests for it on a socket of its own.
//
// A request travels as JSON on those sockets, so no part of it becomes an argument, a variable or a file.
package csi

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net"
	"path/filepath"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// request is the only message from the plugin on a connection. Mount processes outlive upgrades of the plugin, and refuse unknown
// fields, so a new field needs omitzero.
type request struct {
	TargetPath string
	// Volume is nil in a request to unpublish.
	Volume      *volume
	Cluster     Cluster
	Credentials credentials
	// Pod is NAMESPACE/NAME, for the log.
	Pod string
}

// volume has the settings that cannot change while a target path is published.
type volume struct {
	ID, Prefix, Role     string
	IsReadOnly, IsStrict bool
	// Zone replaces Cluster.Zone if HasZone is true.
	Zone    string
	HasZone bool
}

// Cluster is what the operator sets for all volumes.
type Cluster struct {
	Endpoints []string
	// Zone is that of the node.
	Zone    string
	UsesTLS bool
	// AuthorityPEM is empty for the system's authorities.
	AuthorityPEM []byte
}

// credentials has an access key, or the token for volume.Role.
type credentials struct{ AccessKeyID, SecretAccessKey, Token string }

type response struct {
	Code    codes.Code
	Message string
}

func readRequest(connection net.Conn) (r request, err error) {
	decoder := json.NewDecoder(connection)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&r); err != nil {
		return r, status.Errorf(codes.FailedPrecondition, "the mounter cannot read the request, and may be older than the plugin: %v", err)
	}
	return r, nil
}

// sendResponse closes connection. A plugin that has gone gets the request again from the kubelet.
func sendResponse(connection net.Conn, err error) {
	result := status.Convert(err)
	_ = json.NewEncoder(connection).Encode(response{result.Code(), result.Message()})
	_ = connection.Close()
}

// StateDirectory is a directory of the host that only root can enter. The plugin and the mounter share it.
type StateDirectory string

func (d StateDirectory) getMounterSocket() string { return filepath.Join(string(d), "mounter.sock") }

// targetDirectory belongs to the mount process of one target path.
type targetDirectory string

func (d StateDirectory) getTargetDirectory(targetPath string) targetDirectory {
	digest := sha256.Sum256([]byte(targetPath))
	return targetDirectory(filepath.Join(string(d), hex.EncodeToString(digest[:12])))
}

func (d targetDirectory) getSocket() string         { return filepath.Join(string(d), "sock") }
func (d targetDirectory) getMountPoint() string     { return filepath.Join(string(d), "mount") }
func (d targetDirectory) getSpoolDirectory() string { return filepath.Join(string(d), "spool") }
