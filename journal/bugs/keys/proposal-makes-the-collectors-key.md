# `task propose` made the collector's private key on the Leader

Found by a model tester of an earlier release.

**How it showed.** It did so by default, with only a warning.

**Cause.** `--collector-key` was optional.

**Fix.** It is required, unless the credential is already there, or both operators' URLs are on loopback. One machine that
runs both can read every measurement anyway, so trials stay as they were.

**Cost.** A script that proposes without `--collector-key` must first run `key new-collector`.

**Test.** `a_proposal_makes_no_private_key_for_a_distant_helper_and_takes_no_other_task_s_files`.
