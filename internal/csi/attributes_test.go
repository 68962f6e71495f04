package csi

import (
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
)

type publishRequest = spec.NodePublishVolumeRequest

func parseEditedRequest(edit func(*publishRequest)) (request, error) {
	in := &publishRequest{
		VolumeId: "id", TargetPath: "/pods/target",
		VolumeCapability: &spec.VolumeCapability{AccessType: &spec.VolumeCapability_Mount{Mount: &spec.VolumeCapability_MountVolume{}}},
		VolumeContext:    map[string]string{"path": "s3://bucket/prefix", tokensName: `{"ringcache": {"token": "hidden token"}}`},
		Secrets:          map[string]string{"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "hidden secret\n"},
	}
	edit(in)
	return parsePublishRequest(in)
}

func TestRequestSetsTheVolume(t *testing.T) {
	key, token := credentials{AccessKeyID: "key", SecretAccessKey: "hidden secret"}, credentials{Token: "hidden token"}
	for name, test := range map[string]struct {
		edit        func(*publishRequest)
		volume      volume
		credentials credentials
	}{
		"default":   {func(*publishRequest) {}, volume{}, key},
		"read-only": {func(r *publishRequest) { r.Readonly = true }, volume{IsReadOnly: true}, key},
		"option ro": {func(r *publishRequest) { r.VolumeCapability.GetMount().MountFlags = []string{"ro", "rw"} }, volume{IsReadOnly: true}, key},
		"ReadOnlyMany": {func(r *publishRequest) {
			r.VolumeCapability.AccessMode = &spec.VolumeCapability_AccessMode{Mode: spec.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY}
		}, volume{IsReadOnly: true}, key},
		"path from a YAML block": {func(r *publishRequest) { r.VolumeContext["path"] += "/\n" }, volume{}, key},
		"strict":                 {func(r *publishRequest) { r.VolumeContext["strict"] = "True" }, volume{IsStrict: true}, key},
		"zone":                   {func(r *publishRequest) { r.VolumeContext["zone"] = "a" }, volume{Zone: "a", HasZone: true}, key},
		"no zone":                {func(r *publishRequest) { r.VolumeContext["zone"] = "" }, volume{HasZone: true}, key},
		"role":                   {func(r *publishRequest) { r.VolumeContext["role"], r.Secrets = "team", nil }, volume{Role: "team"}, token},
		"token among the secrets": {func(r *publishRequest) {
			r.Secrets = map[string]string{tokensName: r.VolumeContext[tokensName]}
			r.VolumeContext["role"], r.VolumeContext[tokensName] = "team", ""
		}, volume{Role: "team"}, token},
	} {
		test.volume.ID, test.volume.Prefix = "id", "bucket/prefix/"
		if r, err := parseEditedRequest(test.edit); err != nil || *r.Volume != test.volume || r.Credentials != test.credentials {
			t.Errorf("%s: got %+v with %+v (%v), expected %+v with %+v", name, r.Volume, r.Credentials, err, test.volume, test.credentials)
		}
	}
}

func TestInvalidRequestIsRefusedWithoutItsSecrets(t *testing.T) {
	for _, test := range []struct {
		expected string
		edit     func(*publishRequest)
	}{
		{`attribute "endpoints"`, func(r *publishRequest) { r.VolumeContext["endpoints"] = "hidden" }},
		{`attribute "strict"`, func(r *publishRequest) { r.VolumeContext["strict"] = "yes" }},
		{`attribute "path"`, func(r *publishRequest) { r.VolumeContext["path"] = "/etc" }},
		{`attribute "path"`, func(r *publishRequest) { delete(r.VolumeContext, "path") }},
		{`option "password"`, func(r *publishRequest) { r.VolumeCapability.GetMount().MountFlags = []string{"password=hidden"} }},
		{"file system", func(r *publishRequest) { r.VolumeCapability.AccessType = &spec.VolumeCapability_Block{} }},
		{"absolute path", func(r *publishRequest) { r.TargetPath = "target" }},
		{"expected either", func(r *publishRequest) { r.Secrets = nil }},
		{"expected either", func(r *publishRequest) { r.VolumeContext["role"] = "team" }},
		{"tokenRequests", func(r *publishRequest) {
			r.VolumeContext["role"], r.VolumeContext[tokensName], r.Secrets = "team", "hidden", nil
		}},
	} {
		if _, err := parseEditedRequest(test.edit); err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("got %v, expected an error with %q and no secret", err, test.expected)
		}
	}
}
