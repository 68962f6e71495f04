package preload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

const (
	// MaxPinCount is the limit on pinned prefixes. As many removed pins are remembered, so that a worker that missed a
	// removal does not bring the pin back.
	MaxPinCount = 1024
	// A worker exchanges rules with a random other worker once per pinExchangeInterval, so one that joins learns them.
	pinExchangeInterval = time.Second
	pinExchangeTimeout  = 5 * time.Second
)

// pinRule is the latest pin or unpin of a prefix. Of two rules for one prefix the higher revision wins, then the pin.
type pinRule struct {
	Prefix   []byte `json:"prefix"` // not a string, because a key need not be UTF-8
	IsPinned bool   `json:"is_pinned"`
	Revision uint64 `json:"revision"`
}

// Pins is a worker's copy of the cluster's pin rules. It is saved in a file.
type Pins struct {
	fileName string
	logger   *slog.Logger

	mu    sync.Mutex
	rules map[object.Path]pinRule
}

// LoadPins reads fileName. If that fails, the rules come from the other workers.
func LoadPins(fileName string, logger *slog.Logger) *Pins {
	p := &Pins{fileName: fileName, logger: logger, rules: map[object.Path]pinRule{}}
	var rules []pinRule
	content, err := os.ReadFile(fileName)
	if err == nil {
		err = json.Unmarshal(content, &rules)
	}
	if err == nil {
		p.merge(rules)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read the pins", "path", fileName, "error", err)
	}
	return p
}

// GetPrefixes returns the pinned prefixes in order.
func (p *Pins) GetPrefixes() (prefixes []object.Path) {
	for _, rule := range p.getRules() {
		if rule.IsPinned {
			prefixes = append(prefixes, object.Path(rule.Prefix))
		}
	}
	slices.Sort(prefixes)
	return prefixes
}

func (p *Pins) getRules() []pinRule {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.rules))
}

func (p *Pins) merge(rules []pinRule) (hasChanged bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	previous := maps.Clone(p.rules)
	for _, rule := range rules {
		prefix := object.Path(rule.Prefix)
		if old := p.rules[prefix]; rule.Revision > old.Revision || rule.Revision == old.Revision && rule.IsPinned {
			p.rules[prefix] = rule
		}
	}
	removals := slices.DeleteFunc(slices.Collect(maps.Keys(p.rules)), func(prefix object.Path) bool {
		return p.rules[prefix].IsPinned
	})
	slices.SortFunc(removals, func(a, b object.Path) int {
		return cmp.Or(cmp.Compare(p.rules[b].Revision, p.rules[a].Revision), cmp.Compare(a, b))
	})
	for _, prefix := range removals[min(len(removals), MaxPinCount):] {
		delete(p.rules, prefix)
	}
	return !maps.EqualFunc(previous, p.rules, func(a, b pinRule) bool {
		return a.Revision == b.Revision && a.IsPinned == b.IsPinned
	})
}

// applyRules merges rules, saves them, and pins or unpins the cached blocks.
func (s *Service) applyRules(ctx context.Context, rules []pinRule) error {
	if err := s.walkSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.walkSlot.Release(1)
	if !s.pins.merge(rules) {
		return nil
	}
	content, err := json.Marshal(s.pins.getRules())
	if err == nil {
		err = renameio.WriteFile(s.pins.fileName, content, 0o600)
	}
	if err != nil {
		s.pins.logger.Warn("cannot save the pins; after a restart they come from the other workers", "path",
			s.pins.fileName, "error", err)
	}
	// The rules are in force, so the blocks must follow even if the caller has left.
	return s.cache.SetPinnedPrefixes(context.WithoutCancel(ctx), s.pins.GetPrefixes())
}

func (s *Service) serveExchangePins(ctx context.Context, _ *auth.Key, rules []pinRule) ([]pinRule, error) {
	err := s.applyRules(ctx, rules)
	return s.pins.getRules(), err
}

func (s *Service) exchangePins(ctx context.Context, address string) error {
	remote := s.workers.GetRemote(address)
	if remote == nil {
		return nil // address is this worker's
	}
	rules, err := native.CallMethod[[]pinRule](ctx, remote, exchangePinsCall, s.pins.getRules())
	if err != nil {
		return err
	}
	return s.applyRules(ctx, rules)
}

// SharePins gives the rules to every member that answers in time. A worker that leaves can be the only one with them.
func (s *Service) SharePins(ctx context.Context) {
	if len(s.pins.getRules()) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pinExchangeTimeout)
	defer cancel()
	_ = callMembers(ctx, s.workers.Ring().Members, func(ctx context.Context, _ int, address string) error {
		_ = s.exchangePins(ctx, address) // An error would cancel the other exchanges.
		return nil
	})
}

func (s *Service) exchangePinsPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, pinExchangeInterval) == nil {
		others := slices.DeleteFunc(slices.Clone(s.workers.Ring().Members), func(member ring.Member) bool {
			return s.workers.GetRemote(member.Address) == nil
		})
		if len(others) > 0 {
			exchangeCtx, cancel := context.WithTimeout(ctx, pinExchangeTimeout)
			_ = s.exchangePins(exchangeCtx, others[rand.N(len(others))].Address) // a later exchange repeats it
			cancel()
		}
	}
}

type pinRequest struct {
	Prefixes []object.Path
	IsPinned bool
}

// servePin returns once every worker has applied the change.
func (s *Service) servePin(ctx context.Context, caller *auth.Key, request pinRequest) (struct{}, error) {
	for _, prefix := range request.Prefixes {
		if err := native.AuthorizePrefix(caller, auth.Write, prefix); err != nil {
			return struct{}{}, err
		}
	}
	exchangeWithAll := func() error {
		err := callMembers(ctx, s.workers.Ring().Members, func(ctx context.Context, _ int, address string) error {
			return s.exchangePins(ctx, address)
		})
		if err != nil {
			return toObjectError(err)
		}
		return nil
	}
	// The new rules must have a higher revision than every rule that any worker has.
	if err := exchangeWithAll(); err != nil {
		return struct{}{}, err
	}
	if pinCount := len(slices.Compact(slices.Sorted(slices.Values(append(s.pins.GetPrefixes(),
		request.Prefixes...))))); request.IsPinned && pinCount > MaxPinCount {
		return struct{}{}, object.ErrInvalidArgument.Withf("%d prefixes would be pinned, the limit is %d",
			pinCount, MaxPinCount)
	}
	var lastRevision uint64
	for _, rule := range s.pins.getRules() {
		lastRevision = max(lastRevision, rule.Revision)
	}
	var rules []pinRule
	for _, prefix := range request.Prefixes {
		rules = append(rules, pinRule{[]byte(prefix), request.IsPinned, lastRevision + 1})
	}
	if err := s.applyRules(ctx, rules); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, exchangeWithAll()
}

func (s *Service) serveListPins(_ context.Context, caller *auth.Key, _ struct{}) ([]object.Path, error) {
	return slices.DeleteFunc(s.pins.GetPrefixes(),
		func(prefix object.Path) bool { return !caller.Allows(auth.Read, prefix) }), nil
}
