# Host level 2: parts, as rules see them

**The problem.** Rules had one type of record and nothing else. Tables, timers, jobs, events and sheets each need imports that release 1.2.0 lacks.
Yet rules that use none must still run beside 1.2.0, even when they are built with the new SDK, and must lose at most 3% of their speed.

## Which level a module states

Go's linker drops an import that nothing uses, but never an export, and the level is an export's name.

| Option | |
|---|---|
| A second SDK package with the new export | Not built. Authors would import two packages for one idea |
| The host infers the level from the imports | Not built. Release 1.2.0 would blame the module, and not ask for a newer binary |
| The build renames the export if a new import is linked | Chosen. It changes one byte |

Rules that only declare a part must count too, since 1.2.0 refuses the description's new keys. So declaring one is the only path to the import `describe_parts`.

**That failed at first: every module came out at level 2.** The module's own struct held a field of a type that was a `Part`. The linker keeps the methods of every type that it can reach from one in an interface, and `-ldflags=-dumpdep` showed the chain.
The field now has a type without methods, and `TestOnlyRulesWithPartsNeedLevel4` would see it return.

**The advice in the refusal did not work.** Below format level 4 the voters refuse such a module, and say to raise the level. A script that followed the advice was refused again, because votes stay with a staged module.
Now the raise unstages each module that some voter has refused, and none is ready for.
At first it also took those that were still being compiled, so an upgrade that met a raise never ended. `TestStormsAcrossARaise` found that.

## A part that is not in `Parts`

The SDK could refuse the module if any table was made and not listed. But versions share packages, so an old table's variable is often linked and never used. So the call that uses it fails, and names it.
A list, a timer, a job or a conversion brings its table along.

## What it costs

The roofline for a row is a record: both take the same path in the host. `BenchmarkGetAndPut` has a get and a put of one number, on a busy machine:

| | Fuel | ns |
|---|--:|--:|
| A record | 2,724 | 177 to 245 |
| A row, at first | 3,444 | 303 |
| With one function for the key and the position, and no `put` in between | 3,211 | 272 |
| With `Get` inlined | 3,072 | 269 to 287 |

So a row still costs about 20 ns more for each get or put. That is one call in the guest, which checks that the table is listed. Leaving the check to the host would lose the table's name from the message.
`Table.Get` takes an interface. Calling its method would move every `Entry` to the heap, so it compares the type instead.

Today's rules lost 1.0 to 2.1% in the sandbox alone, in five runs of `BenchmarkLanternaCommand` side by side with 59e87485 on one core. Three earlier runs of unequal lengths, which therefore did not share the core evenly, said 2, 5 and 12%.
