package store

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

const (
	skewErrorCode = "RequestTimeTooSkewed"
	// minSkew is the difference from which a rejection is attributed to the clocks, as in the SDK. S3 accepts 15 minutes.
	minSkew           = 4 * time.Minute
	signingTimeFormat = "20060102T150405Z"
)

// skewSigner signs with the store's time. The SDK's own correction is disabled, because it covers only the calls that the SDK sends.
type skewSigner struct {
	s3.HTTPSignerV4
	// offset is the store's clock minus this machine's.
	offset  atomic.Int64
	current atomic.Pointer[secretSigner]
}

// secretSigner signs with one secret only. The SDK's signer caches a day's signing key by access key ID, so it would ignore
// a new secret for the same ID.
type secretSigner struct {
	s3.HTTPSignerV4
	secret string
}

func (s *skewSigner) getSigner(secret string) s3.HTTPSignerV4 {
	if s.current.Load() == nil {
		s.current.CompareAndSwap(nil, &secretSigner{s.HTTPSignerV4, secret})
	}
	signer := s.current.Load()
	if signer.secret != secret {
		signer = &secretSigner{v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }), secret}
		s.current.Store(signer)
	}
	return signer.HTTPSignerV4
}

// SignHTTP implements s3.HTTPSignerV4.
func (s *skewSigner) SignHTTP(ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string,
	signingTime time.Time, options ...func(*v4.SignerOptions),
) error {
	return s.getSigner(credentials.SecretAccessKey).SignHTTP(ctx, credentials, request, payloadHash, service, region,
		signingTime.Add(time.Duration(s.offset.Load())), options...)
}

// learnSkew reports whether err rejects a request for its signing time. Later requests are then signed with the store's.
func (s *skewSigner) learnSkew(err error) bool {
	response := getResponse(err)
	apiError, ok := errors.AsType[smithy.APIError](err)
	// The response to a HEAD has no error code.
	if response == nil || !ok || response.StatusCode != http.StatusForbidden ||
		(apiError.ErrorCode() != skewErrorCode && response.Request.Method != http.MethodHead) {
		return false
	}
	storeTime, dateErr := http.ParseTime(response.Header.Get("Date"))
	signingTime, signingErr := time.Parse(signingTimeFormat, response.Request.Header.Get("X-Amz-Date"))
	if dateErr != nil || signingErr != nil || storeTime.Sub(signingTime).Abs() < minSkew {
		return false
	}
	s.offset.Store(int64(time.Until(storeTime)))
	return true
}
