# `backup --follow` dropped its working certificates

Found by the tester of the operator's tools, a model. It is in 0.5.0. Class S5.

**How it showed.** A renewal had replaced the key and not yet the certificate. Every other process kept the old pair, but the continuous backup stored nothing until the files fitted again.

**Cause.** It began anew whenever the files' text changed.

**Fix.** It does so only for files that work together.

**Test.** `backup/a_continuous_backup_keeps_its_certificates_while_the_new_ones_are_unusable.py`.
