# A reading of the code against its specifications

This review is model-made. The model wrote none of the code before it began; nobody else has reviewed its fixes.

## What was read

| | Against | Result |
|---|---|---|
| `dap`, and the Leader's and Helper's handlers | Each MUST for an aggregator in DAP-09 and DAP-18 | Mismatches are below. [Conformance](../../docs/reference/conformance.md) has the deliberate ones. |
| `crypto` | Each MUST in VDAF-08 and VDAF-18 | None |
| Every `unsafe` block | All are in `simd/`: intrinsics behind feature detection, casts between vectors and arrays, one `asm!` | Sound |
| Every endpoint: DAP, admin, join, metrics, and between nodes | Who may call it, and whether that is checked before a body is read | No missing check; two gaps in revocation |
| Keys and tokens | Files and modes, logs, errors, command lines, core dumps | Four leaks closed |
| What the code assumes of its libraries | The source of hyper 1.13.1, h2 0.4.21, hyper-util 0.1.23 and rustls 0.23.49 | One limit missing |

The libraries do as assumed in these ways. A body's size hint is exact, and h2 enforces `content-length`. A reset stream is an
error, not a short body. Reset floods and headers are limited. The client repeats only requests that it never began. No
ticket is issued, and no early data is taken.

## What was fixed

| Found | Harm | Now |
|---|---|---|
| `upload --ca` trusted one set of authorities for both operators | Deployed as the manual said, a Leader on the path could pose as the Helper and read both shares | An authority for each |
| The compiler made a branch of a select in 128-bit addition | The time to add a share depended on it | No branch, and a test of the compiled code |
| A Helper's unknown error code made its whole reply undecodable | The job was sent again until its batch expired | It costs that report |
| A problem document with an unexpected field type was not read | A refusal lost its type | Read as RFC 9457 says |
| An empty DAP-18 job | The wrong answer | `invalidMessage` |
| Another Leader's job over hundreds of buckets of long vectors | It claimed its reports, and then could never commit | 413, before any claim |
| Withdrawing a collection | Under DAP-18 another collector could get a final 404; under DAP-09 it first made the job | Neither |
| A DAP-18 sum with a huge `max` | Its total could overflow, which shows only once the batch is closed | Refused for a new task |
| Core dumps; files made under the caller's umask; an invitation on the command line, or redirected to a readable file | Secrets for other users of the machine | Off; 077; from a file or standard input; 0600 |
| The default mark folder could be another user's, and a mark on a real disk outlived a reboot | An old disk could pass for a current one | The owner is checked, and a mark names its boot |
| A lost or leaked admin token | No way back | `key reset-admin`, from a node's keys |
| A removed node's certificate still worked | It got every later key | It is neither answered nor called |
| Task names that look alike | Acting on the wrong task | Composed (NFC), and compared by their UTS 39 skeletons |
| A serving thread read TLS padding and key updates without limit | One client held up its thread's others | Handed to hyper after 64 KB |

Each has a test, which failed when the fix was taken out or had not yet been made.

## A second reading, of the fixes

Two further models, which wrote none of it, read these fixes and then the fixes to those.

| Found | Harm | Now |
|---|---|---|
| An admin call was authenticated only on arrival | One that was under way could undo `key reset-admin` | Control checks the token as it applies the call. `key rotate` and `task split` are not checked again, and neither grants anything. |
| `member remove` took a node that it could not reach for dead | With another voter really dead, shutting it out stopped control | A quorum of the other voters must answer |
| A damaged replica kept its files until its group had settled, and control's next move waited for those files to go | Control could not replace a second voter | It deletes them once the move awaits it |
| Removing a node closed the links to it | A proposal that it was about to refuse had an unknown outcome. A fault test failed for that in 24 and 47 of 120 runs on a busy machine. | Calls under way finish, and none begins: 0 of 240, with the test unchanged |
| A withdrawn collection job | A final error under DAP-09, and under DAP-18 withdrawing made it again | The collector asks afresh |

The first attempt at the second row counted every voter that had not been removed, dead or not. A rewritten test of draining
had also stopped covering a removal that must wait. The last reader found both.

## Constant time

The source had no branch on a secret, and the binary did. A scratch tracer stepped through decrypting, verifying and adding 8
reports in a release build, under three sets of keys and measurements, and compared every instruction's address and every memory
address. It caught a planted table look-up.

| Back end | Runs | After the fix |
|---|---|---|
| AVX-512 IFMA | 8 pairs of type and draft, about 0.8 million steps each | No difference |
| AVX2 | 2 pairs, about 3.6 million steps each | No difference |
| Portable | 1 pair, 0.7 million steps: instructions only, and only splitsum's own | No difference. This back end leaves X25519 to AWS-LC, whose trace differs where it parses the client's public key. |

`crates/crypto/tests/branches.rs` keeps the comparison of instructions. Removing the branch also cut the adding of a 32-bucket
histogram from 147 to 53 ns a report (the best of 30 runs, alternated three times, on a shared machine).

## Choices

- **Revoking by a list of removed nodes, not by a new authority.** Every node holds the authority's key, so that any can admit a
  member. A list stops a retired machine, but not a thief. Stopping one needs an authority that lives off the nodes, and a person at each join.
- **Resetting the admin token from a node's keys.** Whoever has those can already read everything, so this adds no secret to keep.
- **Refusing a huge `max`, not warning.** `sumvec` with `length = 1` does the same job in 128 bits. An imported task is exempt, since its
  parameters are another's.

## Wrong guesses

- That hyper ends a reset HTTP/2 body as if it were whole, and that rustls follows the client's order of groups. Neither does.
- That a stream of key updates would stall a serving thread for seconds. With 13 MB of them beside 32 other connections, on
  loopback, the worst wait was 17 to 30 ms. It is now 8 to 13 ms.

## Changed fault tests

Every fault test that changed after 2a75579 was compared with its earlier form. One search of the recovery model had been
dropped though an operator can still bring about its case, and is back. No other had a limit, timing, workload or seed eased.
The replaced test of an old disk beside a removed replica still fails when a recovery does not read its answerers' directories.

The test that a drain frees its log was changed by its author, after it failed, from a load of 3:1 to 1:1. The fault was the
test's: at 3:1 both buckets end together, so their order is chance, and its check of the disk passes at either load. It did
not notice when every turn went to the oldest job, so a second test does. No simulator test notices when a bucket that is asked
for, but not yet sealed, loses its priority.
