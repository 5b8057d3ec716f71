# U19: a partial cut masked a healthy server

**Found by** the simulator's seed 60008333. A model then reproduced it on real agents.

**Symptom.** A stop that was committed just after a partial cut reached the other regions in a random round of anti-entropy, and they masked its owner meanwhile.

**Cause.** A link that began to relay only asked its neighbor for changes, although the neighbor was the one that lacked them. Of several such links, only the last did even that.

**Fix.** Each such link lists the versions of the owners that it relays. A node that catches up omits that, since it reports each merge anyway.

**Tests.** `new_relay_offers_the_stop_that_a_partial_cut_has_lost`, and `new_relay_does_not_offer_changes_lost_in_partial_cut.py`.
