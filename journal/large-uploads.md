# Large uploads, and resuming them

Once the client library had moved to the stock `prio` and `hpke` crates, `upload --input` took 343 s of CPU and 2.6 GB for
a million lines. It sealed them all before it sent any, sent DAP-09 reports one at a time, and said nothing when it was
stopped, so that running it again counted lines twice.

The command now reads a file twice, to check it and to send it. It makes reports with the batch kernels, and has eight
chunks under way. The library keeps its stock crates, and lends its logic for outdated keys through `upload_with`.

FIGURES

## How to resume

| Option | Why not, or why |
|---|---|
| Derive each report's ID and randomness from its line | A rerun would be a replay, and so be harmless. But whoever can guess the input could then check the guess against a share. |
| Save the sealed reports, and send those again | Exact even after a kill, but a million lines take over a gigabyte, written before the first is sent. |
| A progress file | It needs a name for standard input, a lock against a second upload of the same file, and a rule for when it is stale. |
| Name the lines, and take `--lines` | Chosen. It has no state, and works for a pipe. |

On a signal or a lasting failure, the chunks under way are seen through, so usually no line's fate is unknown. A killed
process can say nothing, so the command says beforehand how far it may go, a hundredth of the file at a time. After a kill
the last such note is true: resuming by it repeats nothing, and it names the lines that may be lost.

## Numbers with two readings

The row `"1,200",3,` was read as three numbers, since quotes were stripped after splitting. Cells now come from a CSV
parser. Looking for the same kind of slip found a tab-separated `1 200`, an empty cell between tabs, a no-break space and
`1,200, 3`, all read without a word. Taking `1200.0` as a whole number would have added another, since `1.000` is a thousand in
much of Europe, and so would `1.2E+03`, which a spreadsheet has rounded. All of those are refused.
