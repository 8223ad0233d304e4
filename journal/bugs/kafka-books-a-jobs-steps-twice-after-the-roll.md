# A job's steps that release 1.3.0 had sent were booked twice

**Found by** a model's review of an unreleased fix.

**How it showed.** Release 1.3.0 sends a line of several keys' steps as one record. If it died before its cursor, the next release sent the line again with a record for each key. Only the first key knew that for a repeat.

**Cause.** The form of a record depended on the binary, and not on the topic.

**Fix.** The cursor says whether the topic's lines are split, and only a new topic's are. Switching at some index would not do, since an exporter of 1.3.0 may still run beside the new one.
An independent test then lost such a topic whole at level 4, and it passed for new. So a topic is split only if the cluster would have had a note of it, which takes level 5 and a voter.

**Left open.** Such a topic still passes for new if it is lost whole before any exporter has noted it, and is begun again after the raise (`TestATopicThatIsLostBeforeItIsNotedKeepsWholeLines`).

**Test.** `TestALineThatWentWholeIsNotSentAgainInParts`.

**Cost.** In a topic that began below level 5, such a line stays under its first key, as release 1.3.0 documents.
