# The audit could not see an unknown call that was called refused

Found by a planted bug: the command line said of an unknown call that it did not run, and the audit passed.

**Cause.** The checker would have caught such a call that ran. But the audit's faults lose nearly every call that they leave unanswered, and it resends most of the rest.

**Fix.** The episode `limbo` slows every sync beyond the callers' patience, with calls under way by HTTP/1.1, HTTP/2, gRPC's calls and streams, and the command line. It fails unless each way has a call that ran after its caller gave up.

**Test.** With the bug planted again, `-only limbo` fails `replay` and `feed`. Without it, it passes. The audit's episodes are not part of CI.

The drill had a like gap: it passed though it had enrolled the accounts after their renewal's instant. That is now an error.
