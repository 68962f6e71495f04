package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/google/renameio/v2"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

// directoryOwner is the content of owner.json: the cluster that last used a data directory.
type directoryOwner struct {
	// Identity changes with the peer secret. Location is a hash of the store's name and the control prefix.
	Identity string `json:"identity"`
	Location string `json:"location"`
	// ClusterID is that of the latest ring that had the worker as a member.
	ClusterID string `json:"cluster_id,omitempty"`
	// DirectoryID is that of the ring.Member. It is 0 in a file of release 0.1.0.
	DirectoryID uint64 `json:"directory_id,string,omitempty"`
}

// claimedDirectory is a data directory whose owner is the worker's cluster.
type claimedDirectory struct {
	owner     directoryOwner
	ownerPath string
	// pinsPath is where an earlier release has kept the pins of this cluster, or "".
	pinsPath string
	logger   *slog.Logger
	// clusterID is the latest one. Each write reads it under writeMutex, so the last write has it.
	clusterID  atomic.Value
	writeMutex sync.Mutex
	writes     sync.WaitGroup
}

// getLocation returns valid UTF-8, which the ring document's JSON preserves.
func (w *worker) getLocation() ring.Location {
	storeName := cmp.Or(w.config.StoreName, strings.TrimRight(w.store.GetEndpoint(), "/"))
	return ring.Location{Store: strings.ToValidUTF8(storeName, "?"), Control: strings.ToValidUTF8(string(w.config.Control), "?")}
}

func (w *worker) claimDirectory(ctx context.Context, identity rpc.ClusterIdentity) *claimedDirectory {
	location := w.getLocation()
	locationHash := sha256.Sum256([]byte(location.Store + " " + location.Control))
	current := directoryOwner{Identity: hex.EncodeToString(identity[:]), Location: hex.EncodeToString(locationHash[:])}
	directory := claimDirectory(w.config.DataDirectory, current, func() string { return w.document.ReadClusterID(ctx) }, w.config.Logger)
	w.closers = append(w.closers, directory.writes.Wait)
	return directory
}

// claimDirectory records current as the owner of the directory at path. The directory gets a new ID unless it has served that
// cluster. readClusterID returns that of the ring document in the store, or "".
func claimDirectory(path string, current directoryOwner, readClusterID func() string, logger *slog.Logger) *claimedDirectory {
	d := &claimedDirectory{ownerPath: filepath.Join(path, "owner.json"), pinsPath: filepath.Join(path, "pins.json"), logger: logger}
	var previous directoryOwner
	content, err := os.ReadFile(d.ownerPath)
	if err == nil && json.Unmarshal(content, &previous) == nil &&
		previous.Identity != current.Identity && previous.Location != current.Location {
		d.movePinsAside()
	}
	d.owner = current
	d.owner.DirectoryID = 1 + rand.Uint64N(math.MaxUint64)
	if previous.DirectoryID != 0 && previous.isSameCluster(current, readClusterID) {
		d.owner.DirectoryID, d.owner.ClusterID = previous.DirectoryID, previous.ClusterID
	}
	d.clusterID.Store(d.owner.ClusterID)
	if d.owner != previous {
		d.writeOwner()
	}
	return d
}

// isSameCluster allows a new peer secret or a new ring document, but not both at once: that is how a separate cluster
// starts on a copy of the store.
func (o directoryOwner) isSameCluster(current directoryOwner, readClusterID func() string) bool {
	if o.Location != current.Location {
		return false
	}
	return o.Identity == current.Identity || (o.ClusterID != "" && o.ClusterID == readClusterID())
}

// movePinsAside keeps the pins of another cluster out of this one.
func (d *claimedDirectory) movePinsAside() {
	_ = os.Remove(d.pinsPath + prefixpolicy.SnapshotSuffix) // A leftover applies only until the first read of the policy.
	backupPath := d.pinsPath + ".other-cluster"
	if err := os.Rename(d.pinsPath, backupPath); err == nil {
		d.logger.Warn("the data directory is from another cluster, whose pins do not apply", "moved_to", backupPath)
	} else if !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("cannot move the pins of another cluster aside", "error", err)
		d.pinsPath = ""
	}
}

// saveClusterID does not wait for the disk.
func (d *claimedDirectory) saveClusterID(clusterID string) {
	if d.clusterID.Swap(clusterID) != clusterID {
		d.writes.Go(d.writeOwner)
	}
}

func (d *claimedDirectory) writeOwner() {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	owner := d.owner
	owner.ClusterID = d.clusterID.Load().(string)
	content, err := json.Marshal(owner)
	if err == nil {
		err = renameio.WriteFile(d.ownerPath, content, 0o600)
	}
	if err != nil {
		d.logger.Warn("cannot record the cluster in the data directory, so clients may need a restart after one of all workers",
			"path", d.ownerPath, "error", err)
	}
}
