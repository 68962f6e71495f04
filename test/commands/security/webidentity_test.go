package security

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/oidctest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// writeAndReadUntil fails at the first error or wrong content.
func writeAndReadUntil(ctx context.Context, c *client.Client, path object.Path, isDone func() bool) error {
	for count := 0; !isDone(); count++ {
		expected := fmt.Sprint(count)
		if _, err := c.Put(ctx, path, []byte(expected), client.PutOptions{}); err != nil {
			return err
		}
		if content, err := c.ReadFile(ctx, path); err != nil || string(content) != expected {
			return fmt.Errorf("%s has %q, expected %q: %w", path, content, expected, err)
		}
	}
	return nil
}

func TestNativeClientsOutlastTheirTemporaryKeys(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	issuer := oidctest.Start(t)
	keys := testKeys + issuer.FormatRole("team") + "read-write = ['s3://sample/team/']\nduration = '6s'\n"
	keysPath := clustertest.WriteTemporaryFile(t, []byte(keys))
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments, WorkerArguments: []string{"--keys-file", keysPath},
	})
	var exchangeCount atomic.Int64
	c := must.Get(client.Dial(t.Context(), client.Config{Endpoints: cluster.NativeAddresses(), Role: "team", GetToken: func() (string, error) {
		exchangeCount.Add(1)
		return issuer.SignToken(), nil
	}}))
	defer c.Close()

	// The key of an S3 client is from one worker, and is no older than the native client's first.
	output := must.Get(sts.New(sts.Options{Region: localcluster.Region, BaseEndpoint: &cluster.Workers[0].S3Endpoint}).AssumeRoleWithWebIdentity(t.Context(),
		&sts.AssumeRoleWithWebIdentityInput{RoleArn: aws.String("team"), RoleSessionName: aws.String("test"), WebIdentityToken: aws.String(issuer.SignToken())}))
	s3Client := clustertest.NewS3Client(t, cluster.Workers[1].S3Endpoint, *output.Credentials.AccessKeyId, *output.Credentials.SecretAccessKey)
	var hasExpired atomic.Bool
	var group errgroup.Group
	for index := range 4 {
		group.Go(func() error {
			return writeAndReadUntil(t.Context(), c, object.Path(fmt.Sprint("sample/team/", index)), hasExpired.Load)
		})
	}
	storetest.WaitUntil(t, "the S3 client's key has expired", func() bool {
		_, err := s3Client.Head(t.Context(), "sample/team/absent")
		return !errors.Is(err, object.ErrNotFound)
	})
	hasExpired.Store(true)
	clustertest.RequireNoError(t, group.Wait())
	if _, err := s3Client.Get(t.Context(), "sample/team/0", object.GetOptions{}); err == nil || !strings.Contains(err.Error(), s3api.ErrExpiredToken.Code) {
		t.Errorf("an expired key got %v, expected ExpiredToken", err)
	}
	if _, err := c.Stat(t.Context(), "sample/team/0"); err != nil || exchangeCount.Load() < 2 {
		t.Errorf("got %v after %d exchanges, expected a renewed key", err, exchangeCount.Load())
	}

	if count := clustertest.GetMetric(t, cluster.Workers[1], "ringcache_key_requests_total", "team"); count == 0 {
		t.Error("the metrics have no request under the role's ID")
	}

	command := clustertest.NewCommand(t, cluster, "ls", "s3://sample/team/")
	command.Env = append(command.Env, "AWS_ACCESS_KEY_ID=", "AWS_ROLE_ARN=arn:aws:iam::000000000000:role/team",
		"AWS_WEB_IDENTITY_TOKEN_FILE="+clustertest.WriteTemporaryFile(t, []byte(issuer.SignToken())))
	if listing, err := command.CombinedOutput(); err != nil || strings.Count(string(listing), "\n") != 4 {
		t.Errorf("ringcache ls returned %v, expected 4 files:\n%s", err, listing)
	}

	clustertest.RequireNoError(t, os.WriteFile(keysPath, []byte(testKeys), 0o600))
	for _, worker := range cluster.Workers {
		clustertest.WaitForLog(t, worker.Process, "reloaded --keys-file")
	}
	if _, err := c.Stat(t.Context(), "sample/team/0"); !errors.Is(err, object.ErrAccessDenied) {
		t.Errorf("a removed role got %v, expected AccessDenied", err)
	}
}
