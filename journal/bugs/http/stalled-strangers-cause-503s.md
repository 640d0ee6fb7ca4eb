# Stalled strangers got bulk uploads a 503

**Found by.** A model, which put back what a loosened test had once demanded.

**How it showed.** With 200 strangers that stall large uploads, three to six of a client's eleven bulk uploads got 503.

**Fix.** The cause and the fix are those of [starved bulk uploads](strangers-starve-bulk-uploads.md).

**Test.** `stalled-strangers --all-served`.
