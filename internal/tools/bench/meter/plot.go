package meter

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// The layout of a plot, in pixels.
const (
	plotMargin, plotWidth = 70, 860
	panelHeight, panelGap = 90, 50
	// Successive labels take the rows in turn, so that those of short phases do not overlap.
	phaseLabelTop, phaseLabelHeight, phaseLabelRowCount = 24, 12, 3
)

// FormatSVG returns a plot with one panel for each measure that is not always 0. It marks the start of each of
// phases, which follow each other from the first second.
func (t *Timeline) FormatSVG(phases []Phase) []byte {
	var panels bytes.Buffer
	top := panelGap
	if len(phases) > 0 {
		top += phaseLabelRowCount * phaseLabelHeight
	}
	seconds := newLinearAxis(float64(len(t.Seconds)), 16)
	for _, measure := range measures {
		var points []point
		low, high := math.Inf(1), 0.0
		for index, second := range t.Seconds {
			if value := measure.getValue(second, 1); second.isMeasured() && (value > 0 || !measure.isLog) {
				points, low, high = append(points, point{float64(index), value}), min(low, value), max(high, value)
			}
		}
		if high == 0 {
			continue
		}
		values := newLinearAxis(high, 3)
		if measure.isLog {
			values = newLogAxis(low, high)
		}
		fmt.Fprintf(&panels, `<g transform="translate(%d %d)"><text y="-8" font-weight="bold">%s</text>`,
			plotMargin, top, measure.name)
		drawPanel(&panels, seconds, values, points)
		panels.WriteString("</g>\n")
		top += panelHeight + panelGap
	}
	drawPhases(&panels, seconds, phases, float64(len(t.Seconds)), top-panelGap)
	return fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11">
<rect width="100%%" height="100%%" fill="white"/><text x="%d" y="20" font-size="14">%s, by second</text>
%s</svg>
`, plotWidth+2*plotMargin, top, plotMargin, html.EscapeString(t.Title), &panels)
}

type point struct{ second, value float64 }

// axis spans its ticks, of which it has at least two.
type axis struct {
	ticks     []float64
	transform func(float64) float64
}

// newLinearAxis returns an axis from 0 to at least high, in at most stepCount round steps.
func newLinearAxis(high, stepCount float64) axis {
	step := math.Pow(10, math.Floor(math.Log10(high/stepCount)))
	for _, factor := range []float64{2, 2.5, 2} {
		if step*stepCount < high {
			step *= factor
		}
	}
	a := axis{[]float64{0}, func(value float64) float64 { return value }}
	for tick := 0.0; tick < high; a.ticks = append(a.ticks, tick) {
		tick += step
	}
	return a
}

func newLogAxis(low, high float64) axis {
	tick := math.Pow(10, math.Floor(math.Log10(low)))
	a := axis{[]float64{tick}, math.Log}
	for ; tick <= high; a.ticks = append(a.ticks, tick) {
		tick *= 10
	}
	return a
}

// getFraction returns 0 for the first tick and 1 for the last.
func (a axis) getFraction(value float64) float64 {
	first, last := a.transform(a.ticks[0]), a.transform(a.ticks[len(a.ticks)-1])
	return (a.transform(value) - first) / (last - first)
}

func drawPanel(output *bytes.Buffer, seconds, values axis, points []point) {
	getX := func(second float64) float64 { return plotWidth * seconds.getFraction(second) }
	getY := func(value float64) float64 { return panelHeight * (1 - values.getFraction(value)) }
	for _, tick := range seconds.ticks {
		fmt.Fprintf(output, `<path d="M%.0f 0v%d" stroke="#ddd"/><text x="%.0[1]f" y="%[2]d" dy="14" text-anchor="middle">%s</text>`,
			getX(tick), panelHeight, FormatNumber(tick))
	}
	for _, tick := range values.ticks {
		fmt.Fprintf(output, `<path d="M0 %.0fh%d" stroke="#ddd"/><text x="-6" y="%.0[1]f" dy="4" text-anchor="end">%[3]s</text>`,
			getY(tick), plotWidth, FormatNumber(tick))
	}
	output.WriteString(`<polyline fill="none" stroke="#1f5fa8" stroke-width="1.5" points="`)
	for _, p := range points {
		fmt.Fprintf(output, "%.1f,%.1f ", getX(p.second), getY(p.value))
	}
	output.WriteString(`"/>`)
}

// drawPhases draws a labeled line down to bottom for each phase that starts before endSecond.
func drawPhases(output *bytes.Buffer, seconds axis, phases []Phase, endSecond float64, bottom int) {
	startSecond := 0.0
	for index, phase := range phases {
		if startSecond >= endSecond {
			return
		}
		x, y := plotMargin+plotWidth*seconds.getFraction(startSecond), phaseLabelTop+index%phaseLabelRowCount*phaseLabelHeight
		fmt.Fprintf(output, `<line x1="%.0f" x2="%.0[1]f" y1="%d" y2="%d" stroke="#c0392b" stroke-dasharray="2 3"/>`, x, y, bottom)
		fmt.Fprintf(output, `<text x="%.0f" y="%d" fill="#c0392b">%s</text>`+"\n", x+3, y+phaseLabelHeight, html.EscapeString(phase.Name))
		startSecond += phase.Duration.Seconds()
	}
}
