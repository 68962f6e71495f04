package s3api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/s3/http1"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

type acceptingIssuer struct{}

func (acceptingIssuer) GetName() string { return "issuer" }

func (acceptingIssuer) VerifyToken(context.Context, string, string) (string, error) {
	return "job", nil
}

// signWithRoles returns keys with roleCount roles, and a request of each whose key lasts for a minute.
func signWithRoles(t testing.TB, roleCount int) (keys auth.Keyring, heads []*http1.Request) {
	keys = auth.Keyring{}
	for index := range roleCount {
		role := auth.NewUnrestrictedKey(fmt.Sprint("role-", index), "")
		role.SetRole(&auth.Role{Secret: "secret", Issuer: acceptingIssuer{}, Subjects: []string{"job"}, MaxDuration: time.Minute})
		keys[role.ID] = role
		key, request := must.Get(role.AssumeRole(t.Context(), "", 0)), must.Get(http.NewRequest(http.MethodGet, "http://host/bucket/key", nil))
		must.Get(0, v4.NewSigner().SignHTTP(t.Context(), aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}, request,
			emptySHA256, "s3", "us-east-1", time.Now()))
		head, _ := transmitRequest(request)
		heads = append(heads, head)
	}
	return keys, heads
}

func TestCachedSigningKeyExpiresAndIsRevoked(t *testing.T) {
	startedAt := time.Now()
	keyring, heads := signWithRoles(t, 1000) // Some share a slot.
	keys := auth.NewKeySet(keyring)
	verifier := Verifier{Keys: keys, Cache: new(SigningKeyCache)}
	checkAll := func(now time.Time, expected error) {
		t.Helper()
		var request Request
		for index, head := range heads {
			must.Get(0, request.Parse(head, nil))
			identity, err := verifier.Authenticate(&request, now)
			if !errors.Is(err, expected) || (err == nil && identity.Key.ID != fmt.Sprint("role-", index)) {
				t.Fatalf("request %d got %+v and %v, expected %v", index, identity.Key, err, expected)
			}
		}
	}
	checkAll(startedAt, nil)
	checkAll(startedAt, nil)
	checkAll(time.Now().Add(time.Minute), ErrExpiredToken)
	keys.Replace(nil)
	checkAll(startedAt, ErrInvalidAccessKeyID)
}

func TestPresignedV2URLExpiresWithItsKey(t *testing.T) {
	keys, _ := signWithRoles(t, 1)
	key := must.Get(keys["role-0"].AssumeRole(t.Context(), "", 0))
	request := Request{Query: http1.Headers{{Name: "AWSAccessKeyId", Value: key.ID}, {Name: "Expires", Value: "9999999999"}}}
	if _, err := (&Verifier{Keys: keys}).Authenticate(&request, key.ExpiresAt); !errors.Is(err, ErrExpiredToken) {
		t.Errorf("got %v, expected ExpiredToken", err)
	}
}

func BenchmarkAuthenticateTemporaryKeys(b *testing.B) {
	for _, keyCount := range []int{1, 30, 300, 3000} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			now := time.Now()
			keys, heads := signWithRoles(b, keyCount)
			verifier := Verifier{Keys: auth.NewKeySet(keys), Cache: new(SigningKeyCache)}
			var request Request
			for index := 0; b.Loop(); index++ {
				must.Get(0, request.Parse(heads[index%keyCount], nil))
				must.Get(verifier.Authenticate(&request, now))
			}
		})
	}
}
