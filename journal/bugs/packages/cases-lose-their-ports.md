# A case's port could go to another case

**Found by** a model, in a run of CI under load: `outbox-dates-during-an-outage --cache` got plain text from its own TLS port.

**Cause.** `free_port` closed its socket, and the case used the number a minute later. By then the system had given it to another.

**Fix.** The socket stays bound, without listening, until the case ends.
