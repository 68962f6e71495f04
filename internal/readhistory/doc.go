// Package readhistory is the delete guard of the S3 endpoint, the mount and the Python sidecar.
//
// A read or a listing can miss a direct write, but a delete acts on the store. So a program that copies a file and then
// deletes it can destroy a version that it has never seen. The package keeps a Record of what each client was served, and
// gives a delete one of three verdicts:
//
//   - Refuse, if a record shows that the client can have missed the store's version.
//   - Retain, if the client has a record of another version, but can hardly have missed this one. The trash keeps a copy
//     with the reason "missed", which logs a warning.
//   - Admit otherwise. The workers still keep a copy of a recent direct write.
//
// A refusal always rests on a record. Records are bounded and are lost in a restart, and nothing estimates what a lost one
// had: the trash covers that case.
//
// verdict.go has the decisions, which do no I/O, and check.go fetches their inputs from Workers. History holds the records of one client.
// Package readguard holds those of all S3 clients.
package readhistory
