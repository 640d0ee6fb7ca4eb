# A restored recorder counts its period again (open)

**Found by** a model's review of the manual of 0.8.0.

**How it shows.** A folder is backed up with an open period, which is then sent. The restored folder sends it again: 2 counted for 1.

**Cause.** The copy is the same as the folder of a device that was off. [No way to tell them apart](../../decisions/recorder-saves.md#a-folder-that-is-restored-from-a-backup) is safe.

**Test.** The case of this name, which is expected to fail.
