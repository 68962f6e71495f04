package store

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestDeniedTagsNameThePermission(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, _ *http.Request) {
		sendError(response, http.StatusForbidden, "AccessDenied")
	})
	_, err := client.ListTags(t.Context(), amazonPath)
	if !errors.Is(err, object.ErrAccessDenied) || !strings.Contains(err.Error(), "s3:GetObjectTagging") {
		t.Errorf("ListTags returned %v, expected AccessDenied with the permission s3:GetObjectTagging", err)
	}
}
