# K712: rows of a new boot arrived before its link record

**Found by** simulator seed 10010553, and not run on real agents.

**Cause.** A reverted observer had missed another server's reboot, and still counted that owner as confirmed. A fetch brought the rows of the new boot before
anti-entropy brought the link record. The observer listed them as of another boot, and kept routing the rows of the ended one, which breaks P6.
The rule that an outdated record routes nothing applied only to unconfirmed owners. Any loss of the record has the same effect, so it needs no revert.

**Fix.** A change by a writer of another boot that follows all others, and that the link record lacks, ends the confirmation. The owner is hidden until a process of the live boot answers.
A late change of an ended clone therefore hides the original for one round trip.

**Test.** `change_of_a_later_boot_hides_a_confirmed_owner_before_its_link_record_arrives`. A script of the seed's actions passed without the fix on 24 seeds, and was dropped.
