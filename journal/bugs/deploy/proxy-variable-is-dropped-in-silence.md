# Ordinary forms of `HTTPS_PROXY` were ignored

**Found by** a model tester, on 0.6.0. With a backslash in the account, a final slash or an empty twin of the variable, the client
connected directly. With an e-mail address as the account, an error showed the password.

**Cause.** `hyper-util` takes a URL that it cannot parse for no proxy, and ends the account at the first `@`.

**Fix.** `transport::proxy` reads the variable, and one that it cannot read fails each connection. The library still matches
`NO_PROXY`.

**Cost.** None.

**Test.** `tests/cases/deploy/proxy-variable-is-dropped-in-silence`.
