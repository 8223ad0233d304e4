# Reading it afresh

Someone who had written none of it followed one command and one upgrade, from the client to the table and back, and reshaped what got in the way.
No result was meant to change. After the largest step, the replica's, 16 simulated fleets gave the same counts of every event as before.

## What we reshaped

| What a reader met | Now |
|---|---|
| `replica` had no map. A voter's role lay in three files, and `health.go`, `snapshot.go`, `fork.go` and `peers.go` each held two or three subjects | A file for each subject, and [a map](../internal/replica/doc.go) in the order of a command's way |
| Five refusal codes were spelled in `api`, and again as bare strings in `replica` and `node`, which may not import it | They are spelled in `protocol`, and `api` keeps its names for them |
| The SDK and `schema` each had the rule that names a field. Had they drifted, a caller's struct would no longer have fitted its rules | Package `snake`. We gave up that the SDK imports nothing of ours |
| *Helper* meant a worker, and also a process of the drill's. *Version* also meant what a draft holds of a key, *neighbour* a peer, and *stage* where a call is | Worker, sidecar, revision, peer and state |
| `size` knew the machine, and also kept slow work out of the way | That is in `node`, its only user |
| Files had outgrown their subjects in `node`, `client` and `cli` | The loop, its queue, the configuration, versions and the roster have their own |
| The transport could send a frame in parts, and dial in two ways. `RoleOf` was said to be what the server asks | Only tests used them, so they went |
| The architecture did not mention `bypass` | It does, and a test requires every package |

A second reader took up what the first had left:

| What a reader met | Now |
|---|---|
| A voter's word on a module was a *verdict* in `replica`, and a `Vote` in the machine and the API | It is a vote. A verdict is what came of a probation or a rehearsal. No public name changed |
| A version's JSON was declared in `server` and again in `client` | Once, in `protocol`. The JSON is the same |
| One file held a stream's reader, its writer, and what they share | Three do, and the writer has a type for what is its own |
| Six places found a method by its name, each in its own way | `Description.Find` |

A search for repeated runs of six lines gave 48 pairs. The ones that we read were generated code, imports, tables of the same shape, or the independent model, which follows its specification line by line.

`deadcode -test` named only four functions, which `compare` uses from its own module. We found the dead code by listing what no file but a test refers to.

## The folders

`internal` had 32 packages side by side, and only a table in the architecture said which belonged together. Both readers left it so, because a new project's kit
and the planted bugs name its paths. That was a poor reason: a script moved them all.

| Option | |
|---|---|
| A folder for each layer, such as `core` and `world` | Five new words that name no package, and every path changes |
| **Each part inside the package that it serves** | Kept. `machine/table` and `replica/attest` say whose they are. Thirteen names remain, and `proof` holds what does not ship |

The price is that a part is not private: `node/storage` imports `replica/consensus`, whose log it keeps. The lint still orders every package.

## What we left

- **`replica` is still one package.** Nearly every part reads the others' fields, so smaller packages would need wide interfaces between them.
- **`replica` and `machine` each have a small reader of fields.** One could serve both, but they lie on every command's way, and the machine's decides replicated results.
