package usage

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	logFlushInterval = 100 * time.Millisecond
	// maxPendingLogSize bounds the lines that wait for the disk. Further ones are dropped, so no request waits for the log.
	maxPendingLogSize = 8 << 20
	logCloseTimeout   = 2 * time.Second
)

// Log is an access log, with one JSON object on each line. It opens its file for each write, so a rotation needs no signal.
type Log struct {
	path         string
	logger       *slog.Logger
	warningLimit rate.Sometimes
	droppedCount atomic.Int64
	stop, done   chan struct{}

	mutex   sync.Mutex
	pending []byte
}

// OpenLog returns a log that appends to the file at path, or to standard output for "-". It returns nil for an empty path.
func OpenLog(path string, logger *slog.Logger) (*Log, error) {
	if path == "" {
		return nil, nil
	}
	if path == "-" { // By default, a write to standard output ends the process once the reader of its pipe has exited.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	l := &Log{path: path, logger: logger, stop: make(chan struct{}), done: make(chan struct{})}
	l.warningLimit.Interval = time.Minute
	if err := l.appendToFile(nil); err != nil {
		return nil, err
	}
	go l.flushPeriodically()
	return l, nil
}

// Close writes the pending lines, unless the disk hangs. l can be nil.
func (l *Log) Close() {
	if l == nil {
		return
	}
	close(l.stop)
	select {
	case <-l.done:
	case <-time.After(logCloseTimeout):
	}
}

func (l *Log) write(request *Request) {
	if l == nil {
		return
	}
	line := appendLogLine(make([]byte, 0, 512), request, time.Now())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pending)+len(line) > maxPendingLogSize {
		l.droppedCount.Add(1)
	} else {
		l.pending = append(l.pending, line...)
	}
}

func appendLogLine(line []byte, request *Request, now time.Time) []byte {
	line = now.UTC().AppendFormat(append(line, `{"time":"`...), time.RFC3339Nano)
	line = appendEscaped(append(line, `","interface":"`...), request.Interface)
	line = appendEscaped(append(line, `","client":"`...), request.Client)
	line = appendEscaped(append(line, `","access_key":"`...), request.KeyID)
	line = appendEscaped(append(line, `","operation":"`...), request.Operation)
	line = appendEscaped(append(line, `","path":"`...), string(request.Path))
	line = strconv.AppendInt(append(line, `","status":`...), int64(request.Status), 10)
	line = strconv.AppendInt(append(line, `,"sent_bytes":`...), request.SentBytes, 10)
	line = strconv.AppendInt(append(line, `,"received_bytes":`...), request.ReceivedBytes, 10)
	line = strconv.AppendInt(append(line, `,"microseconds":`...), request.Duration.Microseconds(), 10)
	return append(line, "}\n"...)
}

// appendEscaped percent-encodes what is not printable ASCII or needs an escape in JSON. A key need not be UTF-8, which JSON must.
func appendEscaped(line []byte, text string) []byte {
	const hexDigits = "0123456789ABCDEF"
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '%' {
			line = append(line, '%', hexDigits[c>>4], hexDigits[c&15])
		} else {
			line = append(line, c)
		}
	}
	return line
}

func (l *Log) flushPeriodically() {
	defer close(l.done)
	ticker := time.NewTicker(logFlushInterval)
	defer ticker.Stop()
	var lines []byte
	for isLast := false; !isLast; {
		select {
		case <-ticker.C:
		case <-l.stop:
			isLast = true
		}
		l.mutex.Lock()
		lines, l.pending = l.pending, lines[:0]
		l.mutex.Unlock()
		if len(lines) == 0 {
			continue
		}
		if err := l.appendToFile(lines); err != nil {
			l.droppedCount.Add(int64(bytes.Count(lines, []byte{'\n'})))
			l.warningLimit.Do(func() { l.logger.Warn("cannot write the access log", "error", err) })
		}
	}
}

func (l *Log) appendToFile(lines []byte) error {
	if l.path == "-" {
		_, err := os.Stdout.Write(lines)
		return err
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	count, err := file.Write(lines)
	if status, statErr := file.Stat(); err != nil && statErr == nil { // A full disk must not leave half a line before the next.
		_ = file.Truncate(status.Size() - int64(count))
	}
	return errors.Join(err, file.Close())
}
