# A long text could not be searched

Found by the tester of limits, a model, on 0.4.0.

**How it showed.** Text search and trigram operators panicked on a text of 512 KiB, and the session ended with XX000.

**Cause.** Such a call runs on a helper thread, which answered NULL to any question for the session. The callers took that for a setting's text.

**Fix.** The helper answers with an error, which every caller passes on. The call is then made again in the session, as before.

**Tests.** `tests/bugs/limits/a_long_text_can_be_searched.py`.

**Cost.** None.
