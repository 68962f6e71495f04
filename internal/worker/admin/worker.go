package admin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/usage"
	"github.com/loxbridge/ringcache/internal/worker/datapath"
	"github.com/loxbridge/ringcache/internal/worker/nodehost"
)

const statusCall, pathStatusCall, drainCall = "status", "path-status", "drain"

// StateServing is the Status.State of a healthy worker, and StateWaiting that of a member in a takeover or without a lease.
const StateServing, StateWaiting = "serving", "waiting"

// Worker answers the admin calls of one worker. It is also a prometheus.Collector of the membership and the native server.
type Worker struct {
	ID, Zone, Version string
	StalenessBound    time.Duration
	StartedAt         time.Time
	// CertificateExpiry is zero without TLS.
	CertificateExpiry time.Time

	Runtime *nodehost.Runtime
	Store   *store.Client
	Reads   *datapath.Service
	Server  *native.Server
	S3      *s3server.Server
	Usage   *usage.Meter
	Keys    auth.KeySource
	// Drain returns once the worker has left the ring and finished its requests. It may be called more than once.
	Drain func(ctx context.Context) error
	// IsDraining is set from the start of Drain.
	IsDraining atomic.Bool
}

// IsReady reports whether clients should be sent to the worker.
func (w *Worker) IsReady() bool { return !w.IsDraining.Load() && w.Runtime.IsServing() }

// Status describes one worker. Counts are since its start.
type Status struct {
	ID      string `json:"id"`
	Zone    string `json:"zone,omitempty"`
	Version string `json:"version"`
	// State is joining, serving, waiting (for a lease or a takeover), draining or drained.
	State                 string   `json:"state"`
	UptimeSeconds         float64  `json:"uptime_seconds"`
	StalenessBoundSeconds float64  `json:"staleness_bound_seconds"`
	Epoch                 uint64   `json:"epoch"`
	SettledEpoch          uint64   `json:"settled_epoch"`
	MemberCount           int      `json:"member_count"`
	StoreLeaseSeconds     float64  `json:"store_lease_seconds"`
	PeerLeaseSeconds      float64  `json:"peer_lease_seconds"`
	Suspects              []string `json:"suspects,omitempty"`
	// RingError is the latest failure to read or write the ring document.
	RingError string `json:"ring_error,omitempty"`
	// KeysErrors are those of the keys file.
	KeysErrors []string `json:"keys_errors,omitempty"`
	// JoinError says why a joining worker stays out of the ring.
	JoinError  string         `json:"join_error,omitempty"`
	EntryCount int            `json:"entry_count"`
	ViewCount  int            `json:"view_count"`
	Reads      datapath.Stats `json:"reads"`
	Store      store.Stats    `json:"store"`
}

// PathStatus is what the owner knows of a path, however old that is.
type PathStatus struct {
	IsKnown bool
	// Version is encoded with object.AppendFingerprint, since an ETag need not be UTF-8.
	Version []byte
	// Age is the time since the store last confirmed the version.
	Age time.Duration
	// Rule is nil if the staleness bound applies.
	Rule *freshness.Rule
}

// Register adds the calls to w.Server.
func (w *Worker) Register() {
	native.RegisterMethod(w.Server, statusCall, auth.Read, func(_ context.Context, caller *auth.Key, _ struct{}) (Status, error) {
		status := w.getStatus()
		// An error can name another key and its grants.
		if status.KeysErrors = getKeysFailures(w.Keys); len(status.KeysErrors) > 0 && !caller.Allows(auth.Read, "") {
			status.KeysErrors = []string{`only a key that may read "*" is shown the details`}
		}
		return status, nil
	})
	native.RegisterMethod(w.Server, usageCall, auth.Read, w.getUsage)
	w.Server.RegisterHolds(w.CertificateExpiry)
	native.RegisterMethod(w.Server, pathStatusCall, auth.Read, w.getPathStatus)
	native.RegisterMutation(w.Server, confirmStoppedCall, auth.Write, func(ctx context.Context, _ *auth.Key, mutation native.Mutation[struct{}]) (_ struct{}, err error) {
		if err := object.ConfirmClient(ctx, mutation.Confirmer); err != nil { // The operator's statement can be false in a later outage.
			return struct{}{}, err
		}
		err = object.ErrUnavailable.Withf("worker %s is not in the ring", w.ID)
		w.Runtime.Inspect(func(n *node.Node) {
			if n.Membership.ConfirmStopped() {
				err = nil
			}
		})
		return struct{}{}, err
	})
	native.RegisterMethod(w.Server, drainCall, auth.Write, func(ctx context.Context, _ *auth.Key, _ struct{}) (result DrainResult, err error) {
		if err = w.Drain(ctx); err == nil {
			w.Runtime.Inspect(func(n *node.Node) {
				result.IsRemovalUnconfirmed = n.Membership.GetStatus().EndReason == membership.EndReasonDrainTimeout
			})
		}
		return result, err
	})
}

func (w *Worker) getStatus() Status {
	status := Status{
		ID: w.ID, Zone: w.Zone, Version: w.Version, UptimeSeconds: time.Since(w.StartedAt).Seconds(),
		StalenessBoundSeconds: w.StalenessBound.Seconds(),
		Reads:                 w.Reads.GetStats(), Store: w.Store.Stats(),
	}
	var member membership.Status
	w.Runtime.Inspect(func(n *node.Node) {
		member, status.EntryCount, status.ViewCount = n.Membership.GetStatus(), n.Coherence.GetStats().EntryCount, n.Coherence.GetStats().ViewCount
	})
	status.Epoch, status.SettledEpoch, status.MemberCount, status.Suspects = member.Epoch, member.SettledEpoch, member.MemberCount, member.Suspects
	status.StoreLeaseSeconds, status.PeerLeaseSeconds = member.StoreLeaseRemaining.Seconds(), member.PeerLeaseRemaining.Seconds()
	if err := errors.Join(member.StoreError, member.WriteError); err != nil {
		status.RingError = err.Error()
	}
	if member.JoinError != nil {
		status.JoinError = member.JoinError.Error()
	}
	switch {
	case member.Phase == membership.PhaseEnded:
		status.State = "drained"
	case member.IsDraining || w.IsDraining.Load():
		status.State = "draining"
	case member.Phase == membership.PhaseJoining:
		status.State = "joining"
	case w.Runtime.IsServing():
		status.State = StateServing
	default:
		status.State = StateWaiting
	}
	return status
}

func (w *Worker) getPathStatus(_ context.Context, caller *auth.Key, key []byte) (status PathStatus, err error) {
	path := object.Path(key)
	if err := native.AuthorizeObject(caller, auth.Read, path); err != nil {
		return status, err
	}
	w.Runtime.Inspect(func(n *node.Node) {
		known := n.Coherence.Peek(path, n.Network.Now())
		status = PathStatus{IsKnown: known.IsKnown, Version: object.AppendFingerprint(nil, known.Version), Age: known.Age}
	})
	status.Rule = w.Runtime.GetPolicy().FindRule(path)
	return status, nil
}

// GetStatus asks a worker for its status.
func GetStatus(ctx context.Context, worker *native.Remote) (Status, error) {
	return native.CallMethod[Status](ctx, worker, statusCall, struct{}{})
}

// GetPathStatus asks the owner of path what it knows, which causes no store request.
func GetPathStatus(ctx context.Context, owner *native.Remote, path object.Path) (PathStatus, error) {
	return native.CallMethod[PathStatus](ctx, owner, pathStatusCall, []byte(path))
}

const confirmStoppedCall = "confirm-stopped"

// ConfirmStopped is membership.Machine.ConfirmStopped. It needs write access to every bucket.
func ConfirmStopped(ctx context.Context, worker *native.Remote) error {
	_, err := native.CallMutation[struct{}](ctx, worker, confirmStoppedCall, struct{}{})
	return err
}

// DrainResult describes a worker that has stopped serving.
type DrainResult struct {
	// IsRemovalUnconfirmed means that the ring document can still have the worker, as during an outage of the store.
	IsRemovalUnconfirmed bool
}

// Drain returns once the worker can be stopped without failing a request.
func Drain(ctx context.Context, worker *native.Remote) (DrainResult, error) {
	return native.CallMethod[DrainResult](ctx, worker, drainCall, struct{}{})
}
