package native

import (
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

func checkAccess(isAllowed bool, caller *auth.Key, path object.Path) error {
	if isAllowed {
		return nil
	}
	return object.ErrAccessDenied.Withf("access key ID %q has no grant for this operation on %q", caller.ID, path)
}
