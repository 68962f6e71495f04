package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"
)

// This file checks the table of docs/operations/freshness.md.

var changesRules = flag.Bool("rules", false, "keep changing the freshness rule of each group's prefix")

// immutable is the staleness that stands for --immutable. No run lasts that long.
const immutable = 48 * time.Hour

// rulePeriod runs from the start of the command that set a rule to the end of the command that replaced it.
type rulePeriod struct {
	interval
	staleness time.Duration
}

// getStaleness returns how long the direct write w may stay invisible to o: the longest time that a rule during o allows.
func (h *history) getStaleness(w *write, o *observation, stalenessBound time.Duration) (staleness time.Duration) {
	isLookup := o.version != absent && o.version != directoryOmitted && !strings.HasSuffix(*o.source, " list")
	for _, rule := range h.rules {
		switch {
		case rule.end < o.start || rule.start > o.end:
		case isLookup && w.end >= rule.start:
			staleness = max(staleness, rule.staleness)
		default:
			staleness = max(staleness, min(rule.staleness, stalenessBound))
		}
	}
	return staleness
}

// applyRules returns the later of required and the last direct write that the rules require o to see.
func (h *history) applyRules(required bound, o *observation, stalenessBound time.Duration) bound {
	for index := len(h.writes) - 1; h.rules != nil && index > required.index; index-- {
		if w := &h.writes[index]; w.outcome == applied && w.end < o.start {
			if dueAt := w.end + h.getStaleness(w, o, stalenessBound); dueAt < o.start {
				return bound{dueAt, index, "P3"}
			}
		}
	}
	return required
}

// isImmutableRefusal also recognizes the EACCES of a mount.
func isImmutableRefusal(err error) bool {
	return *changesRules && (hasMessage(err, "under an immutable rule") || hasMessage(err, "Permission denied") || errors.Is(err, syscall.EACCES))
}

// shortenRules returns a copy of h in which each rule has 3/4 of its staleness.
func (h *history) shortenRules() *history {
	shortened := *h
	shortened.rules = slices.Clone(h.rules)
	for index := range shortened.rules {
		shortened.rules[index].staleness = h.rules[index].staleness * 3 / 4
	}
	return &shortened
}

// findImmutabilityViolations reports each write through the cache that replaced a file while only an immutable rule was in force,
// or that was refused while none was.
func (h *history) findImmutabilityViolations() (violations []violation) {
	var previous write
	for index, w := range h.writes {
		hasRule := func(isImmutable bool) bool {
			return slices.ContainsFunc(h.rules, func(rule rulePeriod) bool {
				return (rule.staleness == immutable) == isImmutable && rule.start <= w.end && rule.end >= w.start
			})
		}
		if w.isRefusedAsImmutable && !hasRule(true) {
			violations = append(violations, violation{"immutability", fmt.Sprintf("version %d (%+v) was refused without that rule", index, w)})
		}
		if w.outcome == rejected {
			continue
		}
		isMutable := h.rules == nil || hasRule(false)
		if !isMutable && !w.isDirect && w.outcome == applied && previous.outcome == applied && previous.etag != "" {
			violations = append(violations, violation{"immutability", fmt.Sprintf("version %d (%+v) replaced a file", index, w)})
		}
		previous = w
	}
	return violations
}

// changeRules gives g one rule after another until ctx ends, and then tells its keys. Each rule differs from the one before.
func (w *workload) changeRules(ctx context.Context, g *group, cli *cliEndpoint) {
	periods := []rulePeriod{{interval{0, never}, *stalenessBound}}
	for ; ctx.Err() == nil; sleepFor(ctx, rand.N(2**stalenessBound)) {
		choices := []time.Duration{0, *stalenessBound / 15, *stalenessBound, *stalenessBound * 3 / 2, time.Hour, immutable}
		choices = slices.DeleteFunc(choices, func(staleness time.Duration) bool { return staleness == periods[len(periods)-1].staleness })
		staleness := choices[rand.N(len(choices))]
		arguments := []string{"policy", "set", bucketURL + g.prefix, "--staleness=" + staleness.String()}
		switch staleness {
		case immutable:
			arguments[3] = "--immutable"
		case *stalenessBound:
			arguments = []string{"policy", "rm", bucketURL + g.prefix}
		}
		periods = append(periods, rulePeriod{interval{getTime(), never}, staleness})
		for ; ctx.Err() == nil; sleepFor(ctx, 100*time.Millisecond) {
			_, err := cli.runCommand(nil, arguments...)
			if w.countRequest("rule change", err); err == nil || hasMessage(err, "no rule has exactly this prefix") {
				periods[len(periods)-2].end = getTime()
				log.Printf("%.1f to %.1f s: %s", periods[len(periods)-1].start.Seconds(), getTime().Seconds(), arguments)
				break
			}
		}
	}
	for _, k := range g.keys {
		k.rules = periods
	}
}
