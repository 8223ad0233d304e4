# The reply of `account` moved its Protobuf fields

**Found by** a review of Lanterna's new record, by a model.

**How it showed.** A gRPC caller with the types of release 1.4.0 would read a reservation's `spare` as `lent`, a session's `heard` as `spare`, and its `prior` as `closed`, with no error.

**Cause.** The reply held the record's own types, which lost three fields, and Protobuf numbers fields by position. The rehearsal only warns of that.

**Fix.** The reply has its own types, in `statement.go`. The three fields stay there as zeros, and the two new ones come last.

**Test.** `TestCallersOfRelease140ReadEveryReplyAsBefore` compares every method's arguments and reply with that release's.
