# A removed machine's key, and those who share it

The lock-out was found by the tester of the operator's tools, a model. The manual of 0.5.0 admitted the rest. Classes S3 and S4.

**How it showed.** `scale` did not refuse the key of a dead machine whose processes had all been rebuilt, since the topology no longer named it. And where remaining machines shared the removed one's certificate, a new machine refused them all, and the cluster served nothing.

**Fix.** Placement notes a machine that loses its last node, so `scale` finds it. Each process reports the name in its certificate. `scale` leaves a removal unfinished while some process has that name, and says so. A later run finishes it.

**What is left.** A shared key cannot be refused for one holder alone. The certificates that the product makes do not expire, so that a wrong clock cuts no machine off.

**Tests.** `operate/scale_refuses_no_key_that_the_remaining_machines_share.py`, and `storage_is_started_on_another_machine_if_no_other_has_any` in placement's stories.
