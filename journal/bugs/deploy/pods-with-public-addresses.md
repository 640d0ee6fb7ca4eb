# Pods with public addresses never founded a cluster

Found by a model tester, on release 0.6.0.

**How it showed.** On a pod network in 198.18.0.0/15, all three pods waited.

**Cause.** With a public host the admin port is on loopback by default, and the manifest did not open it. Its metrics
port was on IPv4 alone, too.

**Fix.** The manifest gives `--admin-listen=:8444` and `--metrics-listen=:8445`. A port alone means every address of the
host's family. The default is unchanged, so that no machine exposes the port unasked.

**Test.** `tests/cases/deploy/pods-with-public-addresses`, also with `--ipv6`.
