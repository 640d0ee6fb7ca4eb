# Taskprov at the Helper

A Leader of other software needed the Helper's operator for each new task.

## One check, two ways in

A taskprov partner is an agreement whose secret is `verify_key_init`. Its header becomes an ordinary launch, so control
applies the same limits, and the same start after a restore. A Leader may abandon the jobs of a task that is refused. So
only what the policy forbids is `invalidTask`, and a suspension or a lack of room is 503.

The header has no noise. A further option could have contradicted the policy, so the task takes the policy's epsilon. No
flag is stored with the task either: it is from taskprov if its ID is the hash of its parameters. The reader skips the
fields that have one supported value, and that same hash shows whether they had it.

## Against Janus

We had planned to test with Janus as the Leader, but its source shows that it does taskprov only as a Helper, and that
its client writes no extension. So a Janus Leader (`05630af9e`) ran behind a proxy that added the header, and a script
sealed its client's reports again. The same kinds of task went to splitsum and to a second Janus as the Helper, once.

| | splitsum | Janus |
|---|---|---|
| Count, Sum, SumVec and Histogram, two with a `task_interval` | exact | exact |
| Taskbind, public or private | counted | counted |
| Taskbind twice, with data, or beside an unknown extension | rejected | rejected |
| No taskbind | counted | rejected |
| An unknown task extension, or another Leader's URL | `invalidTask` | `invalidTask` |
| The header of another task | `invalidMessage` | `invalidMessage` |
| A wrong token | 401 | 403 |

DAP-18 already binds the parameters into each report, so taskbind adds nothing there, and splitsum does not demand it.
Taskprov under DAP-09, with batches that the Leader selects, or with the editor's later header, is not built.

This added about 358 lines to the product, and deleted 17.
