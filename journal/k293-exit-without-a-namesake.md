# K293: an agent exits for a namesake that does not exist

**Found by** a model, with the simulator's `duplicate-name,clock-step-with-disk-loss` faults. Seed 249210738 fails at fd8db26 and at d4fb984. It was not run on real agents.

**Symptom.** A server restarted with its clock 121 s ahead, rebooted with the correct clock behind a cut, and started from an empty disk at the heal.
It exited 0.4 s later, and named its own address as that of another live agent.

**Open.** The cause is not traced, and its only test is that seed, in `untraced_seeds.rs`. A guess: `supersede_entry` takes two records of one earlier process, which arrive from both sides of the cut, for a live process.
