# A bracketed server name fails its handshake (open)

**Found by** a model tester, in release 0.8.0.

**How it shows.** A hello whose server name is `[2001:db8::1]` gets the alert `illegal_parameter`. Nothing has been sent by then, so nothing is lost.

**Cause.** RFC 6066 allows only a host name there. `rustls` 0.23.49 ignores a bare address, and refuses anything else before it asks for a certificate (`server/hs.rs`).

**Why it stays.** By reading, `rustls` has no setting for this. The name cannot be changed on its way in, since both sides hash the hello. That leaves a fork of `rustls`, or
giving such hellos to the narrow handshake, which is off because no outsider has audited it. Neither was built.

**Test.** `bracketed-server-name-fails-its-handshake`, which is expected to fail.
