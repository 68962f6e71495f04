package preload

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
)

// policyPollInterval bounds the delay of a change at a worker that was not told of it, such as one that was joining.
const policyPollInterval = 10 * time.Second

// Pins is a worker's copy of the pins in the cluster's policy.
type Pins struct {
	policy *prefixpolicy.Store
	logger *slog.Logger
	// importPath is the pins file of an earlier release until it has been imported, and then "".
	importPath string
	// snapshotPath is "" if the worker keeps no snapshot. snapshotRequests has capacity 1.
	snapshotPath     string
	snapshotRequests chan struct{}
	// protocol is nil until Connect.
	protocol Protocol
	markers  *object.Markers
	// WaitForWrites is this worker's handler of native.WaitForWritesCall. It must be set before StartService.
	WaitForWrites func(ctx context.Context, prefix object.Path) error
}

// LoadPins imports the file at importPath, if there is one, and reads the policy. It logs a failure, which the polls of the
// Service make up for. Until then the pins are those of the snapshot beside importPath.
func LoadPins(ctx context.Context, objects prefixpolicy.ControlObjects, importPath string, logger *slog.Logger) *Pins {
	p := &Pins{policy: prefixpolicy.NewStore(objects), logger: logger, importPath: importPath, snapshotRequests: make(chan struct{}, 1)}
	if importPath != "" {
		p.snapshotPath = importPath + prefixpolicy.SnapshotSuffix
		if err := p.policy.LoadSnapshot(p.snapshotPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("cannot read the snapshot of the pins", "path", p.snapshotPath, "error", err)
		}
	}
	p.poll(ctx)
	return p
}

// GetPrefixes returns the pinned prefixes in order.
func (p *Pins) GetPrefixes() []object.Path { return p.policy.GetLatest().GetPinnedPrefixes() }

// poll must not run concurrently with itself.
func (p *Pins) poll(ctx context.Context) {
	if p.importPath != "" {
		err := p.policy.ImportPinsFile(ctx, p.importPath)
		if err != nil {
			p.logger.Warn("cannot import the pins of an earlier release", "path", p.importPath, "error", err)
		}
		if _, isStoreError := errors.AsType[*object.Error](err); !isStoreError {
			p.importPath = ""
		}
	}
	if err := p.readPolicy(ctx); err != nil && ctx.Err() == nil {
		p.logger.Warn("cannot read the pins", "error", err)
	}
}

func (p *Pins) readPolicy(ctx context.Context) error {
	if p.protocol == nil || !p.protocol.HoldsLeases() { // This worker can have missed an epoch.
		return p.policy.Refresh(ctx)
	}
	hasDiffered, err := p.policy.Reconcile(ctx)
	if hasDiffered && err == nil {
		p.logger.Warn("policy.json was restored, edited or deleted; its freshness rules now apply, and a deleted one has been given those in force",
			"rule_count", len(p.policy.GetLatest().GetFreshness().GetRules()))
	}
	return err
}

// writeSnapshots runs until ctx ends, so that no call waits for the disk.
func (p *Pins) writeSnapshots(ctx context.Context) {
	var written []byte
	for p.snapshotPath != "" {
		isLast := ctx.Err() != nil
		if data := p.policy.EncodeSnapshot(); data != nil && !bytes.Equal(data, written) {
			if err := prefixpolicy.WriteSnapshot(p.snapshotPath, data); err != nil {
				p.logger.Warn("cannot write the snapshot of the pins", "path", p.snapshotPath, "error", err)
			} else {
				written = data
			}
		}
		if isLast {
			return
		}
		select {
		case <-ctx.Done():
		case <-p.snapshotRequests:
		}
	}
}

func (s *Service) pollPinsPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, policyPollInterval) == nil {
		s.pins.poll(ctx)
		_ = s.applyPins(ctx) // The next poll repeats it.
	}
}

// applyPins applies the pins, quotas and reserves of the latest policy to the cached blocks.
func (s *Service) applyPins(ctx context.Context) error {
	if err := s.walkSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.walkSlot.Release(1)
	s.pins.updateProtocol()
	select {
	case s.pins.snapshotRequests <- struct{}{}:
	default:
	}
	// The policy is in force, so the blocks must follow even if the caller has left.
	ctx, prefixes := context.WithoutCancel(ctx), s.pins.GetPrefixes()
	if err := s.applyCapacityLocked(ctx); err != nil || slices.Equal(prefixes, s.appliedPrefixes) {
		return err
	}
	s.appliedPrefixes = prefixes
	return s.cache.SetPinnedPrefixes(ctx, prefixes)
}

func (s *Service) serveRefreshPins(ctx context.Context, _ *auth.Key, _ struct{}) (areReservesReduced bool, err error) {
	if err = s.pins.policy.Refresh(ctx); err == nil {
		err = s.applyPins(ctx)
	}
	return s.cache.AreReservesReduced(), err
}

// refreshMembers returns once every member has applied the store's policy.
func (s *Service) refreshMembers(ctx context.Context) (areReservesReduced bool, _ error) {
	members := s.workers.Ring().Members
	results := make([]bool, len(members))
	if err := callMembers(ctx, members, func(ctx context.Context, index int, address string) (err error) {
		if remote := s.workers.GetRemote(address); remote != nil {
			results[index], err = native.CallMethod[bool](ctx, remote, refreshPinsCall, struct{}{})
			return err
		}
		err = s.applyPins(ctx) // address is this worker's.
		results[index] = s.cache.AreReservesReduced()
		return err
	}); err != nil {
		return false, toObjectError(err)
	}
	return slices.Contains(results, true), nil
}

type pinRequest struct {
	Prefixes []object.Path
	IsPinned bool
}

// servePin returns once the store has the change, and every member has applied it.
func (s *Service) servePin(ctx context.Context, caller *auth.Key, mutation native.Mutation[pinRequest]) (struct{}, error) {
	request := mutation.Request
	for _, prefix := range request.Prefixes {
		if err := native.AuthorizePrefix(caller, auth.Read, prefix); err != nil {
			return struct{}{}, err
		}
		if !caller.AllowsPin(prefix) {
			return struct{}{}, object.ErrAccessDenied.Withf("access key ID %q has no pin grant for %q in the keys file", caller.ID, prefix)
		}
	}
	edit := func(document *prefixpolicy.Document) error {
		return document.SetPinned(request.Prefixes, request.IsPinned)
	}
	if err := s.pins.policy.UpdateForClient(ctx, mutation.Confirmer, edit); err != nil {
		return struct{}{}, err
	}
	_, err := s.refreshMembers(ctx)
	return struct{}{}, err
}

func (s *Service) serveListPins(ctx context.Context, caller *auth.Key, _ struct{}) ([]object.Path, error) {
	if err := s.pins.policy.Refresh(ctx); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(s.pins.GetPrefixes(), func(prefix object.Path) bool { return !caller.Allows(auth.Read, prefix) }), nil
}
