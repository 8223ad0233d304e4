# Two exporters sent a lost topic in different forms, and later jobs were booked twice

**Found by** an independent test of [an unreleased fix](kafka-splits-a-topic-that-was-never-noted.md), by a model.

**How it showed.** In a raised cluster, an exporter that read only an observer was paused while the brokers lost both topics. Another began them again at a voter, and split lines. The first returned, and went on with whole ones.

**Cause.** A running exporter kept its own form, whatever the topic's cursors said.

**Fix.** An exporter of whole lines looks at the topic's first cursor when it returns to the brokers, and whenever another's lies before its own. If that one splits lines, so does it.

**Test.** `TestARunningExporterTakesTheFormOfATopicThatWasBegunAgain`.

**Cost.** One more read at those times. If the exporter meets no failure on its return, it may send whole lines until its next cursor, a second later.

**That fix caused a bug,** which another independent test, by a model, found before it was released. After an exporter of 1.3.0 had ended a topic's split, this one took it up again from the first cursor, and split lines that it had sent whole.
It now follows only a first cursor that is new since it found its place. `TestNoExporterGoesBackToASplitThatRelease130HasEnded` fails without that.

**A limit.** A third test had the brokers lose all that 1.3.0's exporter had sent, with its cursors. A restarted exporter resumes from a cursor that splits, and sends those lines again in parts.
Nothing is then left that shows that 1.3.0 ran, unless a later run has noted it. [No program can mend that](../an-old-exporter-leaves-no-trace.md).
