# A job's steps that release 1.3.0 had sent were booked twice

**Found by** a model's review of an unreleased fix.

**How it showed.** Release 1.3.0 sends a line of several keys' steps as one record. If it died before its cursor, the next release sent the line again with a record for each key. Only the first key knew that for a repeat.

**Cause.** The form of a record depended on the binary, and not on the topic.

**Fix.** The cursor says whether the topic's lines are split, and only a new topic's are. Switching at some index would not do, since an exporter of 1.3.0 may still run beside the new one.
An independent test then lost such a topic whole at level 4, and it passed for new. So a topic is split only if the cluster would have had a note of it, which takes level 5 and a voter.

Such a topic still passed for new if it was lost whole before any exporter had noted it, and was begun again after the raise.
So the raise notes its own time, and no topic splits a line from before then, or from the two minutes in which a running exporter makes its note.
That at first split the lines of an exporter that reads an observer, and so can note nothing (`TestATopicThatCannotBeNotedKeepsWholeLines`).
To split only what is logged after a topic begins would also cover an exporter of 1.3.0 that is left running after the raise. But it would put the steps of every new topic's backlog out of their keys' order. [A later fix](kafka-splits-a-topic-that-was-never-noted.md) does that in raised clusters alone.

**Test.** `TestALineThatWentWholeIsNotSentAgainInParts`, `TestATopicThatIsLostBeforeItIsNotedKeepsWholeLines` and `TestARaisedClusterMayHaveUnnotedTopicsUntilNow`.

**Cost.** In a topic that began below level 5, such a line stays under its first key, as release 1.3.0 documents.
