# Open: bundler loses the module

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A site uses the browser package with Vite, as its README suggests. The outbox must open under Vite
7's development server. The control uses Vite's build for production.

**Cause.** `python/lib.rs:38`, `browser/ts/index.ts:63`

**Fix.** None has been tried yet.

**Test.** `tests/cases/bundler-loses-the-module`, expected to fail.
