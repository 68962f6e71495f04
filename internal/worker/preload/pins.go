package preload

import (
	"context"
	"errors"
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
	// protocol is nil until Connect.
	protocol Protocol
	markers  *object.Markers
}

// LoadPins imports the file at importPath, if there is one, and reads the policy. It logs a failure, which the polls of the
// Service make up for: a worker without pins still gives right answers.
func LoadPins(ctx context.Context, objects prefixpolicy.ControlObjects, importPath string, logger *slog.Logger) *Pins {
	p := &Pins{policy: prefixpolicy.NewStore(objects), logger: logger, importPath: importPath}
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
	if err := p.policy.Refresh(ctx); err != nil && ctx.Err() == nil {
		p.logger.Warn("cannot read the pins", "error", err)
	}
}

func (s *Service) pollPinsPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, policyPollInterval) == nil {
		s.pins.poll(ctx)
		_ = s.applyPins(ctx) // The next poll repeats it.
	}
}

// applyPins pins and unpins the cached blocks by the latest policy.
func (s *Service) applyPins(ctx context.Context) error {
	if err := s.walkSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.walkSlot.Release(1)
	s.pins.updateProtocol()
	prefixes := s.pins.GetPrefixes()
	if slices.Equal(prefixes, s.appliedPrefixes) {
		return nil
	}
	s.appliedPrefixes = prefixes
	// The policy is in force, so the blocks must follow even if the caller has left.
	return s.cache.SetPinnedPrefixes(context.WithoutCancel(ctx), prefixes)
}

func (s *Service) serveRefreshPins(ctx context.Context, _ *auth.Key, _ struct{}) (struct{}, error) {
	if err := s.pins.policy.Refresh(ctx); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.applyPins(ctx)
}

type pinRequest struct {
	Prefixes []object.Path
	IsPinned bool
}

// servePin returns once the store has the change, and every member has applied it.
func (s *Service) servePin(ctx context.Context, caller *auth.Key, request pinRequest) (struct{}, error) {
	for _, prefix := range request.Prefixes {
		if err := native.AuthorizePrefix(caller, auth.Write, prefix); err != nil {
			return struct{}{}, err
		}
	}
	edit := func(document *prefixpolicy.Document) error {
		return document.SetPinned(request.Prefixes, request.IsPinned)
	}
	if err := s.pins.policy.Update(ctx, edit); err != nil {
		return struct{}{}, err
	}
	err := callMembers(ctx, s.workers.Ring().Members, func(ctx context.Context, _ int, address string) error {
		remote := s.workers.GetRemote(address)
		if remote == nil { // address is this worker's
			return s.applyPins(ctx)
		}
		_, err := native.CallMethod[struct{}](ctx, remote, refreshPinsCall, struct{}{})
		return err
	})
	if err != nil {
		return struct{}{}, toObjectError(err)
	}
	return struct{}{}, nil
}

func (s *Service) serveListPins(ctx context.Context, caller *auth.Key, _ struct{}) ([]object.Path, error) {
	if err := s.pins.policy.Refresh(ctx); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(s.pins.GetPrefixes(), func(prefix object.Path) bool { return !caller.Allows(auth.Read, prefix) }), nil
}
