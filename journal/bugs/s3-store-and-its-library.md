# The S3 store trusted its library's defaults

**How it showed.** Under Object Lock, no snapshot was saved. One answer that stalled after its header stopped the snapshots for good, with no warning.

**Who found it.** An independent review, with MinIO behind a proxy. The rest came from reading minio-go 7.4.1.

| Cause | Fix |
|---|---|
| Parts had no checksum | Each has its MD5 |
| Only a download, and the wait for a header, had a limit | The transport ends any request that stands still for a minute |
| The server copied parts of up to 5 GiB in silence, against that minute | Parts of 256 MiB |
| `io.ErrUnexpectedEOF` from the content passed for its end | Such errors are wrapped |
| A 409 for a conditional write that meets another was not tried again | It is |
| A list was taken to be in order, and a folder's empty mark for a foreign snapshot | The first is an error, and the second is passed over |
| An endpoint's path was dropped | It is refused |
| With no keys it hid every failure, and went on unsigned | It fails with the causes |
| Waits for the replicas were never reported, and a hung disk gave no error | After 10 s each is trouble, with its cause |
| An archiver exited if no replica answered at its start | It waits |

A first fix asked for a machine's role only at an address that the operator had named. That broke every archiver on EC2 for no gain, so the usual address is the default again. The tests name a service of their own.

Removals in a versioned bucket free nothing. Removing versions would defeat the purpose of such a bucket, so the manual asks for a lifecycle rule.

**Test.** `s3_test.go`, `waits_test.go` and `early.txtar`. By hand, the store's tests and a move of over 256 MiB also passed on MinIO, in a bucket with Object Lock in compliance mode.
