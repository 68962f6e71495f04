# The chart's defaults put every key on every node, without TLS and with open admin ports

**Found by** a review of the chart.

**How it showed.** By reading. Without `gateway.keysSecret`, each node's gateway got the workers' keys file, with the operator's key and every role's secret. Tokens travelled
unencrypted, and any pod could read key IDs and prefixes from the admin ports, and start profiles there.

**Cause.** Each safeguard was an option, so that the first install would need few values.

**Fix.** `gateway.keysSecret` and `tlsSecret` are required, and running without TLS takes `tlsSecret=none`. A NetworkPolicy opens the admin ports only to `adminPeers`.
On every admin port, profiles answer only a loopback peer, which includes `kubectl port-forward`.

**Tests.** `TestChartHasNoInsecureDefault` and `TestProfilesAreServedOnlyToLoopback` failed without the fix. A Kubernetes API server accepts the policies. No network has enforced them here.

**Cost.** An upgrade needs the two values, and `adminPeers` for Prometheus. A profile of another host needs a tunnel.
