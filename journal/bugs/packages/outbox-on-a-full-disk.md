# An outbox sent nothing from a full disk

**Found by** a model tester, on 0.6.0. Every flush failed, so the queue never freed its room.

**Cause.** Dates must be stored before they are sent, and that writes a copy of the queue.

**Fix.** A file of twice the queue's size is held in reserve, and is deleted when a rewrite finds no room. Another program can
still take that room first, and a file system that compresses holds back less.

**Cost.** An outbox takes three times its queue's size, and at least 16 KB.

**Test.** `tests/cases/packages/outbox-on-a-full-disk`.
