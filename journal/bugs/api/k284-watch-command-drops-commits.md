# K284: `zroute watch` dropped `commit` lines

**Found by** a model that tested the clients.

**Symptom.** A script that read `zroute watch --json` could not apply a transaction's lines together, as the API's documentation requires.

**Cause.** The command hid them like heartbeats, each of which a `commit` follows.

**Fix.** It prints each `commit` that follows a printed line. An idle watch still prints nothing.

**Test.** `watch_prints_each_change_at_once_and_fails_when_the_agent_exits`.
