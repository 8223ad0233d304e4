# Review: the shorter manual

An independent review compared the rewritten pages with their text at commit 97a3c56f.

## Meanings that had changed

| Page | It said | What holds |
|---|---|---|
| Access | A stolen observer's key cannot make the observers whose calls it fails give a false answer | It can lie to those that get the log from it |
| Guarantees | After a power cut, the cluster waits for any missing voter | Only for one that was not excused |
| Guarantees | A replica that is cut off "serves" monitors and operators | It shows its status and obeys, even if they are revoked. It answers no call |
| The API | A call must reach the log within 45 s | That is said of copies under a key. The receipt's extra minute, which makes them safe, had been dropped |
| Kafka | `order` drops every repeated event | Not those of a step that runs again after a restore |

About twenty reasons and limits were restored. The gravest was that a rotation from a stale `cluster.json` gives a removed voter a new key, and resets the count of removals.

## What was run

The Go snippets of the API and the feed were cut from their pages, built against a new project's kit, and run against a replica with TLS. They worked, but dropped errors, which they now check.
Those of tables, sheets and the mended rewrite were built into modules. The sizing tables were computed again from `MemoryFor` and the formulas, and only the archive's size was off, by a tenth.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `runbook-sites.txtar` | It reads the metrics' names from the page on monitoring | As strict, since the table moved there |
| `rehearsal.txtar`, `rehearsal-claims.txtar`, `rehearsal-failures.txtar`, and `steps_test.go` and `writes_test.go` of package `rehearsal` | The expected warnings have commas, `1 call` for `1 calls`, and `0` for `+0` | The same findings and numbers |
| `TestRules` | The client may import the new `internal/words` | It imports only the standard library, so a caller still links nothing of the replica |

## Left alone

- A replica on one core compiles at a low priority even while it starts. The compiler does not know whether the replica serves, and a start compiles several modules, so a fix would change every upgrade's path. The page on sizing names the limit.
- A rehearsal's stored verdict and the state machine's refusals keep their text, without commas.
