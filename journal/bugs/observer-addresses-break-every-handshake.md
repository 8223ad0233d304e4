# Addresses of observers could make every greeting too large

**How it showed.** A learner's key told each voter of 200 observers whose hosts were made of `<`, which JSON writes in six bytes. The voters saved them, and no link between voters could be made again.

**Who found it.** An independent tester of keys and access, with real processes.

**Cause.** An address was bounded before it was encoded, and any member with a voter's kind of key could tell of observers.

**Fix.** An address may hold only the letters, digits and signs of a host and port, so 200 take under 40 KB. That also cleans a saved file as it is read. A learner's word on observers is ignored. An observer that comes itself gets a place even in a full table.

**Test.** `TestNoAddressesOfObserversMakeAGreetingTooLarge`, `TestOnlyAVoterTellsOfObservers` and `TestAnObserverThatComesItselfFindsRoom` fail without the fix.

**Cost.** An observer whose host is not written in ASCII is not remembered. A key that passes for a voter's can still fill the table with names that lead nowhere, and new voters then learn only of the observers that come to them.

**Attack.** Another independent tester read the fix, ran nothing, and found nothing. By an estimate, a greeting takes 116 of its 128 KB with 63 members.
