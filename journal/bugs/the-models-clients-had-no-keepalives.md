# The model's clients had no keepalives

Found by the tester that kept [the fourth record](../a-fourth-record-after-0.4.0.md), a model. It is a bug of the recorder.

**How it showed.** `check --model --seconds 200 --seed 77102` reported three hangs and two deaf listeners. All five were connected to a machine that `replace` had taken away.

**Cause.** Such a machine closes no connection, so the manual asks clients for keepalives. The recorder's other clients had them.

**Fix.** Both sets of clients now get them from one function. No rule of the judge has changed.

**Test.** `check --model --only replace`.
