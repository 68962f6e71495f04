//go:build realclients || allclients

package clients

import (
	"encoding/json"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/oidctest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestAWSClientsExchangeATokenForCredentials(t *testing.T) {
	t.Parallel()
	issuer := oidctest.Start(t)
	keysArgument := "--keys-file=" + clustertest.WriteTemporaryFile(t, []byte(issuer.FormatRole("team")+
		"read-write = ['s3://sample/team/']\n[[key]]\nid = 'gateway'\nsecret = 'secret'\nread-write = ['*']\n"))
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments, WorkerArguments: []string{keysArgument},
	})
	cluster.AccessKeyID, cluster.Secret = "gateway", "secret"
	runScript(t, "web_identity.py", []string{
		"AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=" + localcluster.Region,
		"AWS_ENDPOINT_URL=" + cluster.Workers[0].S3Endpoint, "AWS_ENDPOINT_URL_S3=http://" + clustertest.StartGateway(t, cluster, keysArgument),
		"AWS_ROLE_ARN=arn:aws:iam::000000000000:role/team",
		"AWS_WEB_IDENTITY_TOKEN_FILE=" + clustertest.WriteTemporaryFile(t, []byte(issuer.SignToken())),
		"REFUSED_TOKENS=" + string(must.Get(json.Marshal(issuer.SignRefusedTokens()))),
	})
}
