# A node could not reach its Helper through a forward proxy

**Found by** a model tester, on release 0.6.0. Commands and clients honoured `HTTPS_PROXY`, and a node did not. Where the network allows no direct
way out, no job left.

**Fix.** The setting `use_proxy` gives the node's client for Helpers the same code.

| Option | Verdict |
|---|---|
| Always honour the variable | A machine that has it for its package manager would send its jobs there after the upgrade, with no change by its operator. |
| A setting that holds the proxy's URL | It would put a password in `node.toml`, and need its own list of exceptions. |
| **A switch for the variable** | Chosen. A failed direct connection names the switch if the variable is set. |

**Cost, by reading.** A job's timeout counts from when its last bytes were acknowledged, and the proxy acknowledges what it has only buffered. So over a
narrow link behind the proxy, jobs time out sooner. That was not measured.

**Tests.** The cases `leader-counts-through-a-proxy` and `node-says-it-uses-no-proxy`.
