package verify

import (
	"context"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// fixedRules is a RuleClient whose rules nothing enforces.
type fixedRules []freshness.Rule

func (r fixedRules) ListRules(context.Context) ([]freshness.Rule, error) { return r, nil }

func (fixedRules) SetRule(context.Context, object.Path, *freshness.Rule) error {
	return object.ErrAccessDenied
}

func TestRuleOfThePrefixIsChecked(t *testing.T) {
	t.Parallel()
	backend := emulatortest.Start(t).Store
	session, err := Start(t.Context(), Config{
		Store: backend, Targets: []Target{{Name: "cache", Reader: backend, Writer: backend}}, Prefix: emulatortest.Bucket + "/v/",
		StalenessBound: time.Second, WriterCount: 4, Rules: fixedRules{{Prefix: emulatortest.Bucket + "/", IsImmutable: true}},
	})
	if err != nil {
		t.Fatal(err)
	}
	storetest.WaitUntil(t, "a violation is found", func() bool {
		_, count := session.checker.Violations()
		return count > 0
	})
	if report, err := session.Stop(t.Context()); err != nil || report.Violations[0].Promise != history.Immutability {
		t.Errorf("Stop returned %v, expected an overwrite of an immutable file:\n%v", err, report)
	}
}
