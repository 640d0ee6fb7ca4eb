# `collect` polled a Janus Leader outside its path

Found by a model tester, on release 0.7.0.

**Cause.** Janus 0.9 names a job without the path that an ingress strips. Only the Leader's client put that path back.

**Fix.** Both clients call one function.

**Test.** `collector-polls-janus-outside-its-path`, against a stand-in: 6 of 6 polls went astray on 0.7.0, and none does now.
