package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// checker runs the simulator against mutations.
type checker struct {
	seedCount, seedParallelism int
	runsScripts                bool
	// scriptPatterns select the scripted tests of each of scriptDurationLimits.
	scriptPatterns []string
}

// scriptDurationLimits group the scripted tests, which run from the fastest group to the slowest. The last has no limit,
// so that the machine's load cannot decide which scripts run.
var scriptDurationLimits = []time.Duration{20 * time.Millisecond, time.Second, math.MaxInt64}

// detection is the scripted test or seed that has failed, and its check.
type detection struct{ source, check string }

var (
	passedTestPattern  = regexp.MustCompile(`(?m)^--- PASS: (\w+) \((\S+)\)`)
	runningTestPattern = regexp.MustCompile(`^=== (?:RUN|CONT|NAME) +(\w+)`)
	failedTestPattern  = regexp.MustCompile(`^--- FAIL: (\w+)`)
	violationPattern   = regexp.MustCompile(`\.go:\d+: at \d\S+s: ([^:]+)`)
	failedSeedPattern  = regexp.MustCompile(`(?m)^seed (\d+): at \S+ ([^:\n]+)`)
)

// selectScripts times the scripted tests with every rule in place. One that fails anyway would seem to catch every mutation.
func (c *checker) selectScripts() error {
	if !c.runsScripts {
		return nil
	}
	output, err := exec.Command("go", "test", "-v", "-short", "-run", "^TestScript", "./test/simulation").CombinedOutput()
	if err != nil {
		return fmt.Errorf("the scripted tests fail with every rule in place: %w\n%s", err, output)
	}
	var previousLimit time.Duration
	for _, limit := range scriptDurationLimits {
		var names []string
		for _, match := range passedTestPattern.FindAllStringSubmatch(string(output), -1) {
			if duration, _ := time.ParseDuration(match[2]); previousLimit <= duration && duration < limit {
				names = append(names, match[1])
			}
		}
		c.scriptPatterns, previousLimit = append(c.scriptPatterns, "^("+strings.Join(names, "|")+")$"), limit
	}
	return nil
}

// checkMutation prefers a violation of a promise or an invariant to a script's own assertion, which can also fail for a
// change that is safe.
func (c *checker) checkMutation(m mutation, directory string) (detection, error) {
	defer func() { _ = os.RemoveAll(directory) }()
	overlay, err := m.writeOverlay(directory)
	if err != nil {
		return detection{}, err
	}
	binary := filepath.Join(directory, "simulator")
	if c.runsScripts {
		err = runGo("test", "-c", "-vet=off", "-ldflags=-s", "-overlay", overlay, "-o", binary, "./test/simulation")
	}
	var failedAssertion detection
	for index := 0; index < len(c.scriptPatterns) && err == nil; index++ {
		var violation detection
		violation, err = runScripts(binary, c.scriptPatterns[index], &failedAssertion)
		if violation.source != "" {
			return violation, nil
		}
	}
	if err == nil {
		err = runGo("build", "-buildvcs=false", "-ldflags=-s", "-overlay", overlay, "-o", binary, "./test/simulation/simulate")
	}
	if err != nil {
		return detection{}, err
	}
	// The sweep is expected to fail, so only its output counts.
	output, _ := exec.Command(binary, "-seeds", strconv.Itoa(c.seedCount), "-parallel", strconv.Itoa(c.seedParallelism)).Output()
	if match := failedSeedPattern.FindStringSubmatch(string(output)); match != nil {
		if err := runGo("run", "./test/simulation/simulate", "-replay", match[1]); err != nil {
			return detection{}, fmt.Errorf("seed %s also fails with the rule in place", match[1])
		}
		return detection{"seed " + match[1], match[2]}, nil
	}
	if failedAssertion.source == "" {
		return detection{}, errors.New("no seed and no scripted test fails without this rule")
	}
	return failedAssertion, nil
}

func runGo(arguments ...string) error {
	output, err := exec.Command("go", arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("go %s: %w\n%s", arguments[0], err, output)
	}
	return nil
}

// runScripts stops the tests at their first violation. It sets failedAssertion to a test that has failed without one.
func runScripts(binary, pattern string, failedAssertion *detection) (violation detection, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	command := exec.CommandContext(ctx, binary, "-test.v", "-test.short", "-test.timeout=5m", "-test.run", pattern)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return violation, err
	}
	var runningTest string
	for lines := bufio.NewScanner(output); violation.source == "" && lines.Scan(); {
		if match := runningTestPattern.FindStringSubmatch(lines.Text()); match != nil {
			runningTest = match[1]
		} else if match := violationPattern.FindStringSubmatch(lines.Text()); match != nil {
			violation = detection{runningTest, match[1]}
		} else if match := failedTestPattern.FindStringSubmatch(lines.Text()); match != nil {
			*failedAssertion = detection{match[1], "the script's assertion"}
		}
	}
	cancel()
	_ = command.Wait()
	return violation, nil
}
