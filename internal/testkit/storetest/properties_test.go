package storetest_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

var testProperties = object.Properties{
	StorageClass: "REDUCED_REDUNDANCY",
	Encryption:   object.Encryption{Algorithm: object.EncryptionKMS, KMSKeyID: "arn:aws:kms:own-key"},
	Tags:         object.EncodeTags([]object.Tag{{Key: "a b", Value: "c+d=e"}, {Key: "team", Value: ""}}),
}

// readProperties returns what the backend of s reports for key.
func readProperties(s storetest.Session, key string) object.Properties {
	s.T.Helper()
	properties := s.Head(key).Attributes.GetProperties()
	tags, err := s.Backend.ListTags(s.Context(), s.Path(key))
	s.ExpectError("ListTags", err, nil)
	slices.SortFunc(tags, func(a, b object.Tag) int { return cmp.Compare(a.Key, b.Key) })
	properties.Tags = object.EncodeTags(tags)
	return properties
}

func expectProperties(s storetest.Session, key string, expected object.Properties) {
	s.T.Helper()
	if actual := readProperties(s, key); actual != expected {
		s.T.Errorf("%s: %s has the properties %+v, expected %+v", s.Name, key, actual, expected)
	}
}

// uploadFunctions write a key with options, by each kind of upload.
var uploadFunctions = map[string]func(s storetest.Session, key string, options object.PutOptions) error{
	"put": func(s storetest.Session, key string, options object.PutOptions) error {
		_, err := s.Backend.Put(s.Context(), s.Path(key), storetest.NewBody("put"), options)
		return err
	},
	"multipart": func(s storetest.Session, key string, options object.PutOptions) (err error) {
		upload, part := object.Upload{Path: s.Path(key)}, object.Part{Number: 1}
		if upload.ID, err = s.Backend.CreateUpload(s.Context(), upload.Path, options); err != nil {
			return err
		}
		if part.ETag, err = s.Backend.UploadPart(s.Context(), upload, 1, storetest.NewBody("multipart")); err != nil {
			return err
		}
		_, err = s.Backend.CompleteUpload(s.Context(), upload, []object.Part{part}, options.GetMutationOptions())
		return err
	},
}

// checkChosenProperties writes through s, and reads from direct.
func checkChosenProperties(s, direct storetest.Session, chosen object.Properties) {
	for key, upload := range uploadFunctions {
		s.ExpectError(key, upload(s, key, object.PutOptions{Properties: chosen}), nil)
		expectProperties(direct, key, chosen)
	}
	options := object.CopyOptions{ReplaceTags: true, PutOptions: object.PutOptions{Properties: chosen}}
	s.Put("plain", "content")
	_, err := s.Backend.Copy(s.Context(), s.Path("a/copy"), object.CopySource{Path: s.Path("plain")}, options)
	s.ExpectError("Copy", err, nil)
	expectProperties(direct, "a/copy", chosen)
}

func TestEmulatorKeepsProperties(t *testing.T) {
	for name, server := range map[string]*emulatortest.Server{
		"whole": emulatortest.Start(t), "sharded": emulatortest.StartFrontend(t, emulatortest.StartShards(t, 3)),
	} {
		client := storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
		s := storetest.Session{T: t, Backend: client, Bucket: server.Bucket, Name: name}
		checkChosenProperties(s, s, testProperties)
		if class := s.List(s.NewListRequest("a/", ""))[0].StorageClass.String(); class != testProperties.StorageClass {
			t.Errorf("%s: the listing has the storage class %s, expected %s", name, class, testProperties.StorageClass)
		}
		for _, key := range []string{"b/copy", "c/copy", "d/copy"} { // Some are on another shard than their source.
			_, err := client.Copy(t.Context(), s.Path(key), object.CopySource{Path: s.Path("put")}, object.CopyOptions{})
			s.ExpectError("Copy", err, nil)
			expectProperties(s, key, object.Properties{Tags: testProperties.Tags})
		}
	}
}

func TestInspectReportsVersionID(t *testing.T) {
	server := emulatortest.Start(t)
	client := storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	s := storetest.Session{T: t, Backend: client, Bucket: server.Bucket}
	s.ExpectError("SetSettings", server.SetSettings(t.Context(), emulator.Settings{VersionedPrefixes: "test/versioned"}), nil)
	for key, expected := range map[string]bool{"versioned": true, "other": false} {
		s.Put(key, "content")
		details, err := client.Inspect(t.Context(), s.Path(key))
		if err != nil || details.IsVersioned() != expected || details.Date == 0 || details.Attributes.Get("x-amz-version-id") != "" {
			t.Errorf("Inspect of %s returned %+v, %v, expected a date and IsVersioned=%t", key, details, err, expected)
		}
	}
}

func TestUploadKeepsMetadata(t *testing.T) {
	server := emulatortest.Start(t)
	client := storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey)
	s := storetest.Session{T: t, Backend: client, Bucket: server.Bucket}
	for key, upload := range uploadFunctions {
		s.ExpectError(key, upload(s, key, object.PutOptions{Properties: testProperties}), nil)
		options := object.PutOptions{KeepsMetadata: true, Conditions: object.WriteConditions{IfMatch: s.Head(key).ETag.Quoted()}}
		s.ExpectError(key, upload(s, key, options), nil)
		expectProperties(s, key, testProperties)
		s.ExpectError(key+" over a replaced version", upload(s, key, options), object.ErrPreconditionFailed)
	}
	_, err := server.AddFault(t.Context(), emulator.Fault{
		Kind: emulator.FaultError, Operations: []string{"GetObjectTagging"}, Status: 403, Code: "AccessDenied",
	})
	s.ExpectError("AddFault", err, nil)
	for key, upload := range uploadFunctions {
		before := s.Head(key)
		options := object.PutOptions{KeepsMetadata: true, Conditions: object.WriteConditions{IfMatch: before.ETag.Quoted()}}
		s.ExpectError(key+" without the permission for tags", upload(s, key, options), object.ErrAccessDenied)
		if after := s.Head(key); after != before {
			t.Errorf("the refused %s changed %+v to %+v", key, before, after)
		}
	}
}
