# An interrupted import blamed its file

**How it showed.** Ctrl-C during an import ended with "file already closed".

**Cause.** The interrupt closes the file, to end a wait for a pipe, and the read's error was reported.

**Fix.** It reports the signal.

**Test.** The script `import` of `cmd/rulebook/exporting`.
