# Lanterna's rules: believable, small, and checkable

**The problem.** The example has three jobs. It must look like a real prepaid tariff. It must give the benchmarks honest work:
300 bytes of real fields, which each conversion parses and changes. And it must be exact enough that someone else can
write a model of it from `examples/lanterna/RULES.md` alone. We wrote that page first. The rules and the model agreed
on the first history that they shared, of 44,655 commands. The choices below were argued, not measured, unless they have a number.

**One `usage` method, not open, update and close.** An open-loop load never sees an answer, and its commands can overtake
each other. With three methods, each early or late report would be a decline, and declines write nothing, which would flatter
the benchmark. So the caller picks the reservation's id, and any report may open it. Used units are always charged.
A report that comes after its close leaves a reservation behind. Declining when an account is full would let those block a
pool for five minutes, so a full account drops its longest silent session instead. With the traffic of `rewrite-5m.json`, 0.6% of commands are declined.

**A finer unit that callers cannot see.** From v3 money is stored in billionths, yet replies stay in millionths and the balance must move by
exactly `charged`. Rounding each charge would make the new unit pointless. So `charged` is the difference between the balances
before and after, each rounded down, and the fraction is carried. `account` shows it in a field of its own.

**An overrun stops at zero.** Some charging systems let a balance go negative, and others record the excess. We record it: no amount is ever
negative, so there is one kind of rounding. Every account keeps totals from which its balance follows, so an audit needs no history.

**Five versions, one body of code.** A version is a value, made from the one before (`tariff/history.go`). Each layout embeds the one before,
and the arithmetic sees all three through one view, so nothing is copied for a command. A conversion works on that same view, and
`provision` reuses its steps. A test shows that provisioning in a layout gives the same bytes as converting to it.

**300 bytes in few fields.** The host's codec is paid by the field, so long identifiers are cheaper than a list of past calls.
Two thirds of a record is the subscriber: name, address, SIM, handset, payment token and a document's digest. A skeptic should know
that no command changes those, though every command parses them, every write stores them again, and v5 splits the address.
A used-up bundle stays until it expires, so records do not shrink under load.

| Average bytes | Layout 1 | Layout 2 | Layout 3 |
|---|--:|--:|--:|
| As first written, with 5% nearly empty | 313 | 332 | 337 |
| With the lists among the first 15 fields, whose tags take one byte | 310 | 328 | 334 |
| The same, with every account nearly empty | 303 | 317 | 322 |

**Which commands `bad` breaks.** A rule on the account alone would break all of a hot account's commands, or none. A rule on an amount alone would depend on
the load's habits. We add a hash of the account to a number that varies, modulo the prime 997. A charge of one unit is exempt, since it never varies.

**Tuning the rules gained little.** They were off the heap from the start, and took about 1 µs of a 5.6 µs command. Go calls a function for each signed
division in WebAssembly, so we divide unsigned, and we saved a few other calls. A `usage` under v3 went from 10,071 fuel to 9,569, and
the time moved by less than the noise. Writing digits two at a time did not lower the fuel of `provision` either. It takes 810,000 of its 1,000,000 under v5,
so 32 accounts is as many as one command can open. What did help is in [replay-and-its-figures.md](replay-and-its-figures.md).
