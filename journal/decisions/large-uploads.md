# Large uploads, and resuming them

Once the client library had moved to the stock `prio` and `hpke` crates, `upload --input` took 343 s of CPU and 2.6 GB for
a million lines. It sealed them all before it sent any, sent DAP-09 reports one at a time, and said nothing when it was
stopped, so that running it again counted lines twice.

The command now reads a file twice, to check it and to send it. It makes reports with the batch kernels, and has eight
chunks under way. The library keeps its stock crates, and lends its logic for outdated keys through `upload_with`.

These are for Histogram(32) on a busy 32-core machine, in release builds without link-time optimisation. The two builds
took turns, and every collected total was exact.

| | Lines | CPU a line | Lines/s | Memory | First stored after |
|---|--:|--:|--:|--:|--:|
| DAP-18, 0.1.0 (3 runs) | 200,000 | 22 to 23 µs | 35,000 | 1,103 MB | 4.1 s |
| DAP-18, streaming (3 runs) | 200,000 | 20 to 21 µs | 170,000 | 49 MB | 0.2 s |
| DAP-18, streaming (1 run) | 1,000,000 | 21 µs | 180,000 | 48 MB | 0.5 s |
| DAP-09, 0.1.0 (3 runs) | 2,000 | 225 to 230 µs | 195 | 29 MB | 0.2 s |
| DAP-09, streaming (2 runs) | 50,000 | 42 to 45 µs | 18,500 | 49 MB | 0.3 s |
| DAP-09, streaming (1 run) | 1,000,000 | 44 µs | 19,000 | 49 MB | 0.4 s |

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
