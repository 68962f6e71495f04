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
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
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
	changeObject := func(t *testing.T, tagging string, change func(path string) error, expectedErr error, expectedContent string) int {
		objectCount++
		direct, key := direct, fmt.Sprint(filepath.Base(t.Name()), objectCount)
		direct.T = t
		_, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &direct.Bucket, Key: &key, Body: strings.NewReader("ab"), Tagging: &tagging,
		})
		direct.ExpectError("PutObject", err, nil)
		if err := change(filepath.Join(root, key)); !errors.Is(err, expectedErr) {
			t.Errorf("the change returned %v, expected %v", err, expectedErr)
		}
		direct.ExpectContent(key, expectedContent)
		tags, err := store.ListTags(t.Context(), direct.Path(key))
		direct.ExpectError("ListTags", err, nil)
		return len(tags)
	}
	for name, test := range map[string]struct {
		change  func(path string) error
		content string
	}{
		"append":            {newFileChange(os.O_WRONLY|os.O_APPEND, writeByte), "abx"},
		"read-write-append": {newFileChange(os.O_RDWR|os.O_APPEND, writeByte), "abx"},
		"write":             {newFileChange(os.O_WRONLY, writeByte), "xb"},
		"ftruncate":         {newFileChange(os.O_WRONLY, truncateToOneByte), "a"},
		"truncate":          {func(path string) error { return os.Truncate(path, 1) }, "a"},
	} {
		t.Run("tagged-"+name, func(t *testing.T) {
			if count := changeObject(t, "retain=yes", test.change, syscall.EPERM, "ab"); count != 1 {
				t.Errorf("the object has %d tags, expected 1", count)
			}
		})
		t.Run("untagged-"+name, func(t *testing.T) { changeObject(t, "", test.change, nil, test.content) })
	}
	// SQLite needs these changes in order to read a database that has a hot journal or a leftover WAL index.
	t.Run("KnownIssueReadWriteDescriptorDropsTags", func(t *testing.T) {
		afterWrite := changeObject(t, "retain=yes", newFileChange(os.O_RDWR, writeByte), nil, "xb")
		afterTruncation := changeObject(t, "retain=yes", newFileChange(os.O_RDWR, truncateToOneByte), nil, "a")
		knownissue.Check(t, afterWrite == 1 && afterTruncation == 1, "a change through an O_RDWR descriptor keeps the object's tags")
	})
	t.Run("rename-after-refusal", func(t *testing.T) {
		renameAfterRefusal := func(path string) error {
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
			if err != nil {
				return err
			}
			writeErr := writeByte(file)
			renameErr := errors.Join(os.Rename(path, path+".1"), os.Rename(path+".1", path))
			for _, err := range []error{writeErr, writeByte(file), file.Sync(), file.Close()} {
				if !errors.Is(err, syscall.EPERM) {
					t.Errorf("a call on the refused descriptor returned %v, expected EPERM", err)
				}
			}
			return renameErr
		}
		if count := changeObject(t, "retain=yes", renameAfterRefusal, nil, "ab"); count != 1 {
			t.Errorf("the object has %d tags, expected 1", count)
		}
	})
	t.Run("overwrite", func(t *testing.T) {
		changeObject(t, "retain=yes", newFileChange(os.O_WRONLY|os.O_TRUNC, writeByte), nil, "x")
	})
	t.Run("read-through-writable-descriptor", func(t *testing.T) {
		readByte := func(file *os.File) error { _, err := file.Read(make([]byte, 1)); return err }
		if count := changeObject(t, "retain=yes", newFileChange(os.O_RDWR, readByte), nil, "ab"); count != 1 {
			t.Errorf("the object has %d tags, expected 1", count)
		}
	})
	t.Run("KnownIssueMappingDropsTags", func(t *testing.T) {
		writeMapping := func(file *os.File) error {
			mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
			if errors.Is(err, syscall.ENODEV) {
				t.Skip("the kernel is older than Linux 6.6")
			} else if err != nil {
				return err
			}
			mapping[0] = 'x'
			return errors.Join(file.Sync(), syscall.Munmap(mapping))
		}
		count := changeObject(t, "retain=yes", newFileChange(os.O_RDWR, writeMapping), nil, "xb")
		knownissue.Check(t, count == 1, "a change through a shared mapping keeps the object's tags")
	})
}

func truncateToOneByte(file *os.File) error { return file.Truncate(1) }

func writeByte(file *os.File) error {
	_, err := file.WriteString("x")
	return err
}

// newFileChange returns a function that opens its path with flags, applies change, and closes it. The error of change
// takes precedence, and one that only the close reports matches no errno, since shells ignore it.
func newFileChange(flags int, change func(*os.File) error) func(path string) error {
	return func(path string) error {
		file, err := os.OpenFile(path, flags, 0)
		if err != nil {
			return err
		}
		err = change(file)
		if closeErr := file.Close(); err == nil && closeErr != nil {
			return errors.New("only the close failed: " + closeErr.Error())
		}
		return err
	}
}
