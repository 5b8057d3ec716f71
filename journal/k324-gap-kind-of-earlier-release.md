# K324: a gap from an earlier release can get a harmless kind by chance

**Found by** a model, from reading the code. It is open, and was not run on real agents.

**Cause.** The remainder of an epoch's start by 64 encodes the kind of the gap below it. Epochs of 0.1.0 and 0.2.0 start at any version.

**Effect.** It can lose a row that 0.2.0 would keep, since that release closes no gap. A disk loss on 0.2.0 counts as a restart with the table in 1 of 64 cases,
and its gap is closed once there are 48 of those, the oldest first. In another 1 of 64 it counts as a reboot. The other way round, most harmless restarts on 0.2.0
count as disk losses, of which at least 96 stay open. In each case all holders of the lost changes must stay out of reach throughout, and keep their tables.

**Why it is open.** Nothing in a version set tells which release opened an epoch, and the set is all that an owner recovers from a peer. A larger modulus only
lowers the chance. A fix needs the first version of this release in the log, the table and the snapshots, which was judged too risky a format change just before the release. It was not attempted.

**Test.** `gap_of_an_earlier_release_outlasts_restarts_with_the_table` is expected to fail.
