# Open: a restored Helper lets an earlier Leader in until it hears the new one

- **Found by** a model tester, who tried to break a fix.
- **How it shows.** A Helper is restored from before a move, while the new Leader is out of reach. A straggler at the
  earlier Leader counts, and spoils that bucket.
- **Cause.** Only the new Leader [tells it of the move again](bug-restored-helper-readmits-old-leader.md).
- **Why it stays open.** No time. The earlier Leader could tell it too, but does not store whether its end is a move's or the
  Helper's own.
- **Test.** `tests/cases/restored-helper-hears-old-leader-first`, expected to fail.
