package ring

// NewStoreFileName is a file that a worker's data directory has while a local cluster starts on a store that it has just
// created. No earlier ring can hold a lease then, so the first ring does not wait for one to expire.
// The file has the ID of the process that starts the worker, so one that an interrupted start has left proves nothing.
const NewStoreFileName = "new-store"
