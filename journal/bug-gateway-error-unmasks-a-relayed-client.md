# Open: gateway error unmasks a relayed client

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** One 503 makes a relayed client connect directly, so the Leader can tie a chosen report to an address.

**Cause.** `client/relay.rs:123` fetches the gateway's key again. Nothing that the Leader says may time that.

**Fix.** None has been tried yet.

**Test.** `tests/cases/gateway-error-unmasks-a-relayed-client`, expected to fail.
