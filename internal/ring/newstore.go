package ring

// NewStoreFileName is a file that a worker's data directory has while a local cluster starts on a store that it has just
// created. No earlier ring can hold a lease then, so the first ring does not wait for one to expire.
const NewStoreFileName = "new-store"
