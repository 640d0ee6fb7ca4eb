# A gateway's error put the Helper's token into logs

**Found by** a model tester, working on a record of clients' requests.

**How it showed.** A 401 that quoted the `Authorization` header showed in `status` and in the log.

**Cause.** A problem document's text was passed on as it came.

**Fix.** The token is blanked as the reply is read.

**Cost.** None.

**Test.** `no_alarm_repeats_a_token_that_a_gateway_quotes`, in `crates/lab/tests/sim/foreign_helper/proxies.rs`.
