# A forced drop ended anybody's session

Found by the tester of privileges, a model. It is in 0.4.1 and 0.5.0. Class S3.

**How it showed.** A database's owner dropped it `WITH (FORCE)` under a superuser's open transaction. PostgreSQL gives 42501.

**Fix.** The drop asks what `pg_terminate_backend` asks, for each session in the database.

**Also mended.** `+public` in a host rule matched every role, where PostgreSQL matches none. A model that compared the two had seen that.

**Test.** `access/a_forced_drop_ends_no_session_that_its_role_may_not_end.py`.

**A second try.** The first fix overlooked the sessions of a silent gateway, as the tester of these fixes, a model, showed. Only a superuser may now force a drop while one is silent, and others get 40001. `access/a_forced_drop_spares_a_superuser_at_a_paused_gateway.py` shows it.

`databases_share_nothing_but_roles` had an owner drop its database under a superuser's session, which is this hole. That is now denied. The test still forces both drops: a superuser's, and an owner's under its own session.
