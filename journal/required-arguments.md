# Required arguments

## The problem

JSON that left out an amount, or had `null` for it, was encoded as zero. JavaScript writes `NaN` as `null`, so a caller's arithmetic mistake became a top-up of nothing, with the outcome `ok`.

The rules cannot see this. A command holds Protobuf, which leaves zeros out, so absence is lost when the JSON is encoded. The check has to be made there: at a replica's front door, or in the Go client.

## Where the declaration travels

The author writes the tag `rulebook:"required"`. The question was how that reaches the door.

| Option | What it costs |
|---|---|
| A key `required` on the field, in the description | Every earlier release refuses a description with an unknown key. A replica of 1.4.0 would vote against the module, so it would need level 6. Worse, every Go client and gateway of 1.4.0 parses the description too, and would fail on all calls from the activation on, at any level |
| A custom section of the module | Go's compiler writes none, and clients are sent only the description |
| A spelling that 1.4.0 reads as nothing, such as a repeated key | It works by an accident of one JSON decoder |
| **A last line of the method's doc** | It shares the doc's 4 KiB, and 1.4.0 shows it as text |

The last needs no level, since nothing that a replica computes depends on it. For the same reason a malformed line is only text: both releases must accept the same modules.
A misspelt tag is refused all the same, by the SDK inside the module, which every release runs alike.

## Resends

A call with a key may have run before an upgrade made its argument required, and its resend must get the first answer.
The door already encodes a resend by an earlier version if the active one cannot, and leaves it to the state machine to refuse a new call. That fails here, since the state machine would run it with zero.

So a keyed call that lacks an argument is ordered with a deadline in the past. It can fetch a receipt, but can never run. If there is no receipt, its caller gets `bad_arguments`, and the key is still free.
That is done for every keyed call, and not only where an earlier version allowed the absence, because the first copy may have come through a replica of 1.4.0. A call with no key is refused without being ordered.

## The rehearsal

A replay cannot show whom a new requirement will refuse, since the log has no trace of how a zero was spelt. Nor does a probation count refusals. So the plan warns of each argument that becomes required. In a roll, it takes that from any voter that has the new release.

## What is left

The door judges by the latest version that it has released, and the Go client by the latest that it has met. A call that was encoded just before the activation can run just after it, with zero.
Closing that would put the version, or the absence, in every command. We judged that a caller whose calls all ran with zero until that moment loses nothing by one more.

That did not hold for an idle Go client, which heard of a version only with an answer, so its first calls ran with zero hours later. A ping before each JSON call of an idle client would double such a caller's wait. So the replica tells its streams when the required arguments change, which is rare.

Nested fields follow JSON Schema, so that the OpenAPI document says exactly what the replica checks: a struct that is left out requires nothing. `TestOpenAPIRequiresWhatTheReplicaDoes` holds the two together with an independent validator.
