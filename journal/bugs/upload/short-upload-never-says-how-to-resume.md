# A short upload never said how to resume

Found by a model tester, working on the clients, and another following up leads.

**How it showed.** An upload of 2,000 lines was killed while it waited for the reply, and running it again counted them
twice. With standard output on a full disk, the advice at the end was lost too, and a complete upload exited with 1.

**Cause.** The note on resuming was left out for an upload of one chunk, to keep it quiet. A failed write of the summary
returned before the advice.

**Fix.** Every upload gives the note before it sends anything. A summary that cannot be written is a warning, so the exit
code says only whether every report was accepted.

**Cost.** One more line on standard error, when that is not a terminal.

**Test.** `the_shortest_upload_says_how_to_resume_and_a_full_output_does_not_fail_it`.
