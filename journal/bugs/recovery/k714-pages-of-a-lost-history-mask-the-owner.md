# K714: the pages of a lost history masked a healthy owner

**Found by** simulator seed 11009824 with all extra faults but `revert` and `running-copy`, and not run on real agents.

**Cause.** A page brought the record of a writer that the owner's replacement of all rows had not known. That marks the standings as outdated, which hides the owner.
Only the last reply or the next update of liveness then computed them.

**Fix.** A page's writers update the standings at once, as announced ones do.

**Test.** `pages_of_a_lost_history_do_not_mask_their_owner` fails without the fix.
