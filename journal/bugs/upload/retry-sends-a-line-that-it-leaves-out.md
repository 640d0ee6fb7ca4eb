# A retry sent a line that its `--lines` left out
**Found by** a model that tested 0.8.0's tickets.

**How it showed.** A file had an empty row, and its upload was killed. The row was filled in, the user finished the old lines with
`--lines 1-49,51-101`, and sent line 50 under a new ticket. 101 values gave 102 reports.

**Cause.** `continued_by` compared the hash of the lines that the retry selects, and then went on with the first run's selection.

**Fix.** The upload goes on with the retry's selection. The hash covers the lines' numbers, so both select the same measurements.

**Test.** `a_retry_sends_no_line_that_it_leaves_out_though_the_first_run_selected_it`.
