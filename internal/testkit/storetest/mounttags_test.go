//go:build versitygw && fuse

package storetest_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestTaggedObjectOnMount(t *testing.T) {
	external := startVersityGateway(t)
	store := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
	direct := storetest.Session{T: t, Backend: store, Bucket: localcluster.DefaultBucket, Name: "versitygw"}
	for _, bucket := range []string{direct.Bucket, localcluster.ControlBucket} {
		direct.ExpectError("CreateBucket", store.CreateBucket(t.Context(), bucket), nil)
	}
	sdk := s3.New(s3.Options{
		BaseEndpoint: &external.Endpoint, Region: localcluster.Region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(external.AccessKeyID, external.Secret, ""),
	})
	_, root := clustertest.StartMount(t, clustertest.Start(t, localcluster.Options{ExternalStore: external}), "s3://"+direct.Bucket+"/")
	objectCount := 0
	// changeObject stores "ab" with tagging, applies change to its file, and returns how many tags remain.
	changeObject := func(t *testing.T, tagging string, change func(path string) error, expectedContent string) int {
		objectCount++
		direct, key := direct, fmt.Sprint(filepath.Base(t.Name()), objectCount)
		direct.T = t
		_, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &direct.Bucket, Key: &key, Body: strings.NewReader("ab"), Tagging: &tagging,
		})
		direct.ExpectError("PutObject", err, nil)
		direct.ExpectError("the change", change(filepath.Join(root, key)), nil)
		direct.ExpectContent(key, expectedContent)
		tags, err := store.ListTags(t.Context(), direct.Path(key))
		direct.ExpectError("ListTags", err, nil)
		return len(tags)
	}
	for name, test := range map[string]struct {
		change  func(path string) error
		content string
	}{
		"append":               {newFileChange(os.O_WRONLY|os.O_APPEND, writeByte), "abx"},
		"write":                {newFileChange(os.O_WRONLY, writeByte), "xb"},
		"read-write-append":    {newFileChange(os.O_RDWR|os.O_APPEND, writeByte), "abx"},
		"read-write-write":     {newFileChange(os.O_RDWR, writeByte), "xb"},
		"read-write-ftruncate": {newFileChange(os.O_RDWR, truncateToOneByte), "a"},
		"mapping":              {newFileChange(os.O_RDWR, writeMapping), "xb"},
		"truncate":             {func(path string) error { return os.Truncate(path, 1) }, "a"},
		"rename":               {func(path string) error { return errors.Join(os.Rename(path, path+".1"), os.Rename(path+".1", path)) }, "ab"},
	} {
		for tagCount, tagging := range []string{"", "retain=yes"} {
			t.Run(fmt.Sprint(name, "-with-", tagCount, "-tags"), func(t *testing.T) {
				if count := changeObject(t, tagging, test.change, test.content); count != tagCount {
					t.Errorf("the object has %d tags, expected %d", count, tagCount)
				}
			})
		}
	}
	if count := changeObject(t, "retain=yes", newFileChange(os.O_WRONLY|os.O_TRUNC, writeByte), "x"); count != 0 {
		t.Errorf("the object has %d tags after an overwrite, expected none", count)
	}
}

func writeMapping(file *os.File) error {
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if errors.Is(err, syscall.ENODEV) { // The kernel is older than Linux 6.6.
		return writeByte(file)
	} else if err != nil {
		return err
	}
	mapping[0] = 'x'
	return errors.Join(file.Sync(), syscall.Munmap(mapping))
}

func truncateToOneByte(file *os.File) error { return file.Truncate(1) }

func writeByte(file *os.File) error {
	_, err := file.WriteString("x")
	return err
}

// newFileChange returns a function that opens its path with flags, applies change, and closes it.
func newFileChange(flags int, change func(*os.File) error) func(path string) error {
	return func(path string) error {
		file, err := os.OpenFile(path, flags, 0)
		if err != nil {
			return err
		}
		return errors.Join(change(file), file.Close())
	}
}
