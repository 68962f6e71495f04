//go:build minio || versitygw

package storetest_test

import (
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

// expectRefusedKeys requires that no kind of request reaches the store with one of keys. The object d/a exists.
func expectRefusedKeys(s storetest.Session, keys ...string) {
	for _, key := range keys {
		_, headErr := s.Backend.Head(s.Context(), s.Path(key))
		_, _, getErr := s.TryGet(key, object.GetOptions{})
		_, putErr := s.TryPut(key, "", object.WriteConditions{})
		_, createErr := s.Backend.CreateUpload(s.Context(), s.Path(key), object.PutOptions{})
		_, sourceErr := s.Backend.Copy(s.Context(), s.Path("d/copy"), object.CopySource{Path: s.Path(key)}, object.CopyOptions{})
		_, copyErr := s.Backend.Copy(s.Context(), s.Path(key), object.CopySource{Path: s.Path("d/a")}, object.CopyOptions{})
		for name, err := range map[string]error{
			"HEAD": headErr, "GET": getErr, "PUT": putErr, "CreateUpload": createErr, "copy from": sourceErr, "copy to": copyErr,
			"DELETE": s.TryDelete(key, object.WriteConditions{}),
		} {
			s.ExpectError(name+" "+key, err, object.ErrInvalidArgument)
		}
	}
}
