package store

import "time"

// timeParser parses RFC 3339 times to Unix seconds. Neighbors in a listing are mostly from one day, whose start it keeps.
type timeParser struct {
	date     string
	dayStart int64
}

// The times of a listing have the form of listTimeLayout, and their first dateLength bytes are the date.
const listTimeLayout, dateLength = "2006-01-02T15:04:05.000Z", len("2006-01-02T")

func (p *timeParser) parse(text string) (int64, error) {
	seconds, isUTC := parseTimeOfDay(text)
	if isUTC && text[:dateLength] == p.date {
		return p.dayStart + seconds, nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if isUTC && err == nil {
		p.date, p.dayStart = text[:dateLength], parsed.Unix()-seconds
	}
	return parsed.Unix(), err
}

// parseTimeOfDay returns ok if text continues after its date as listTimeLayout does.
func parseTimeOfDay(text string) (seconds int64, ok bool) {
	if len(text) != len(listTimeLayout) {
		return 0, false
	}
	t := text[dateLength:len(listTimeLayout)]
	hours, minutes, wholeSeconds := 10*int64(t[0]-'0')+int64(t[1]-'0'), 10*int64(t[3]-'0')+int64(t[4]-'0'), 10*int64(t[6]-'0')+int64(t[7]-'0')
	hasDigits := max(t[1]-'0', t[4]-'0', t[7]-'0', t[9]-'0', t[10]-'0', t[11]-'0') < 10
	hasSeparators := t[2] == ':' && t[5] == ':' && t[8] == '.' && t[12] == 'Z'
	return 3600*hours + 60*minutes + wholeSeconds, hasDigits && hasSeparators && hours < 24 && minutes < 60 && wholeSeconds < 60
}
