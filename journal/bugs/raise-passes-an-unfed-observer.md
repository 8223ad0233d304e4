# `level --raise` and `quotas` passed over an observer that nobody fed

**How it showed.** An observer of release 1.1.0 answered clients, but could not reach the voters. The raise listed it and went ahead, and it halted when the link healed. Quotas that were too large for such an observer were accepted too.

**Who found it.** An independent tester.

**Cause.** Only a voter checked, and it knows only of the observers that are being fed.

**Fix.** Both commands first check every observer that answers them, which includes those in the operator's `cluster.json`.

**The Go client** at first had only the voter's check, although `SetQuotas` says that it is refused if a replica has too little memory. It now learns the present quotas from a voter, after a ping.
If the new ones need more memory, it asks the observers in its configuration, and lists those that do not say as unchecked. That costs a ping and a status, and for a frozen observer 5 s, or a quarter of the caller's time if that is less.
`TestTheGoClientsQuotasHeedAnObserverThatNobodyFeeds` failed without that.
`RaiseLevel` still has only the voter's check, and promises no more: it speaks of voters alone, and docs/levels.md of the command.

**Test.** `TestAnObserverThatNobodyFeedsIsHeeded`, which fails for both without the fix. The tester's case is now refused, and the observer serves.

**Cost.** A change of quotas first asks every replica, which takes some seconds if one is frozen.

**Attack.** An independent tester cut a real observer of 1.1.0 off from three voters. The raise was refused, but went ahead with `--addr`, which hid the observers that the operator's file lists. Both commands now ask those whatever `--addr` says. The test's two new checks failed without that, and the real case is now refused.
Quotas could still be changed with the observer dead, and in 8 s with it and a voter frozen.
A second tester gave `--addr` one voter, all of them, the observer, and both kinds. Each raise was refused, and so was a quota too large for the observer. A raise still passes an observer that is dead, and shows it as unknown.

**Attack on the Go client's check.** Another independent tester called `SetQuotas` on three real voters and an observer. Quotas too large were refused in the observer's name. A raise listed a frozen observer as unchecked after 5 s, and a dead one at once.
A lowering did not wait, and a dead voter held nothing up. An observer that answers and is not fed was left to the test.
