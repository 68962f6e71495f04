package main

import (
	"slices"
	"testing"
	"time"
)

func TestRulesReplaceTheStalenessBound(t *testing.T) {
	newRules := func(first time.Duration, changedAt time.Duration, second time.Duration) []rulePeriod {
		return []rulePeriod{{interval{0, changedAt + 2}, first}, {interval{changedAt, never}, second}}
	}
	listed := newObservation(60, 61, 1)
	listed.source = new("native list")
	// Version 2 is written directly from time 10 to 20.
	for name, c := range map[string]struct {
		rules       []rulePeriod
		observation observation
		expected    []string
	}{
		"within a long rule":         {newRules(testBound, 5, 100), newObservation(120, 121, 1), nil},
		"past a long rule":           {newRules(testBound, 5, 100), newObservation(121, 122, 1), []string{"P3"}},
		"listing under a long rule":  {newRules(testBound, 5, 100), listed, []string{"P3"}},
		"absence under a long rule":  {newRules(testBound, 0, 100), newObservation(60, 61, absent), []string{"P3"}},
		"write before a long rule":   {newRules(testBound, 21, 100), newObservation(60, 61, 1), []string{"P3"}},
		"removal in progress":        {newRules(100, 60, testBound), newObservation(61, 70, 1), nil},
		"after the removal":          {newRules(100, 60, testBound), newObservation(63, 70, 1), []string{"P3"}},
		"after a strict rule is set": {newRules(testBound, 21, 0), newObservation(24, 25, 1), []string{"P3"}},
	} {
		writes := []write{{outcome: applied}, newWrite(1, 2, "a", true, applied), newWrite(10, 20, "b", true, applied)}
		h := history{writes: writes, rules: c.rules, observations: []observation{c.observation}}
		if violations := h.findViolations(testBound); !slices.Equal(getPromises(violations), c.expected) {
			t.Errorf("%s: violations are %v, expected %v", name, violations, c.expected)
		}
	}
	refused := write{interval: interval{10, 20}, outcome: rejected, isRefusedAsImmutable: true}
	for changedAt, expectedCount := range map[time.Duration]int{5: 1, 9: 0} {
		h := history{writes: []write{refused}, rules: newRules(immutable, changedAt, testBound)}
		if violations := h.findImmutabilityViolations(); len(violations) != expectedCount {
			t.Errorf("immutable until %v: violations are %v, expected %d", changedAt, violations, expectedCount)
		}
	}
	for changedAt, expectedCount := range map[time.Duration]int{5: 1, 9: 0} {
		writes := []write{{outcome: applied}, newWrite(1, 2, "a", false, applied), newWrite(10, 20, "b", false, applied)}
		h := history{writes: writes, rules: newRules(testBound, changedAt, immutable)}
		if violations := h.findImmutabilityViolations(); len(violations) != expectedCount {
			t.Errorf("immutable from %v: violations are %v, expected %d", changedAt, violations, expectedCount)
		}
	}
}
