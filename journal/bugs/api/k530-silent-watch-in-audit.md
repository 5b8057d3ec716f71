# K530: watches were silent for 1.5 s in an audit

**Found by** a model, with `zroute-audit run --nodes 60 --regions iad,fra,nrt,syd,gru,lax --seed 543 --fault-seconds 90 --peak-rate 50000` and all scenarios, at a78de5d.

**Symptom.** Four times, a watch on one of three running agents had no line for 1.5 s. That was 4 and 14 s after 23 agents had returned from a host's crash, during which one owner wrote 100,000 rows.

**Cause.** Not traced. Other tests shared the machine, but the audit saw no time at which it was 95% busy. The run was not repeated, so there is no test.
