# Review: host level 2, and sheets

An independent review of the SDK's parts, their description, the sandbox's new imports, `sdktest`, and sheets.

## Found and fixed

Each test was seen to fail first.

| Fault | Fix | Test |
|---|---|---|
| `client.Upgrade` with a module built without `--sheet` emptied the rates, and said nothing | The machine refuses it as `sheet_missing`. A sheet that is emptied on purpose keeps a section. The client cannot carry rows over, since it would need the sandbox to learn the module's sheets | `TestNoUpgradeEmptiesASheetUnasked` |
| In a column of floats, `1,000` between semicolons and `1.000` between commas were read as 1 | The separator no longer implies a decimal mark. Export writes 1.125 as `1.1250` | `TestNoPriceIsGuessed` |
| `44,0,5,` under `prefix,price,note` gave a price of 0 | A row with more commas than the header is refused | The same |
| The keys `4.47701E11`, and `44` after a direction mark, were taken as they stood | Both are refused | The same |
| A voter that met the raise and a second upload in one turn logged its old refusal again, for good | It forgets a refusal that was for another level | `TestAVoterThatWasAwayForARaiseJudgesAModuleAfresh` |

A total saw only the records, so a split that moved money was blocked. `Table.Total` and `List.Total` now add up over the entry (`TestTotalMeetsSplit`, `TestSharesAddUpOverTables`).

## Found and documented

- **A Go client of 1.2.0 cannot read the description of rules with parts,** so all its calls time out. Its parser refuses unknown keys. Programs must be rebuilt before the first such rules (`parts-need-level-4.txtar`).
- No quota limits the modules that sheets leave behind. 101 versions with 50,000 prefixes made a backup of 48 MB, and a replica's memory went from 1.03 GB at the 50th to 1.11 at the last.
- `44,0,5` under `prefix,price,note` is a well-formed row with a price of 0. Only the plan can show that it was not meant.

## Attacked, and held

- 2,000 calls with wild addresses, sizes, positions and times in the nine imports for rows, timers, events and sheets, some across a quit of the lean form. The compiler and the interpreter agreed on state and fuel after each (`TestBadValuesInTheImportsOfLevel2FailAlikeInBothEngines`).
- 100,000 fuzzed sections and field offsets (`FuzzNoSectionPanics`).
- 100 changes of a sheet in 92 s, under three callers on three replicas. All 35,115 charges had the price of the version that answered them.
- Two operators at once, `init --sheet`, and a rollback after a restore (`sheet-rivals-and-restore.txtar`).
- By reading: `seenOf` is safe, since no other package can define `seen`, and nothing can move the stack within its conversion. The raise unstages only at level 4, so earlier logs replay as before.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `screen_test.go` | A constant became a function | The same bytes |
| `TestMistakesAreRefusedInPlainWords`, the list of layers | More cases, and a new package | As strict |
| `TestTotalMeetsSplit`, `TestPartsAreDescribed` | The review added totals of tables | They assert the new values |
| `TestNumbersAreReadAsTheyAreMeant`, `TestEachFormOfAFileGivesTheSameSheet` | The review gave two files a clear fraction, and expects `1.1250` | They relied on the guess that is gone |
