# Under `disk_full`, calls with a misspelt field went on filling the log, until a majority halted

**Found by** an independent test of the clients, by a model.

**How it showed.** Each such call was refused as `bad_arguments`, and added a command to the log. After 40,000 the disks had no byte left.

**Cause.** A call that does not fit the rules orders a ping, in case this replica is behind, and that came before the check of the disks. No other ping was checked at all.

**Fix.** A call is refused before its arguments are read. Every other command of a caller passes one place, which lets through one a second at each replica, so that clients can still connect and learn the reason. Operators are not limited.

**Test.** `TestCallersCannotTakeTheLastRoomOfFullDisks`.

**Cost.** Under `disk_full`, a caller's `describe` or ping may get that refusal too. Those that pass still add a few hundred bytes a second to the log.
