# Open: losses that lie in another build

These [known issues](../../../docs/reference/known-issues.md) were found by a model, by reading. None has been run. In each, the step that would have to
change is taken by release 0.7.0, by other software, or in format 7, which must stay readable by 0.7.0.

| Issue | Why this release cannot end it |
|---|---|
| A Leader of other software, or below format 8, marks no short result | It makes the reply, and DAP has no field for the mark. 0.7.0 [cannot read a marked result](../../decisions/marks-and-wrong-clocks.md#a-leader-below-format-8). The Helper could only withhold every share after its rollback, and so lose totals that are whole. |
| A rollback at such a Helper marks nothing | It does not say that it has had one. A Leader sees only a count that differs, and that batch is withheld. |
| A follower of a Leader below format 8 calls a lost bucket short | That Leader stores no verdict, so the bucket looks like any other with too few reports. |
| `collect --all` starts too late below format 8 | The task's [right time](../clocks/pipeline-born-on-a-fast-clock-skips-batches.md) is stored by a command of format 8. |
| A Leader of 0.7.0 and a move | It says neither which kind of end it knows of, nor which hand-over it has had, and it answers before all of its nodes have heard. The Helper would have to [guess](../../decisions/hand-over.md#wrong-guesses), which lost reports before. |
| Two Leaders at a Helper of format 7 | A node of 0.7.0 [confirms either](../../decisions/hand-over.md#later-fixes). |
