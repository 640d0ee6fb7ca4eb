# Unread HTTP/2 replies took a node past its memory

**Found by.** A model that tested release 0.6.0.

**How it showed.** 24 connections sent bulk uploads, and never read the long lists of refusals.

**Cause.** The replies were charged, but nothing acted on that. A connection that goes on sending is not evicted.

**Fix.** While memory is tight, a connection with over 256 KB of unread replies has its unfinished requests refused with
503, before their handlers get memory. In the case the node grew by 349 MB, of 448 allowed.

**Cost.** While memory is tight, a proxy that is slow to read a long reply has that connection's unfinished uploads
refused.

**Test.** `tests/cases/http/unread-refusals-pass-the-memory-limit`.
