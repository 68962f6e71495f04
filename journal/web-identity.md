# Temporary keys for web identity tokens

A pod needed a static secret, which every worker and gateway also held. 300 workers share no database, so a key from one of them had to be valid at all others without a record.

## The key

| Option | Result |
|---|---|
| A random key in the store or the ring | A store request or a broadcast per exchange, and state to expire |
| A signed session token with the grants | A changed grant would not reach existing keys, and the native handshake has no room for it. |
| **The ID is `ROLE.TRUST.EXPIRY`, and the secret its HMAC under the role's secret** | Chosen. The signature check and the handshake are unchanged, and grants come from the current keys file. |

TRUST is a hash of the issuer, the audience and the subject pattern that accepted the token. Without it, removing a subject would revoke nothing for an hour. Hashing the whole list would revoke every key when a subject is added.
The subject itself does not fit: an ID has 255 bytes. So logs name the role and not the pod.

A role is also an entry of the keyring, with a secret that nobody is given, and its temporary keys have its ID. So shares, metrics, forwarded calls and the delete guard needed no change.

A key can outlast its token, as in AWS. botocore renews on every request once a key has under 10 minutes left, and Kubernetes tokens can be that short.

I expected that rounding expiries to a thirtieth of the lifetime would keep the IDs within the verifier's 64 signing keys. Three busy roles exceed that:

| Temporary keys in use | Parse and verify, 64 keys per verifier | One table of 16,384 slots per server |
|---|---|---|
| 1 | 0.86 µs, as for a static key | 1.3 to 1.5 µs |
| 300 | 5.1 to 5.4 µs, 26 allocations | 1.4 to 2.0 µs, under 1 |
| 3,000 | 7.2 to 7.6 µs, 29 allocations | 4.1 to 4.4 µs, 5 |

Each figure is three runs (`BenchmarkAuthenticateTemporaryKeys`). The second column is from a busier time of a shared machine, so compare within a column: 300 keys cost 6.0 times one key before, and 1.2 times after.

## Verifying tokens

`go-oidc` was the first choice. I used `go-jose`, on which it is built, with a small key cache instead, because these were needed: a fetch limit for forged tokens (one per second), a withdrawn key that stops working (5 minutes),
the previous keys during an outage and across reloads, and a distinct error for an unreachable issuer, which clients retry. An API server also wants its own authority and a bearer token. It adds 0.4 MB to the binary.

## Native clients

| Option | Result |
|---|---|
| The SDK's provider, over HTTP | A second endpoint to configure, which can be down. Without it, the token goes to Amazon. |
| The token in every handshake | Every worker needs the issuer, and new connections fail as soon as a token is late. |
| **An exchange in the handshake of the worker being dialed** | Chosen. It needs no further address, and follows the router's failover. |

The worker confirms the cluster and the role before the token is sent, so a token for Amazon's STS stays in its pod unless a role has the same name.

A connection is retired halfway to its key's expiry, and a dial in the second half of the lifetime renews in the background. So no call waits for the issuer, an idle client has no timer, and failed renewals repeat at shrinking intervals.
The worker closes a connection at the expiry, after its accepted calls. A hit with a static key pays one comparison.

A revoked key's next request closes the connection instead of being denied, so that a new role secret costs only a new exchange. The first version still failed 1 of 120 writes during 4 rotations: the reload fell between
that check and the authorization. The connection now takes a snapshot of the key at the check. After that, Python, the mount and a gateway with keys of 3 s made 927 writes and 46,350 checked reads without an error, through 30 rotations,
a killed worker and a paused one.

## Not done

A gateway needs the secrets of the roles that it serves, so whoever controls its node can make their keys. An asymmetric scheme cannot help, because SigV4 is an HMAC. Tokens are checked offline, so that of a deleted pod works until it expires.
