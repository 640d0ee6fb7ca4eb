# A whole upload was not stored if its client then left

**Found by** a model tester, working on the front door. Two whole uploads were cancelled at once. Neither was stored.

**Causes.** A handler was stopped with its client if the request had a token, which a gateway may add to an upload. And `h2`
drops the requests that have not been taken when it reads a reset and GOAWAY behind them.

**Fix.** An upload's handler is never stopped, and `h2` gets those two frames only after what precedes them has been taken.
It costs nothing.

**Tests.** `an_upload_that_is_whole_is_stored_although_its_client_leaves_in_the_same_read`, in
`crates/server/src/http/connection/tests/http2_limits.rs`, which failed on the old code, and `tests/cases/upload/cancelled-upload`.
