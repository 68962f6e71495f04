package native

// FindImmutablePathCall names the call whose request is a list of paths, and whose response is the first of them under an
// immutable rule, or "". Commit markers are never immutable.
const FindImmutablePathCall = "find-immutable-path"
