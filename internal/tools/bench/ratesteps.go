package bench

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// RateStep makes a load offer only Fraction of its rate, from Offset after the start of the ramp until the next step.
type RateStep struct {
	Offset   time.Duration
	Fraction float64
}

// ParseRateSteps parses elements of the form DURATION:FRACTION, in the order of time.
func ParseRateSteps(texts []string) (steps []RateStep, err error) {
	for index, text := range texts {
		offsetText, fractionText, _ := strings.Cut(text, ":")
		offset, offsetErr := time.ParseDuration(offsetText)
		fraction, fractionErr := strconv.ParseFloat(fractionText, 64)
		isValid := offsetErr == nil && fractionErr == nil && fraction >= 0 && fraction <= 1
		if !isValid || (index > 0 && offset <= steps[index-1].Offset) {
			return nil, fmt.Errorf("--rate-steps has %q, expected rising durations, each with a fraction from 0 to 1, such as 90s:0.5", text)
		}
		steps = append(steps, RateStep{offset, fraction})
	}
	return steps, nil
}

// rateSchedule has steps whose offsets count from startAt, a value of getElapsed. The zero value offers the whole rate.
type rateSchedule struct {
	steps   []RateStep
	startAt time.Duration
}

// isOffered decides on the arrival at dueAt. Dropping arrivals at random leaves a Poisson process.
func (s rateSchedule) isOffered(dueAt time.Duration, random *draw) bool {
	fraction := 1.0
	for _, step := range s.steps {
		if dueAt-s.startAt >= step.Offset {
			fraction = step.Fraction
		}
	}
	return fraction == 1 || random.nextFraction() < fraction
}
