# A follower skips only on proof

## The problem
DAP's refusals say neither whether they are final nor which buckets are at fault. The follower inferred both: from a refusal heard twice 13 s apart,
from five bare 404s and a later request that was answered, and from three abandoned jobs. Model testers made each inference skip a live hour, and each
fix left a smaller case. Its search for a batch's edges also closed batches that Janus then hid. And it counted a batch as delivered once that was in a pipe.

| Option | Verdict |
|---|---|
| Sharpen each inference | Tried in three releases. No wait makes a proxy's reply into proof. |
| Have the Leader say, and keep the search for other Leaders | The search is what loses batches, and it does so at other Leaders. |
| Have the Leader say, and otherwise wait for `--skip-to` | Chosen. |
| Say it in a header | Proxies strip headers, and leave problem documents alone. |
| Skip a short bucket before a closed batch at once, as before | Late reports may still fill it. The wait can last for `max_report_age`, so the follower names its way out. |
| Make the record the only exact output | `>>totals.jsonl` was promised to be exact. One function serves both files, so that stays. |

## What it costs
At Janus, or at a splitsum Leader of 0.5.0, a follower that starts in expired hours or inside another collector's batch needs its user once.
A pipe may get a batch twice after a kill. A final refusal takes one more read of control.

The expiry of a Janus Leader limits only joining. Refusing to ask for any bucket near it would have let sound buckets expire while the follower waited.

It deleted about 940 lines of the product, with an `unsafe` call and two dependencies, and added about 910.
