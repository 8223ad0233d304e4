# `revoke` left out its alarm of void promotions if the replica stalled just then

**Found by** a reading of the unsteady tests, by a model. `revoked-signer.txtar` had failed once in about 35 runs, and was then made to repeat its revocation.

**Cause.** The command asked for one status after the revocation, and dropped an error. A replica raises that alarm only while it serves. So a moment without a majority, or a change of replica, hid it.
The output of the one failure was lost, so it is an inference that this was its cause.

**Fix.** The command waits, within its timeout, for the status of a replica that serves and has run the revocation.

**Test.** `TestARevocationWarnsOfVoidOrdersDespiteAStall`. The script revokes once again, as it did at first.

**Cost.** None.
