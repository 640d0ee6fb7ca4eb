# A clock that was three days slow passed the probe

**Found by** a model tester, by reading, before 0.7.0. The values counted in an old hour that was still open, which a
collector may never ask for.

**Cause.** The probe asked only whether the Leader would store that date.

**Fix.** The Leader also refuses a probe for a bucket that ended over five minutes ago, as the device itself does at other
Leaders.

**Cost.** A device whose clock stays that slow sends nothing undated until it is set.

**Test.** `tests/cases/packages/slow-clock-passes-the-probe`.
