# An unmarked copy of a 5G event, with a later time, was charged again after five minutes

**Found by** a reading of the design notes (a model).

**How it showed.** The account still had the event's trace, and took the copy for a new event.

**Cause.** The rules let a name be used again after 300 s, as some Diameter peers do. Their copies repeat the date, but a 5G function's need not.

**Fix.** An event that brings the hash of its request, as each identified 5G event has since 1.5.0, matches its name for a day.

**Test.** `TestTheBillIsWhatTheNetworkReallyUsed`.

**Cost.** A function that gives one subscriber's events the same identifier and number within a day has the later ones refused. The gateway's guide lists the copies that still look new.
