# Two tests that each failed once, for no known cause

Both failed in a partial run of CI at a load of 250 to 350, on 32 cores that builds were also using.

- `of_two_proposals_at_once_one_wins_and_its_files_stand`: one of two equal proposals failed, and the test kept no message. 127 more such
  pairs on real processes all succeeded. The test now prints the message.
- `round-at-a-hung-helper`: 40,000 uploads to 4,000 tasks did not end within the 40 s of its set-up, and half of the requests at one node got 503. Its
  set-up must end before a bucket does, so it now runs with spare cores. That the load was the cause is likely, and not shown.

`lone-connection-at-a-long-tick` times uploads, and took 12.9 a second of the 16.2 that it needs at a load of 215. It now runs alone.
