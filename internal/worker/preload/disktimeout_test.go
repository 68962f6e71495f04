package preload

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
)

func TestDiskTimeoutBoundsOneOperation(t *testing.T) {
	for _, test := range []struct {
		name                            string
		operationTime, expectedDuration time.Duration
		expectedError                   error
	}{
		{"slow", diskTimeout - time.Second, 3 * (diskTimeout - time.Second), nil},
		{"hung", time.Hour, diskTimeout + diskCheckInterval, object.ErrUnavailable},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now()
				s := &Service{getDiskStallTime: func() time.Duration { return time.Since(startedAt) % test.operationTime }}
				defer s.background.Wait()
				serve := withDiskTimeout(s, func(_ context.Context, _ *auth.Key, operationCount int) (int, error) {
					time.Sleep(time.Duration(operationCount) * test.operationTime)
					return operationCount, nil
				})
				response, err := serve(t.Context(), nil, 3)
				if duration := time.Since(startedAt); !errors.Is(err, test.expectedError) || duration != test.expectedDuration {
					t.Errorf("the call returned %v after %v, expected %v after %v", err, duration, test.expectedError, test.expectedDuration)
				}
				if err == nil && response != 3 {
					t.Errorf("the response is %d, expected 3", response)
				}
			})
		})
	}
}
