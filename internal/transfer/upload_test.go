package transfer

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestSignalShortlyAfterTheEndOfAPipeFailsItsRead(t *testing.T) {
	for signalDelay, expected := range map[time.Duration]error{5 * time.Millisecond: context.Canceled, time.Second: nil} {
		readEnd, writeEnd, err := os.Pipe()
		if err = errors.Join(err, writeEnd.Close()); err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer time.AfterFunc(signalDelay, cancel).Stop()
			if _, err := io.ReadAll(newInterruptibleReader(ctx, readEnd)); !errors.Is(err, expected) {
				t.Errorf("with a signal %v after EOF, the read returned %v, expected %v", signalDelay, err, expected)
			}
		})
		readEnd.Close()
	}
}
