# A password that the proxy refused was tried for ever

**Found by** a model tester, in 0.7.0. With an old password in `HTTPS_PROXY`, `collect` had 20 refusals in 20 s and went on. Directories lock an account
after a few.

**Cause.** A 407 was a failure to connect, like any other.

**Fix.** The client takes it for an error of its input, which is not retried. An upload stops at the first, and leaves its lines for the next run. An outbox
keeps its values, and asks again after its usual pause. `hyper-util` does not export the error's type, so a test pins its text.

**Tests.** `refused-proxy-password-is-tried-for-ever`, and `only_a_forward_proxys_407_is_a_refusal_of_the_account`.
