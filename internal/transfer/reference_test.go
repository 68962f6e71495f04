package transfer_test

import (
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// A DELETE can depend only on the ETag of its own key. So a move has two races that no client of the store alone can close. These
// checks run the requests of a move at the store and through the cache, and compare both with the result of a Mover.

// runOnBothEndpoints calls program with a directory of its own for each endpoint, and returns its objects as "KEY=CONTENT".
func runOnBothEndpoints(f *fixture, cluster *localcluster.Cluster, program func(s storetest.Session, directory string)) []string {
	f.Helper()
	var results [][]string
	for name, endpoint := range map[string]string{"store": cluster.StoreEndpoint, "cache": cluster.Workers[0].S3Endpoint} {
		s := storetest.Session{T: f.T, Name: name, Bucket: cluster.Bucket, Backend: storetest.Dial(f.T, endpoint, cluster.AccessKeyID, cluster.Secret)}
		directory := name + "/" + f.prefix.Key()
		program(s, directory)
		var names []string
		for _, entry := range s.List(s.NewListRequest(directory, "")) {
			_, content, err := s.TryGet(entry.Key, object.GetOptions{})
			f.expectError(err, nil)
			names = append(names, strings.TrimPrefix(entry.Key, directory)+"="+content)
		}
		results = append(results, names)
	}
	if !slices.Equal(results[0], results[1]) {
		f.Fatalf("the store and the cache leave %q and %q, expected equal objects", results[0], results[1])
	}
	return results[0]
}

// copyForMove returns the condition under which a move deletes source.
func copyForMove(s storetest.Session, destination, source string) object.WriteConditions {
	s.T.Helper()
	etag := s.Head(source).ETag.Quoted()
	copySource := object.CopySource{Path: s.Path(source), Conditions: object.ReadConditions{IfMatch: etag}}
	_, err := s.Backend.Copy(s.Context(), s.Path(destination), copySource, object.CopyOptions{})
	s.ExpectError("the copy of "+source, err, nil)
	return object.WriteConditions{IfMatch: etag}
}

func checkEqualRewrite(f *fixture, cluster *localcluster.Cluster) {
	const attributes = "x-amz-meta-label: new\r\n"
	expected := runOnBothEndpoints(f, cluster, func(s storetest.Session, directory string) {
		s.Put(directory+"a", "1")
		conditions := copyForMove(s, directory+"b", directory+"a")
		s.PutWithAttributes(directory+"a", "1", attributes)
		s.ExpectError("the conditional DELETE", s.TryDelete(directory+"a", conditions), nil)
	})
	f.putObject("a", "1", "")
	f.moveAround(f.newPairs("a", "b"), "DeleteObject", "a", func() { f.putObject("a", "1", attributes) })
	f.expectObjects(append([]string{"a=1"}, expected...)...) // The owner knows of the DELETE, and gives the rewrite another ETag.
}

func checkEqualDirectRewrite(f *fixture, cluster *localcluster.Cluster) {
	direct := storetest.Dial(f.T, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	f.putObject("a", "1", "")
	f.moveAround(f.newPairs("a", "b"), "DeleteObject", "a", func() {
		body := object.Body{Reader: strings.NewReader("1"), Size: 1}
		_, err := direct.Put(f.Context(), f.prefix+"a", body, object.PutOptions{Attributes: "x-amz-meta-label: new\r\n"})
		f.expectError(err, nil)
	})
	_, err := direct.Head(f.Context(), f.prefix+"a")
	knownissue.Check(f, err == nil, "a move deletes only the write that it has copied")
}

func checkRewrittenMarker(f *fixture, cluster *localcluster.Cluster) {
	expected := runOnBothEndpoints(f, cluster, func(s storetest.Session, directory string) {
		marker, part := directory+"a/_SUCCESS", directory+"a/part"
		s.Put(part, "1")
		s.Put(marker, "")
		partConditions, markerConditions := copyForMove(s, directory+"b/part", part), copyForMove(s, directory+"b/_SUCCESS", marker)
		s.ExpectError("the DELETE of the marker", s.TryDelete(marker, markerConditions), nil)
		s.ExpectNames(s.NewListRequest(marker, ""))
		s.Put(marker, "")
		s.ExpectError("the DELETE of the file", s.TryDelete(part, partConditions), nil)
	})
	f.putObject("a/part", "1", "")
	f.putObject("a/_SUCCESS", "", "")
	id, done := f.addFault(emulator.FaultHoldRequest, "DeleteObject", "a/part", 1), make(chan error, 1)
	go func() {
		mover := transfer.Mover{Client: f.cache, AllowUnconditionalDelete: true}
		_, err := mover.Move(f.Context(), f.newPairs("a/_SUCCESS", "b/_SUCCESS", "a/part", "b/part"))
		done <- err
	}()
	f.expectError(f.control.WaitForFault(f.Context(), id, 1), nil)
	f.putObject("a/_SUCCESS", "", "")
	f.expectError(f.control.RemoveFault(f.Context(), id), nil)
	f.expectError(<-done, object.ErrVersionChanged) // Unlike the program above, it reports the race.
	f.expectObjects(expected...)
}
