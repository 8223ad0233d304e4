# Reading the files that people write

## The problem

Windows PowerShell saves UTF-8 with a byte order mark, or UTF-16, and no editor shows either. A batch like that was refused as "not of the form" that it plainly had.
Worse, some mistakes were not refused. The drill ignored whatever followed a stray brace, and kept only the second of two lists of events. Go's PEM reader passes over a block that it cannot read, such as the first one after a mark.

## What is read, and how

| Input | Now |
|---|---|
| A batch, `call METHOD -`, `cluster.json`, a workload | Decoded by its mark, if it has one. Other encodings are refused with the cause. So are repeated names and trailing text |
| PEM: a credentials folder, the authority, Kafka's and the gateway's files | Decoded likewise. A block that is not whole is refused |
| An HTTP body, over HTTP/1.1 or HTTP/2 | A mark or another encoding is refused with the cause |
| A file of answers that was saved again with a mark | Refused, since adding to it would mix two encodings |
| Rules | The Go compiler reads them |
| Kafka's password, and the keys of a bucket | They come from the environment. No file holds one |

Package `text` has the one call that decodes, `unicode.BOMOverride` of golang.org/x/text. It guesses nothing: UTF-16 with no mark, and Windows-1252, are named in the error and not read.

## Choices

- **HTTP bodies are not decoded.** RFC 8259 forbids a sender the mark, and decoding would cost every call a copy. The cause is looked for only once the arguments have been refused, so a sound call runs no new code.
- **A batch is hashed as text,** after decoding and without its line ends. So it keeps the id that it had in release 1.2.0, and the same id in each encoding.
  Hashing the parsed calls would also know a file whose names were put in another order. But every file that the cluster remembers would get a new id, and run again.
- **A lone carriage return ends no line,** for the same reason: inside a line it is white space to JSON. Such a file is refused with the cause.
- **A batch with a mark is read from its start after each setback,** since its offsets are those of the decoded text. Decoding it to a temporary file would save that, but put a copy of the payments on another disk.
- **Half of a UTF-16 surrogate pair becomes U+FFFD.** The library does that, and editors do not write one.
