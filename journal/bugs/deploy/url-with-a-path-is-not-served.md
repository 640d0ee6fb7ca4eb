# A cluster did not serve the path in its own URL

Found by a model tester of an earlier release.

**How it showed.** After `init --url https://host/telemetry/`, every request below that URL got 404, and a cluster's URL
never changes.

**Cause.** Nodes looked for DAP only at the root, as if a proxy always stripped the path.

**Fix.** A path that names nothing at the root is looked up again below the cluster's own.

**What did not work, or was turned down.** Refusing such a URL would break deployments whose proxy strips it.

**Cost.** Uploads below such a path miss the fast path for small uploads.

**Test.** The case `url-with-path`.
