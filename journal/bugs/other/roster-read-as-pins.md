# A directory with a roster and no pins did not survive its encoding

**Found by** the fuzzer `frames`, in a model-made run of the checks, just after the roster was added. No release has it, and no cluster at format 5 lacks pins.

**Cause.** Each of the two last fields was left out if it was empty. The encoding has no names, so the roster was then read as the pins.

**Fix.** A field is left out only if nothing follows it.

**Tests.** `a_roster_is_not_read_as_the_pins_of_a_directory_that_has_none`, which has the value on which the fuzzer failed.
