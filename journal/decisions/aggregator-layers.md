# The aggregator's layers

**Problem.** One `Node` held the state of both roles, and had methods in a dozen files. Shared code imported the Leader and
the Helper, which imported it back, and both built HTTP replies. A node also learns its role only from control, after it
has started, so the role cannot be a parameter of its constructor.

## Where the role's state lives

| Option | Cost on an upload | Why not |
|---|---|---|
| Both roles' state on every node | none | A Helper has an upload batcher that nothing may touch, and no type says so. |
| Start the node only once the role is known | none | The ports, probes and metrics must answer while control is out of reach. |
| Swap the role in when metadata arrives | an atomic swap's load | It allows a change that cannot happen, and the core would have to call the roles. |
| **A `OnceLock`, filled on first use from the metadata** | one load for each request | Chosen. |

Making a role's state spawns nothing and draws no random number. So it does not matter which caller makes it, and the
simulator's seeds tell the same stories as before.

`Node` dereferences to `Core`. The server, the admin endpoint and the tests mostly need the core alone, and the other ways
were some thirty forwarding methods, or `.core` at every use. Inside the crate nothing takes a `Node`: each part is given
the core and the few things that it shares.

The claim batcher, the verify limiter and the memory for jobs are used by both roles, but each role owns its own. In the core
they would have made a circle, since a batcher proposes through the core.

## Where HTTP ends

The roles return outcomes (`UploadOutcome`, `CollectionState`, `JobResponse`) and a typed `RequestError`. The server's
`DapEndpoint` words them for each draft, and owns the memory for request bodies. It touches no socket, so the simulator calls it too.

The Leader's *requests* to the Helper stay in the aggregator, behind the `Peer` trait. Which statuses mean that the Helper may
have counted a job is protocol logic, and the simulator must run it.

The upload fast path keeps its three steps, with no future for each report: `admit_lone`, `submit` and `conclude_lone`.
