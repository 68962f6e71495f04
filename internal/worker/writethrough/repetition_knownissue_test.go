package writethrough

import (
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// A client repeats a PUT whose response it has lost.
func TestKnownIssueRepeatedImmutablePutWithTagsIsRefused(t *testing.T) {
	f, setRule := newFixtureWithRule(t)
	setRule()
	putWithTags := func() error {
		options := object.PutOptions{Properties: object.Properties{Tags: "team=a"}, Confirmer: object.LocalCaller}
		_, err := f.Put(t.Context(), testPath+"-new", object.Body{Reader: strings.NewReader("a"), Size: 1}, options)
		return err
	}
	f.check(putWithTags())
	knownissue.Check(t, !isImmutableRefusal(putWithTags()), "a write that the store holds is not reported as refused")
}
