# An exporter resumed from another filter's cursor

**Found by** an independent test of the outlets, by a model.

**How it showed.** Two exporters with different `--method` shared a topic. One restarted, and 10 of 12 charges never arrived.

**Cause.** A cursor did not say which writes it spoke for.

**Fix.** It names the filters and `--quoted`, and an exporter with others is refused before it sends anything. A search for an earlier cursor skips those too. One from 1.3.0 names none, and is believed.

**Test.** `TestTheCursorOfAnExporterWithOtherFlagsIsRefused`.

**Cost.** To change a topic's filters takes one `--reset`.
