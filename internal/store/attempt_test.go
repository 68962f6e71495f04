package store

import (
	"errors"
	"net/http"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

func TestInvalidHeaderIsRejectedWithoutLoweringTheConnectionLimit(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(http.ResponseWriter, *http.Request) { t.Error("the store got a request") })
	const invalid = "\"a\x7fb\""
	source := object.CopySource{Path: amazonPath}
	source.Conditions.IfMatch = invalid
	for range 100 {
		deleteErr := client.Delete(t.Context(), amazonPath, object.MutationOptions{Conditions: object.WriteConditions{IfMatch: invalid}})
		_, copyErr := client.Copy(t.Context(), amazonPath+"2", source, object.CopyOptions{})
		if !errors.Is(deleteErr, object.ErrInvalidArgument) || !errors.Is(copyErr, object.ErrInvalidArgument) {
			t.Fatalf("Delete returned %v and Copy %v, expected %v", deleteErr, copyErr, object.ErrInvalidArgument)
		}
	}
	if limit := client.scheduler.GetStats().ConnectionLimit; limit != scheduler.MaxConnections {
		t.Errorf("the connection limit is %d, expected %d", limit, scheduler.MaxConnections)
	}
}
