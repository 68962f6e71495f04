package store

import "github.com/aws/smithy-go/middleware"

// This file lowers the SDK's CPU cost per request, which dominates a cold read of a small object.

// removeUnusedMiddleware drops retries and telemetry headers. An operation may lack any of them.
func removeUnusedMiddleware(stack *middleware.Stack) error {
	for _, id := range []string{"Retry", "RetryMetricsHeader"} {
		_, _ = stack.Finalize.Remove(id)
	}
	for _, id := range []string{"UserAgent", "ClientRequestID", "RecursionDetection", "AWSChecksum:ResponseMetricsTracking"} {
		_, _ = stack.Build.Remove(id)
	}
	_, _ = stack.Serialize.Remove("isExpressUserAgent")
	return nil
}

// sdkStackSize is a frame that makes the runtime allocate the stack that the SDK's nested middleware needs.
const sdkStackSize = 40 << 10

// growStack grows a new goroutine's stack once, while it is shallow, instead of at each doubling inside the SDK.
//
//go:noinline
func growStack(index int) byte {
	var frame [sdkStackSize]byte
	return frame[index]
}
