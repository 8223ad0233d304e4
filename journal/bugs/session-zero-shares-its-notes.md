# A stray report of session 0 shut out another session

**Found by** a model that read the notes' hashes, looking for collisions that are no matter of chance.

**How it showed.** After a stray report with session 0 and number 2, a stored call with session 2 got `too_late`, and was never charged. Only a caller that counts its sessions from 0 could meet this, since the gateway hashes them.

**Cause.** A session's note was `mix(session)`, and a report's was `mix(mix(session) + number)`. But `mix(0)` is 0.

**Fix.** A report's hash also adds 2^63. No release has stored a note, so nothing is converted.

**Test.** A case of `TestTheRulesAndTheModelGiveTheAnswersOfTheText`.
