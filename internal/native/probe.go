package native

// ProbePrefixCall names the call that asks the store, through a worker, whether any key has a prefix. Its request is the
// prefix, and its response a PrefixProbe.
const ProbePrefixCall = "probe-prefix"

// PrefixProbe is the store's answer to a listing that has started after the probe.
type PrefixProbe struct {
	HasKey bool
	// Date is the store's clock in Unix seconds, or 0.
	Date int64
}
