# A Leader without control missed its Helper's end

**Found by** a model tester, checking a record of clients' requests.

**How it showed.** A Leader of six nodes had lost two of control's three, and the others went on taking uploads. The Helper ended
the task. 15 s later, 300 of 300 uploads were acknowledged, and all were then rejected.

**Cause.** Only control's leader polled the Helper, and an end reached the nodes only through control.

**Fix** (`aggregator/src/v5/lone_watch.rs`). A node whose metadata is three polls old asks the Helper itself, and answers
uploads from that end on with 503. It is not a refusal, since only control's record is final. The node forgets the end once control
has been back for 30 s.

At first only a Helper that vouches was asked, since test jobs from every node would fill another's ledger. But 0.4.0 stores nothing for a test, and
shows itself by its digest of spans. So it now gets a test job whenever that digest changes.

**Cost.** While control is down, the nodes together poll each Helper up to 48 times a second, and each makes one inquiry or test for each task.

**Test.** The case `end-unheard-without-control`, also with `released`.
