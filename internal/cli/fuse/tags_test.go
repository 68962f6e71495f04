//go:build fuse

package fuse_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

var taggedProperties = object.Properties{
	StorageClass: "STANDARD_IA", Encryption: object.Encryption{Algorithm: "aws:kms", KMSKeyID: "own-key"},
	Tags: object.EncodeTags([]object.Tag{{Key: "retain", Value: "yes"}}),
}

func (f fixture) putWithProperties(key, content string, properties object.Properties) {
	f.Helper()
	body := object.Body{Reader: strings.NewReader(content), Size: int64(len(content))}
	_, err := f.direct.Put(f.Context(), f.getObjectPath(key), body, object.PutOptions{Properties: properties})
	f.check(err)
	f.check(f.client.Sync(f.Context(), f.getObjectPath(key)))
}

func (f fixture) checkProperties(key string, expected object.Properties) {
	f.Helper()
	info, err := f.direct.Head(f.Context(), f.getObjectPath(key))
	f.check(err)
	tags, err := f.direct.ListTags(f.Context(), f.getObjectPath(key))
	f.check(err)
	actual := info.Attributes.GetProperties()
	actual.Tags = object.EncodeTags(tags)
	f.checkEqual("the properties of "+key, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
}

// TestTaggedObjectOnMount in storetest repeats the changes on a real store.
func testChangesKeepProperties(f fixture) {
	for index, test := range []struct{ script, expected string }{
		{"printf x >> $f; printf y >> $f", "abxy"},
		{"printf x 1<> $f", "xb"},
		{"truncate -s 1 $f", "a"},
		{"truncate -s 0 $f", ""},
		{"truncate -s 9M $f; truncate -s 2 $f", "ab"},
		{"mv $f $f.moved; mv $f.moved $f", "ab"},
		{"exec 3>> $f; printf x >&3; mv $f $f.moved; printf y >&3; exec 3>&-; mv $f.moved $f", "abxy"},
	} {
		key := fmt.Sprint("f", index)
		f.putWithProperties(key, "ab", taggedProperties)
		f.runShell("f=" + key + "; " + test.script)
		f.checkStored(key, test.expected)
		f.checkProperties(key, taggedProperties)
	}

	a := f.newAgent()
	f.put("tagged-later", []byte("a"))
	descriptor := f.openInAgent(a, "tagged-later", unix.O_WRONLY|unix.O_APPEND)
	f.writeInAgent(a, descriptor, "b")
	plain, err := f.direct.Head(f.Context(), f.getObjectPath("tagged-later"))
	f.check(err)
	onlyTags := plain.Attributes.GetProperties()
	onlyTags.Tags = taggedProperties.Tags
	f.putWithProperties("tagged-later", "a", onlyTags)
	f.closeInAgent(a, descriptor, 0)
	f.checkProperties("tagged-later", onlyTags)

	for index, script := range []string{"printf x > ", ": > "} {
		key := fmt.Sprint("overwritten", index)
		f.putWithProperties(key, "ab", taggedProperties)
		f.runShell(script + key)
		f.checkProperties(key, plain.Attributes.GetProperties())
	}

	f.putWithProperties("mapped", "a", taggedProperties)
	descriptor = f.mapFile(a, "mapped", 1)
	f.checkCall(a, systemCall{Operation: "increment", Length: 1}, 0)
	f.closeInAgent(a, descriptor, 0)
	f.checkStored("mapped", "b")
	f.checkProperties("mapped", taggedProperties)
}

// A shell ignores a failed close, and a mapping has no call that could fail, so the open must.
func testUnreadableTags(f fixture) {
	f = f.startOwnMount("--timeout=5s")
	f.putWithProperties("log", "a", taggedProperties)
	failTagRequests := func(status int) {
		f.clearFaults()
		_, err := f.control.AddFault(f.Context(), emulator.Fault{
			Kind: emulator.FaultError, Status: status, Prefix: f.prefix, Operations: []string{"GetObjectTagging"},
		})
		f.check(err)
	}
	for status, expected := range map[int]error{http.StatusInternalServerError: syscall.EIO, http.StatusForbidden: syscall.EPERM} {
		failTagRequests(status)
		for _, flags := range []int{os.O_WRONLY | os.O_APPEND, os.O_RDWR} {
			_, err := os.OpenFile(f.getPath("log"), flags, 0)
			f.checkError(err, expected)
		}
	}
	f.clearFaults()
	file := f.open("log", os.O_WRONLY|os.O_APPEND)
	f.write(file, "x")
	failTagRequests(http.StatusForbidden)
	f.checkError(file.Close(), syscall.EACCES)
	f.checkError(os.Truncate(f.getPath("log"), 0), syscall.EACCES)
	f.clearFaults()
	f.checkStored("log", "a")
	f.checkProperties("log", taggedProperties)

	failTagRequests(http.StatusForbidden)
	f.runShell("printf b > log")
	f.checkStored("log", "b")
}
