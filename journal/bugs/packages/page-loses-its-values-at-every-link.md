# A page lost its values at every link

**Found by** a model tester, in release 0.8.0.

**How it showed.** With the manual's own snippet, 0 of 10 events counted in Chromium and Firefox, by link or by reload.

**Cause.** A save read IndexedDB twice before it wrote, and a page that is being left gets no further turn.

**Fix.** A page's save is one new record in `localStorage`, written at once, which the next tick of any page merges ([the design](../../decisions/recorder-saves.md)). Values that the app's own
handlers record as the page is left get a record too.

**Test.** The case of this name, and "a page that is left saves what its handlers record" in `tools/interop/src/package.test.ts`.
