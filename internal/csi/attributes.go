package csi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"

	"github.com/loxbridge/ringcache/internal/config"
)

// The names that Kubernetes adds to a volume's attributes.
const (
	kubeletPrefix     = "csi.storage.k8s.io/"
	provisionerPrefix = "storage.kubernetes.io/"
	tokensName        = kubeletPrefix + "serviceAccount.tokens"
)

func checkTarget(volumeID, targetPath string) error {
	if volumeID == "" || !filepath.IsAbs(targetPath) {
		return fmt.Errorf("the volume ID is %q and the target path %q, expected an ID and an absolute path", volumeID, targetPath)
	}
	return nil
}

// parsePublishRequest checks what a tenant controls. Its errors quote no secret.
func parsePublishRequest(in *spec.NodePublishVolumeRequest) (out request, err error) {
	attributes := in.GetVolumeContext()
	out.TargetPath = filepath.Clean(in.GetTargetPath())
	out.Pod = attributes[kubeletPrefix+"pod.namespace"] + "/" + attributes[kubeletPrefix+"pod.name"]
	out.Volume = &volume{ID: in.GetVolumeId(), IsReadOnly: in.GetReadonly()}
	err = cmp.Or(checkTarget(in.GetVolumeId(), in.GetTargetPath()), out.Volume.applyCapability(in.GetVolumeCapability()),
		out.Volume.applyAttributes(attributes))
	if err == nil {
		out.Credentials, err = parseCredentials(out.Volume.Role, attributes, in.GetSecrets())
	}
	return out, err
}

func (v *volume) applyCapability(capability *spec.VolumeCapability) error {
	if capability.GetMount() == nil {
		return errors.New("the volume capability is not that of a file system")
	}
	for _, option := range capability.GetMount().GetMountFlags() {
		if option != "ro" && option != "rw" {
			name, _, _ := strings.Cut(option, "=")
			return fmt.Errorf("mount option %q is not supported, expected ro or rw", name)
		}
		v.IsReadOnly = v.IsReadOnly || option == "ro"
	}
	switch capability.GetAccessMode().GetMode() {
	case spec.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY, spec.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY:
		v.IsReadOnly = true
	}
	return nil
}

func (v *volume) applyAttributes(attributes map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		var err error
		switch value := strings.TrimSpace(attributes[name]); {
		case name == "path", strings.HasPrefix(name, kubeletPrefix), strings.HasPrefix(name, provisionerPrefix):
		case name == "role":
			v.Role = value
		case name == "zone":
			v.Zone, v.HasZone = value, true
		case name == "strict":
			v.IsStrict, err = strconv.ParseBool(value)
		default:
			err = errors.New("expected path, role, zone or strict")
		}
		if err != nil {
			return fmt.Errorf("volume attribute %q: %w", name, err)
		}
	}
	prefix, err := config.ParseRemotePath(strings.TrimSpace(attributes["path"]))
	if err != nil {
		return fmt.Errorf(`volume attribute "path": %w`, err)
	}
	v.Prefix = string(config.ToDirectory(prefix))
	return nil
}

// parseCredentials has no default, so that no volume gets the access of the node.
func parseCredentials(role string, attributes, secrets map[string]string) (credentials, error) {
	key := credentials{
		AccessKeyID: strings.TrimSpace(secrets["AWS_ACCESS_KEY_ID"]), SecretAccessKey: strings.TrimSpace(secrets["AWS_SECRET_ACCESS_KEY"]),
	}
	switch {
	case role == "" && key.AccessKeyID != "" && key.SecretAccessKey != "":
		return key, nil
	case role == "" || key != credentials{}:
		return credentials{}, errors.New(`expected either the volume attribute "role", ` +
			"or a nodePublishSecretRef with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	// A CSIDriver with serviceAccountTokenInSecrets has the tokens among the secrets.
	var byAudience map[string]struct{ Token string }
	if json.Unmarshal([]byte(cmp.Or(secrets[tokensName], attributes[tokensName])), &byAudience) != nil || len(byAudience) != 1 {
		return credentials{}, errors.New("the request does not have one service account token: the CSIDriver needs one entry in tokenRequests")
	}
	return credentials{Token: slices.Collect(maps.Values(byAudience))[0].Token}, nil
}
