# Running CI's steps side by side

CI took 62 minutes on 32 cores, and about 50 of them went to steps that took turns while they waited on real timeouts.

| Option | Outcome |
|---|---|
| A set of cores for each group of steps | Not built. Nodes, fleets and the outside check size themselves by their cores, so every workload would have changed. |
| All steps at once on the one disk | It failed. 356 nodes shared the disk, a sync took up to a second, and 39 of the 40 tests of two suites failed, nearly all before their clusters were up. Builds were using the machine too. |
| An ext4 in memory for each suite, 12 cluster tests at once, and idle priority for steps that only compute | Chosen. With the dependencies built, a run took 1,032 s on 32 cores of a Zen 5. |

The wrong guess was that cores would be short. The disk's syncs ran out first. The three parts of the choice were not timed apart.

The price is that most suites now see quicker syncs than a real disk gives, so their faults fall at other moments. Tests of slow disks
inject their own delays. `scenarios`, `audit` and `balancer` stay on the real disk, as does any step that is named on the command line,
and every step on a small machine.

The failed run found two faults of the product on slow disks: a late order to make a learner was repeated for ever, and `local up` gave
up on its first node. It also showed two steps racing to install one Python environment.

After the build, the longest chains are `cases` (621 s) and `browsers` (204 s), then `test` (368 s) through `scenarios`, and then
`long-models` (718 s). Two tests of stalled uploads rest on a rule of 200 ms, and failed once while builds saturated the cores.
