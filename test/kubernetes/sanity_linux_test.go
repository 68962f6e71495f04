//go:build fuse

package kubernetes

import (
	"context"
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/kubernetes-csi/csi-test/v5/pkg/sanity"
	"github.com/onsi/ginkgo/v2"
	"github.com/onsi/gomega"
	"google.golang.org/grpc"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
)

// answerControllerCalls stands in for the author of a PersistentVolume. csi-sanity mounts only volumes that a controller has created.
func answerControllerCalls(
	ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	switch reply := reply.(type) {
	case *spec.CreateVolumeResponse:
		name := request.(*spec.CreateVolumeRequest).Name
		reply.Volume = &spec.Volume{VolumeId: name, VolumeContext: map[string]string{"path": "s3://sample/" + name}}
	case *spec.ControllerGetCapabilitiesResponse:
		reply.Capabilities = []*spec.ControllerServiceCapability{{Type: &spec.ControllerServiceCapability_Rpc{
			Rpc: &spec.ControllerServiceCapability_RPC{Type: spec.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME},
		}}}
	case *spec.GetPluginCapabilitiesResponse:
		err := invoke(ctx, method, request, reply, connection, options...)
		reply.Capabilities = append(reply.Capabilities, &spec.PluginCapability{Type: &spec.PluginCapability_Service_{
			Service: &spec.PluginCapability_Service{Type: spec.PluginCapability_Service_CONTROLLER_SERVICE},
		}})
		return err
	case *spec.DeleteVolumeResponse:
	default:
		return invoke(ctx, method, request, reply, connection, options...)
	}
	return nil
}

func (f *fixture) testSanity(t *testing.T) {
	n := startNode(t, f.flags, hostPIDFlags)
	config := sanity.NewTestConfig()
	config.Address, config.TargetPath, config.StagingPath = "unix://"+n.getPath("csi.sock"), n.getPath("pods", "sanity"), n.getPath("staging")
	config.DialOptions = append(config.DialOptions, grpc.WithUnaryInterceptor(answerControllerCalls))
	config.SecretsFile = clustertest.WriteTemporaryFile(t,
		[]byte("NodePublishVolumeSecret: {AWS_ACCESS_KEY_ID: operator, AWS_SECRET_ACCESS_KEY: "+operatorSecret+"}"))
	defer sanity.GinkgoTest(&config).Finalize()
	gomega.RegisterFailHandler(ginkgo.Fail)
	suite, reporter := ginkgo.GinkgoConfiguration()
	suite.FocusStrings, suite.RandomSeed, reporter.NoColor = []string{"Identity Service", "Node Service"}, 1, true
	ginkgo.RunSpecs(t, "csi-sanity", suite, reporter)
	if count := strings.Count(n.readLog(), "msg=mounted"); count != 3 {
		t.Errorf("csi-sanity has mounted %d volumes, expected 3", count)
	}
	n.checkIsClean()
}
