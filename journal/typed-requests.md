# Typed requests

## Problem

A request's confirmer, access key, scheduler handle and S3 reader travelled as context values. A mutation without a confirmer counted as confirmed. A detached context lost
the key, so `observeByGet` and the trash copied it by hand, and a nested request inherited a handle that was not its own.

## Confirmation

| Option | Verdict |
|---|---|
| A positional parameter of `Put`, `Copy`, `Delete` and `CompleteUpload` | The compiler enforces it, but the store client and the emulator implement the same interface and have no use for it |
| A second interface for the cache | The S3 server, `verify` and the store contract suite all need one interface for both |
| A field of the options, where nil is an error (chosen) | `Remote` and `writethrough.Writer` refuse nil before anything is sent. A caller in the process passes `object.LocalCaller` |

The server had a second hole: for a client that had not offered confirmations, `ConfirmClient` returned nil. That existed for earlier releases, and is gone.

## Caller and priority

A parameter on all 18 methods of `object.Backend` was the literal reading, and would have put an unused argument into every store call of every test. Instead:

- Reads name their caller in the request struct, which passes through wrappers unchanged and costs no allocation.
- A store request of the data path takes its `RequestHandle` as a parameter.
- The router, the writer, the guard, the trash and the store client are a small value over shared state, and `ForCaller` returns another. An S3 connection binds once per key.
  A native mutation binds once per call, and a hit never does.

The trade-off: a context carried the key through new code for free, whereas code that uses an unbound value charges the worker itself. That costs fairness, never an answer.

`CallerService` is an optional interface on purpose. As a method of `Service`, it would be promoted from the embedded value in every wrapper, and return the inner service without the wrapper.

The conversion found a bug. Streams have no frame head, so a mutation that one worker's S3 endpoint sent to the path's owner arrived without its key. It was admitted and
scheduled as the worker's own, and the trash logged an empty `key_id`. The key now travels in the arguments, and only a peer's counts.

Still context values: the relayed mark, the admission slot, the S3 operation, and the two results that a response reports back (encryption and `Date`).

## Hint and payload

The hint is the struct `scheduler.ObserveHint`. The payload stays an interface, `scheduler.Payload`, with one assertion in the data path: the concrete type holds that package's flights, and
a type parameter would have spread over every type of the engine.
