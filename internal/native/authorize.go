package native

import (
	"cmp"
	"errors"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// identifyCaller completes caller, which has been decoded from the payload of request.
func identifyCaller(request *rpc.Request, caller *object.Caller) {
	caller.KeyID, caller.IsStrict = request.Caller.ID, caller.IsStrict || request.Caller.GetCurrent().IsStrict
}

// AuthorizeObject returns an error unless path can name an object and caller has access to it.
func AuthorizeObject(caller *auth.Key, access auth.Access, path object.Path) error {
	if err := path.Validate(); err != nil {
		return err
	}
	return checkAccess(caller.AllowsObject(access, path), caller, path)
}

// AuthorizePrefix returns an error unless prefix is valid and caller has access to everything under it.
func AuthorizePrefix(caller *auth.Key, access auth.Access, prefix object.Path) error {
	if err := prefix.ValidatePrefix(); err != nil {
		return err
	}
	return checkAccess(caller.Allows(access, prefix), caller, prefix)
}

// AuthorizeName is AuthorizeObject for a name whose key may be empty. It authorizes no longer path.
func AuthorizeName(caller *auth.Key, access auth.Access, name object.Path) error {
	if err := name.ValidatePrefix(); err != nil {
		return err
	}
	return checkAccess(caller.AllowsObject(access, name), caller, name)
}

// AuthorizeVersion follows the check of read access to path. Any other versionID was given to its reader, but anyone can name
// "null", which can be a deleted object. So that needs write access, as the trash does, unless it is the current version.
func AuthorizeVersion(
	caller *auth.Key, path object.Path, versionID string, queryStore func(object.StoreQuery) (object.StoreAnswer, error),
) error {
	if versionID != object.NullVersionID || caller.AllowsObject(auth.Write, path) {
		return nil
	}
	current, err := queryStore(object.StoreQuery{Kind: object.QueryHead, Path: path})
	if errors.Is(err, object.ErrNotFound) || (err == nil && cmp.Or(current.VersionID, object.NullVersionID) != versionID) {
		return object.ErrAccessDenied.Withf("access key ID %q has no write grant on %q, which versionId=null needs unless that is the current version", caller.ID, path)
	}
	return err
}

func checkAccess(isAllowed bool, caller *auth.Key, path object.Path) error {
	if isAllowed {
		return nil
	}
	return object.ErrAccessDenied.Withf("access key ID %q has no grant for this operation on %q", caller.ID, path)
}
