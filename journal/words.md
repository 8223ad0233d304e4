# Words for strangers

A reviewer who knew Raft could follow the tutorial, but not the reference pages. The word "Raft" was in neither the README nor `docs/`, "attestation" was used before anything defined it,
and commits appeared as bare numbers. Each author had kept to few words by using the project's private ones, and none of us noticed, because we all knew them.

## The documents

We considered three cures:

| Option | Why not, or why |
|---|---|
| Define each word on every page that uses it | The pages grow, and the definitions drift apart |
| Replace all our words with the field's | Many have no counterpart, such as an excused voter. Others are fixed by commands and by JSON, such as `vouch` and `history` |
| **One page of concepts, one glossary, and a short gloss or link where a page first needs a word** | A reader learns about twenty words once. We chose this |

[Concepts](../docs/concepts.md) is organised by how Rulebook differs from a plain Raft service, since that is what such a reader asks first. Its diagrams are text, so that they show in a terminal and in a diff.
The README went from 1,586 words to under 1,300, mostly by moving its table of links to [an index](../docs/README.md). The reference pages grew a little: what made them hard was missing subjects and reasons, and not length.
Tests now check links to headings, and that the index lists every page.

We expected to find many statements that newer features had made false, and found few. A script compared every `rulebook` command line in the pages with the command's help, and found no wrong flag.
No stranger has read the new pages yet, so we do not know that they are clear.

## Names in the code

| Was | The trouble | Now |
|---|---|---|
| *Seat* | It meant five things | Only a voter's line in a roll. The others are `rehearsal.Participant`, `Roster.SetMembers`, `highestVoter`, and a connection's slot |
| *Cast*, *player*, *troupe*, *actor* | A rehearsal was told as a play, and a vote is cast too | `job`, `runner`, `rehearsalGroup` and `rehearser` |
| *Plea*, *climber* | The field calls this subscribing | `tree.Subscription` and `tree.Subscriber`. The JSON key is still `plea`, since it is on the wire |
| *Office* | A metaphor for a leader's state in its term | `leadership` |
| *Room*, *guest*, *crowd* | A guest is also a WebAssembly module, and room is also spare capacity | `connLimit`, `heldConn` and `connGroups` |
| *Witness* | Also the peer that a forked replica consults | That is a peer. The evidence file keeps its field `witness` |

These stay, although each has a fault:

- **Batch** is a Raft entry, and also a file of calls in `rulebook call --batch`. **Level** is the format level, and also the host level. **History** is a sequence of commands, and also what the drill records.
  Each is in a flag, an export or a JSON field, so the glossary tells them apart, or the page does.
- **Witness** suggests a replica that votes without data, as it does in other systems. It is in file names and in reports between replicas.
- **Cue** and **scene** are left from the play. `Cue` is an RPC.
- **Window**, **gap**, **mark**, **tally** and **vitals** each mean different things in different packages, where the package's name tells them apart.
- **Shelf**, **loan**, **lobby**, **inquest** and **wish** are metaphors, but each is used within one package and is explained where it is declared.

## A manual again, for 1.3.0

Each fix had added its exception to a page, usually where the feature was introduced. By 1.3.0 the API's page explained surrogate pairs before errors, and the rehearsal's had no example of a plan.
So each page now gives the common task first, then an example, and then the limits.

| Page | Words before | After | What went |
|---|--:|--:|---|
| [The API](../docs/api.md) | 4,400 | 3,100 | The Go client's timings, and fields that the `.proto` documents |
| [The drill](../docs/drill.md) | 4,400 | 2,700 | How it is built, flags that its help lists, and minor figures, which are now explained where they are declared |
| [After an upgrade](../docs/after-an-upgrade.md) | 2,600 | 2,000 | Probation's allowances for chance. Its measured verdicts moved to [their entry](watching-declines.md#the-verdicts) |
| [Rehearsal](../docs/rehearsal.md) | 2,300 | 1,700 | What the plan says for itself |
| [Guarantees](../docs/guarantees.md) | 5,600 | 5,600 | Nothing |

We aimed at two thirds for each, and the guarantees missed that altogether. Nearly every sentence there is a promise or a limit with its test.
Moving the limits to each feature's page would have shortened it, but would have left no one place in which to judge the product. So it now opens with the six limits that every deployment must plan for,
and those that concern only older levels and releases stand apart at the end.
