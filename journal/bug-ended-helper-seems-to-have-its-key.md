# Open: ended helper seems to have its key

Found by a model tester, who tried to break a fix. Its report:

Kind: loss. The Helper of other software is a front for a real one, as in lost-key-burns-a-later-drafts-backlog.

Promise: KY8 (reports for a lost key wait until it is back or abandoned), TK9 (stored reports still count after an end).

Seen: 300 reports are held for a lost key. The task ends at both sides. All 300 are then sent and rejected, with no `key abandon`.

Cause: leader/peer/prober.rs:284 (`lacks_key`) takes every verdict but `hpke_unknown_config_id` for "it holds the key", and peer/keys.rs:225 then clears `lost_at`. The test is dated now, so a Helper that checks dates first says task_expired or report_dropped. By reading, the same follows from a `task_interval`'s end, a slow clock at the Helper, or one that drops everything for a moment. Only `hpke_decrypt_error` shows that a key is back.

Repeated: 2 of 2 (DAP-21, --dap9). The control passes.

**Fix.** None has been tried yet.

**Test.** `tests/cases/ended-helper-seems-to-have-its-key`, expected to fail.
