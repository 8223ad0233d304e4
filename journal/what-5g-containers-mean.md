# What 5G's containers mean

**The problem.** The 5G gateway read a request as Diameter's would be read, and guessed at the rest. Independent tests (models) found five wrong bills. The model of the rules found none, since it follows RULES.md, and the earlier lying network checked only that each request paid what it said.

`TestTheBillIsWhatTheNetworkReallyUsed` keeps its own meters. Its subscriber has bundles and no money, so it knows what every grant must be, as well as the bill. It counts twice, defers, skips or omits numbers, has wrong clocks, and sends copies.

## Offline containers

The gateway has no state, and nothing in a container says whether the same octets were counted online too.

| Option | Verdict |
|---|---|
| Add them all | Doubles the bill of a network that counts both ways |
| Never charge them | Traffic with no quota becomes free, with a success |
| Leave one out beside its online twin | Right within a request, but the two may come apart |
| **That, and the rules refuse one that comes alone while its group has a grant** | Chosen |
| Remember each group that a session ever had a grant for | It would close the last case, and needs a new layout for every version |

The last case is an offline count that comes in another request than its twin, when the grant has gone or beside another service's online count. `--online-group` closes it, for an operator who knows the network. By default it is open: `TestAnOfflineCountThatOutlastsItsGroupsGrantIsNotChargedAgain`.

No fix can bill that case rightly, because two pasts send the same bytes. Update 1 reports 1 kB online and hands back its quota. The release reports 1 kB offline, for the same service.
In one past the SMF counted one flow twice, and 1 kB was used. In the other, the policy made the service offline after update 1, and 2 kB were used. A container's times are optional, and nothing else says which octets it counts.
The rules could at best refuse both, as they do while the grant is held. That needs each group that ever had a grant: one bit for the session would refuse its groups that are only ever offline, and a trace for each would last an hour, and crowd out those of requests.

## Telling the rules more, without new arguments

The rules must know that a number is from a clock, that a zone was left out, and that an event's copy may be redated.

| Option | Verdict |
|---|---|
| New arguments | The clearest. But a rollback of the rules would have every such request refused, and a copy finds its receipt only with the same arguments, so most copies between two releases' gateways would get 400 |
| Guess from the gap between two numbers | Updates may be a millisecond apart. It is kept only for gaps of 64 or more |
| **Read what the gateway already sent, and extend that** | Chosen. Its idle last entry becomes the hints, and the hash in `former` marks the event. Earlier rules ignore both |

For the same reason the records keep their layout. The zone takes two bits of a session's `refused`, and a request's verdict two of its trace.

Some requests are still spelt otherwise than in 1.5.0: those with offline or only deferred containers, a steady time over two minutes away, or a country that is left out or has changed, and unnumbered updates that only ask. A new gateway that finds such a request's id taken tries the old spelling, in one call.
An old gateway cannot do the reverse, so it answers 400 and charges nothing. `mixed-gateways.txtar` has both.
An idle report in rating group 0 has lost its other counters, in both protocols, and its copy is refused in either direction.

**Fuel.** `charge`, `topup` and `usage` take what they took. A plain update takes 28,969 where it took 28,237, and the costliest request with every burden 984,770 where it took 978,167.

## Events with no name

[The first design](the-5g-gateway.md#a-check-of-that-argument) came to refuse every repeat of a request with no identifier, whatever its clock. That made a lost answer cost a paid message for every such function, and broke the promise that an unchanged copy keeps its answer.
Now only a time in whole seconds counts as no name, and such an event is refused before anything is paid.
