# Archives and topics in the state

## The problem

A folder that is not mounted, or a Kafka that has lost everything, looks like a new one. Replicas remembered archives in local files and told each other, so the answer depended on who was heard. Nothing remembered a topic.

## Options

| Option | Verdict |
|---|---|
| Wait for every replica | One dead voter would block a new archive, and a retirement |
| A file beside the exporter | It must be able to move to any machine |
| A claim, as for a file's key | It expires after thirty days, and cannot be changed by a reset |
| The whole cursor in the state | A command each second for each topic, and an exporter that needs a majority in order to go on |
| **One entry for each place, written when it changes** | Chosen |

An archive's progress stays local, since it changes four times a second. A retirement is an entry of its own, and not the lack of one: an archive from below level 5 has none until its archiver next runs, and must keep its log meanwhile.
Noting never holds up the copying for more than two seconds, since an archiver may be what frees the disks. It is tried again until it works.

**A trap.** At first the archiver's look and its note came before it copied the state. If a replica wrote a snapshot in between, a new cluster's archive began at index 2, and could not give the feed from 0. Now a serving replica at index 0 answers the look without a command, and the note waits for the copy (`TestAnArchiverOrdersNoCommandBeforeItHasANewClustersState`).
