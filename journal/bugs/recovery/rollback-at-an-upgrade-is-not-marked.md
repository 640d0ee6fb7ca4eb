# A rollback at the upgrade is not marked for other partners
**Found by** a model that tried to break [signed epochs](../../decisions/signed-epochs.md), before their release. It is open.

**How it showed.** Old copies of format 8 were started with the new build, and raised their format before a partner exposed them. Another partner's task
released 100 of 150 reports unmarked, while `cluster_restored` was raised. 0.8.0 marks it.

**Cause.** From format 9, only a signed beat counts for other partners, and that partner's was from format 8.

**Fix.** None was tried. An unsigned beat from before the raise could count until each partner has been heard once at format 9.

**Test.** The case of this name is expected to fail.
