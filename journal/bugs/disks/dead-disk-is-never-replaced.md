# A node with a dead disk was never replaced, and a spare with one was chosen

**Found by** a model tester, working on storage.

**How it showed.** A voter's disk failed while its process ran on. A sound spare stood idle, and the next reboot stopped the triple.
A spare whose disk had failed or hung stayed "ready", was given a lost voter's groups, and could never take them.

**Causes.** Control asked each member for the time, and a node with no disk can tell that. And a disk was tested only after a write had
failed, while a spare writes nothing.

**Fix.** A node whose disk fails or hangs does not tell the time, so control replaces it as it does a silent one, and gives it no groups.
That works under a control leader of 0.4.0 too. A disk that is merely full still answers: during a backlog all disks fill together, and
moving groups would make that worse. A disk that has not been written for 15 s gets a test write.

**Cost.** One sync each 15 s on an idle node.

**Test.** `sick_disks::a_spare_whose_disk_fails_finds_out_and_passes_for_silent_until_it_works_again`.
