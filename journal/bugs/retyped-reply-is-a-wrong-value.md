# A reply that changed between a string and bytes reached old clients as a wrong value

**How it showed.** After an upgrade, all three generated clients returned `UElOLTEyMzQ=` for the code `PIN-1234`.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** They judged a type by the shape of its JSON.

**Fix.** They fetch the description of each version that they meet, and compare its types with their own before they decode, in the feed too. Descriptions now list the events' types. Those of a 1.5.0 replica do not, so its events are judged by their JSON as before.

**Test.** A row of `TestEveryClientEndsItsCallsAlike`, and `TestTheFeedIsReadByItsOwnVersionsTypes`.

**Cost.** One more round trip for each client and version. A feed needs a majority when it first meets a version.
